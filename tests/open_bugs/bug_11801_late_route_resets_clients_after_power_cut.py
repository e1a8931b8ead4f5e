"""Every host loses power. They return 4 s before a router's advertisement gives them their IPv6 default
route. A routed client waits."""
import time

from lab import Counter, main, say, until
from network_lib import V6, add_router, on, run, site, try_create, verdicts


ROUTE = "default via fd99::254"


def scenario(lab, trigger):
    site(lab, 5, lambda host, n: run(lab, host, f"ip route add {ROUTE}"))
    add_router(lab)
    assert try_create(lab, V6)[0] == 0
    with on(lab, "far"):
        counter = Counter(ip=V6)
    time.sleep(1)
    lab.kill(*lab.hosts)
    before = counter.last
    for host in lab.hosts if trigger else ():
        run(lab, host, f"ip route del {ROUTE}")
    lab.start(*lab.hosts)
    time.sleep(4)
    for host in lab.hosts:
        run(lab, host, f"ip route replace {ROUTE}")
    until(lambda: counter.error or counter.last > before + 10, 60)
    say(before, counter.last, counter.error, verdicts(lab))
    if counter.last <= before + 10:
        return f"a client that outwaited the power cut got {counter.error}"


main(scenario, hosts=0)
