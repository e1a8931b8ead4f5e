"""The primary's client device changes its MAC. It is a bridge, which Linux gives the lowest MAC of its ports,
and a container's port goes.

`--set` changes a plain card's MAC instead, as a bond with `fail_over_mac=active` does."""
import sys
import time

from lab import Counter, main, say
from network_lib import V4, answers, run, site, try_create, verdicts


def scenario(lab, trigger):
    def bridge(host, n):
        run(
            lab,
            host,
            "ip addr flush dev cli",
            f"ip link set cli address 52:54:00:00:00:{n}",
            "ip link add br0 type bridge",
            "ip link set cli master br0",
            "ip link set br0 up",
            f"ip addr add 10.99.0.{n}/24 dev br0",
            f"ip link add port address {'12' if trigger else 'fe'}:00:00:00:00:{n} type veth peer name inner",
            "ip link set port master br0 up",
        )

    site(lab) if "--set" in sys.argv else site(lab, prepare=bridge, device="br0")
    assert try_create(lab)[0] == 0
    counter = Counter(ip=V4)
    time.sleep(1)
    if "--set" not in sys.argv:
        run(lab, "host1", "ip link del port")
    elif trigger:
        run(lab, "host1", "ip link set cli address 02:00:00:00:00:99")
    time.sleep(15)
    wait, is_served = counter.worst(), answers()
    say("longest wait", wait, counter.error, "new client served:", is_served, verdicts(lab))
    if wait > 5 or counter.error or not is_served:
        return (
            f"a client has waited {wait:.0f} s ({counter.error}), a new one is served: {is_served}; state,"
            f" check and doctor: {verdicts(lab)}"
        )


main(scenario, hosts=0)
