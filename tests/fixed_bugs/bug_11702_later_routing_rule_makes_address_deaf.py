"""The usual rule of a host with two cards is added while ccr runs, as ifupdown's `post-up` does at each
`ifup`. It names no priority."""
import socket
import time

from lab import Counter, main, say
from network_lib import V4, answers, on, run, site, try_create, verdicts


def scenario(lab, trigger):
    site(lab)
    assert try_create(lab)[0] == 0
    counter = Counter(ip=V4)
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.11", 9001))
    run(
        lab,
        "host1",
        "ip route add 10.99.0.0/24 dev cli table 100",
        f"ip rule add from 10.99.0.0/24 lookup 100 {'' if trigger else 'priority 1000'}",
    )
    time.sleep(15)
    socket.create_connection(ordinary.getsockname(), 3)
    wait, is_served = counter.worst(), answers()
    say(
        run(lab, "host1", "ip rule"),
        "\nlongest wait",
        wait,
        counter.error,
        "new client served:",
        is_served,
        verdicts(lab),
    )
    if wait > 5 or counter.error or not is_served:
        return (
            f"a client has waited {wait:.0f} s ({counter.error}), a new one is served: {is_served}; state,"
            f" check and doctor: {verdicts(lab)}"
        )


main(scenario, hosts=0)
