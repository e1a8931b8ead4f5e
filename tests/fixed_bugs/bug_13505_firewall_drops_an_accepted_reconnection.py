"""A switchover costs a client that is connecting one more SYN at most, also behind a stateful firewall.

Clients with fixed source ports connect, ask, reset and connect again, while the primary moves.
Trigger: the hosts' firewalls admit a port's SYNs and established flows, and drop the rest. In the control
they admit all packets for that port."""
import socket
import struct
import threading
import time
from contextlib import suppress

from lab import main, now, say
from network_lib import V4, add_router, on, run, site, try_create


RULES = """nft -f - <<END
table inet wall { chain input { type filter hook input priority 0; policy drop;
  ct state established,related accept
  iif lo accept
  iifname eth accept
  tcp dport 9000 %s accept
}
}
END"""


def reconnect(lab, own_port, connected_at, stop):
    while not stop.is_set():
        with suppress(OSError), on(lab, "far"), socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            client.bind(("", own_port)), client.settimeout(30)
            client.connect((V4, 9000))
            connected_at[own_port] = now()
            client.sendall(b"PING\r\n"), client.recv(100)
        connected_at.pop(own_port, None)


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: run(lab, host, RULES % ("ct state new" if trigger else "")))
    add_router(lab)
    for host in lab.hosts:
        run(lab, host, "ip route add default via 10.99.0.254")
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    connected_at, stop = {}, threading.Event()
    for port in range(20000, 20060):
        threading.Thread(target=reconnect, args=(lab, port, connected_at, stop), daemon=True).start()

    def waiting(seconds):
        return [port for port, since in connected_at.copy().items() if now() - since > seconds]

    try:
        for _ in range(10):
            time.sleep(1)
            assert lab.ccr("switchover", "kv")[0] == 0 and lab.protected()
            time.sleep(2)
            if waiting(1.5):
                time.sleep(6)
            if ports := waiting(7):
                say(run(lab, lab.status()["primary"], f"grep ={ports[0]} /proc/net/nf_conntrack || true"))
                return f"{len(ports)} of 60 clients are connected, and have had no reply for over 7 s"
    finally:
        stop.set()


main(scenario, hosts=0)
