"""Hosts with two cards, set up in the usual way: the default route on the first, and a rule that sends
whatever comes from the clients' subnet to its router."""
import socket

from address_lib import ETCD
from lab import main, say
from network_lib import ROUTER, add_router, answers, looks_fine, on, run, site, try_create


def scenario(lab, trigger):
    def prepare(host, n):
        run(
            lab,
            host,
            f"ip route add default via {ETCD if trigger else ROUTER}",
            "ip route add 10.99.0.0/24 dev cli table 100",
            f"ip route add default via {ROUTER} table 100",
            "ip rule add from 10.99.0.0/24 lookup 100",
        )

    site(lab, prepare=prepare)
    add_router(lab)
    run(lab, "host1", "ip addr add 10.99.0.201/24 dev cli")  # an ordinary floating address works there
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.201", 9001))
    with on(lab, "far"):
        socket.create_connection(ordinary.getsockname(), 3).close()
    code, text = try_create(lab)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    assert answers()
    with on(lab, "far"):
        if not answers(seconds=10):
            return (
                "a client behind the router reaches an ordinary second address of the host, but not the"
                " workload's, while status and doctor pass"
            )


main(scenario, hosts=0)
