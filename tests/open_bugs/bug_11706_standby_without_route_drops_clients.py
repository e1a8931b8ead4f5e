"""A client is behind a router. The standby's only default route is on its other card. Then the primary's
process dies. `--v6` for IPv6."""
import sys
import time

from address_lib import ETCD
from lab import Counter, main, say
from network_lib import ROUTER, V4, V6, add_router, answers, looks_fine, on, run, site, try_create, verdicts


ADDRESS, VIA = (V6, "fd99::254") if "--v6" in sys.argv else (V4, ROUTER)


def scenario(lab, trigger):
    site(
        lab,
        5,
        lambda host, n: run(
            lab, host, f"ip route add default via {ETCD if trigger and host == 'host2' else VIA}"
        ),
    )
    add_router(lab)
    code, text = try_create(lab, ADDRESS)
    with on(lab, "far"):
        counter = Counter(ip=ADDRESS) if code == 0 else None
    time.sleep(5)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    lab.kill("host1")
    time.sleep(15)
    with on(lab, "far"):
        wait, is_served = counter.worst(), answers(ADDRESS)
    say("longest wait", wait, counter.error, "new client served:", is_served, verdicts(lab))
    if wait > 3 or counter.error or not is_served:
        return (
            f"after the failover a routed client has waited {wait:.0f} s ({counter.error}), a new one is"
            f" served: {is_served}; state, check and doctor: {verdicts(lab)}"
        )


main(scenario, hosts=0)
