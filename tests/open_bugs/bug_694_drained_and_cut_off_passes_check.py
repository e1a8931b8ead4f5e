"""`status --check` exits with 2 while any gateway has missed its primary for 3 s. A drained gateway still
has clients.

Trigger: gateway2 is drained and keeps a client. Then it is cut off from the hosts, but not from etcd. In
the control it is not drained. It also passes if that client is reset.
"""

import time

from gateway_lib import health, mark_links
from lab import Counter, main, say, sh, until


def scenario(lab, trigger):
    mark_links(lab, "gateway2")
    lab.create()
    counter = Counter(ip="127.0.0.2")
    if trigger:
        say(lab.ccr("drain", "gateway2"))
        assert until(lambda: health(lab, "gateway2") == 503, 10)
    sh(
        "nft",
        "-f",
        "-",
        check=True,
        input="table inet cut { chain in { type filter hook input priority 0;\nct mark 1 drop\n}\n}",
    )
    time.sleep(30)
    checks = [time.sleep(1) or lab.ccr("status", "--check")[0] for _ in range(10)]
    doctor = lab.ccr("doctor", "--data", lab.dir)[0]
    say(checks, doctor, counter.error, lab.ccr("status")[1])
    return (
        not counter.error
        and checks.count(2) < 5
        and (
            f"a client has waited {counter.worst():.0f} s, yet the state is {lab.status()['state']}, "
            f"`status --check` exits with {checks}, and `doctor` with {doctor}"
        )
    )


main(scenario)
