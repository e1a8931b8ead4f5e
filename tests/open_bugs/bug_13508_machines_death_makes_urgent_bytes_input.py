"""An urgent byte is dropped at an address, as at a gateway, also while the primary's machine dies.

A client sends `ECHO 100` ten times a second, with an urgent 9 before the last digit.
Trigger: it is connected to an address. In the control it goes through a gateway."""
import socket
import threading
import time

from address_lib import ETCD
from lab import BIN, Kv, main, say
from network_lib import V4, machine_dies, site, try_create


REQUESTS = 20


def scenario(lab, trigger):
    site(lab, 5)
    if trigger:
        code, text = try_create(lab)
        assert code == 0, text
    else:
        lab.spawn([BIN / "ccr", "gateway", "--name", "gateway1", "--bind", ETCD], "gateway1")
        time.sleep(1)
        lab.create(memory="256MiB")
    assert lab.protected()
    kv = Kv(ip=V4 if trigger else ETCD)
    threading.Timer(1, machine_dies, (lab, "host1")).start()
    for _ in range(REQUESTS):
        kv.socket.sendall(b"ECHO 10"), kv.socket.send(b"9", socket.MSG_OOB), kv.socket.sendall(b"0\r\n")
        time.sleep(0.1)  # Linux drops an urgent byte only if it is read before the next comes
    wrong = [reply for reply in (kv.read() for _ in range(REQUESTS)) if reply != b"100"]
    say("the primary:", lab.status()["primary"])
    return wrong and f"{len(wrong)} of {REQUESTS} times, `ECHO 100` gave {set(wrong)}"


main(scenario, hosts=0)
