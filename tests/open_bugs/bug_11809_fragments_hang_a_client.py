"""A hop towards the hosts has an MTU of 1,400. A client that lets routers fragment (no DF, or a tunnel that
clears it) sends 10 kB."""
import socket

from lab import Kv, main
from network_lib import ROUTER, V4, add_router, on, run, site, try_create, verdicts


IP_MTU_DISCOVER, DONT, DO = 10, 0, 2


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: run(lab, host, f"ip route add default via {ROUTER}"))
    add_router(lab)
    run(lab, "router", "ip route replace 10.99.0.0/24 dev cli mtu 1400"), run(
        lab, "far", "ethtool -K cli tso off gso off"
    )
    assert try_create(lab)[0] == 0
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.11", 9001))
    with on(lab, "far"):
        plain, kv = socket.create_connection(ordinary.getsockname(), 5), Kv(ip=V4, timeout=30)
    for one in (plain, kv.socket):
        one.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, DONT if trigger else DO)
    plain.sendall(bytes(10000))
    assert len(ordinary.accept()[0].recv(10000, socket.MSG_WAITALL)) == 10000
    assert kv("SET", "small", "v") == b"+OK"
    try:
        assert kv("SET", "large", bytes(10000)) == b"+OK"
    except OSError as error:
        return (
            f"an ordinary server on that host takes the 10 kB, but the workload's client got {error!r} after"
            f" 30 s; {verdicts(lab)}"
        )


main(scenario, hosts=0)
