"""A client of ccr-kv sends one urgent byte amid a command, which Linux and a gateway keep out of the
stream."""
import socket
import time

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import BIN, Kv, main, say


def scenario(lab, trigger):
    machines(lab)
    lab.spawn([BIN / "ccr", "gateway", "--name", "gateway1", "--bind", ETCD], "gateway1")
    time.sleep(1)
    lab.create("plain"), create_at_address(lab)
    assert lab.protected("plain") and lab.protected()
    stored = {}
    for address in (ETCD, SERVICE):
        kv = Kv(ip=address, timeout=5)
        kv.socket.sendall(b"SET price 10")
        if trigger:
            kv.socket.send(b"9", socket.MSG_OOB)
        kv.socket.sendall(b"0\r\n")
        stored[address] = kv.read(), kv("GET", "price")
    say(text := f"`SET price 100` gave {stored[ETCD]} through a gateway, and {stored[SERVICE]} at an address")
    return stored[SERVICE] != stored[ETCD] and text


main(scenario, hosts=0)
