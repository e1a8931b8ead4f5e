"""A client keeps its connection to an address through the death of the primary's host.

Trigger: the address is IPv6, and each host has two cards with a default route each, of which the cluster's
is preferred. The primary's host process is killed while routed clients send. In the control the client
card's route is preferred."""
import signal
import threading
import time

from address_lib import ip
from lab import Kv, main, now, say
from network_lib import V6, add_router, on, pid_of, run, site, try_create, verdicts

CLIENTS = 20


def scenario(lab, trigger):
    def prepare(host, n):
        run(
            lab,
            host,
            f"ip addr add fd98::{n}/64 dev eth nodad",
            f"ip route add default via fd98::254 dev eth metric {100 if trigger else 300}",
            "ip route add default via fd99::254 dev cli metric 200",
        )

    site(lab, prepare=prepare)
    add_router(lab)
    ip(
        f"link add inner type veth peer name eth netns {pid_of(lab, 'router')}",
        "link set inner master switch up",
    )
    run(lab, "router", "ip link set eth up", "ip addr add fd98::254/64 dev eth")
    code, text = try_create(lab, V6)
    assert code == 0 and lab.protected(), text
    with on(lab, "far"):
        clients = [Kv(ip=V6, timeout=10) for _ in range(CLIENTS)]
    say("the state, `status --check` and `doctor`:", verdicts(lab))
    threading.Timer(1, lab.signal, ("host1", signal.SIGKILL)).start()
    sent, errors, end = 0, {}, now() + 3
    while now() < end:  # they send without waiting for replies
        sent += 1
        for n, client in enumerate(clients):
            try:
                client.send("INCR", f"n{n}")
            except OSError as error:
                errors.setdefault(n, repr(error))
        time.sleep(0.002)
    for n, client in enumerate(clients):
        assert n in errors or [client.read() for _ in range(sent)] == list(range(1, sent + 1))
    if errors:
        return f"a killed host ended {len(errors)} of {CLIENTS} connections, with {min(errors.values())}"


main(scenario, hosts=0)
