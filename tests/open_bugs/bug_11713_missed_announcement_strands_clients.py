"""The primary's machine dies, and the router hears nothing for 2 s. Like a hardware router, it keeps ARP
entries for long: 20 minutes.

`--linux` leaves it Linux's 30 s. The control's router has the same blip, but after the failover. With
`--switch` no machine dies: the hosts' switch restarts in 3 s. The standby's port is back first, and the
uplink last, or in the control first."""
import sys
import time

from address_lib import ip, unplug
from lab import Counter, main, now, say, until
from network_lib import ROUTER, V4, add_router, answers, machine_dies, on, run, site, try_create, verdicts


def scenario(lab, trigger):
    site(lab, 5, lambda host, n: run(lab, host, f"ip route add default via {ROUTER}"))
    add_router(lab)
    if "--linux" not in sys.argv:
        run(lab, "router", "sysctl -qw net.ipv4.neigh.cli.base_reachable_time_ms=1200000")
    assert try_create(lab)[0] == 0
    with on(lab, "far"):
        counter = Counter(ip=V4)
    time.sleep(1)
    if "--switch" in sys.argv:
        unplug("c-router"), ip(*(f"link set c-{host} down" for host in lab.hosts))
        time.sleep(3)
        ip(*([] if trigger else ["link set c-router master access"]), "link set c-host2 up")
        time.sleep(0.5)
        ip(*(f"link set c-{host} up" for host in lab.hosts))
    elif trigger:
        unplug("c-router"), machine_dies(lab, "host1")
    else:
        machine_dies(lab, "host1"), time.sleep(2), unplug("c-router")
    time.sleep(2)
    ip("link set c-router master access")
    before, mended = counter.last, now()
    until(lambda: counter.error or counter.last > before, 70)
    with on(lab, "far"):
        wait, is_served = now() - mended, answers()
    say("longest wait", wait, counter.error, "new client served:", is_served, verdicts(lab))
    if wait > 15 or counter.error or not is_served:
        told = verdicts(lab)
        run(lab, "router", "ip neigh flush dev cli")
        with on(lab, "far"):
            is_mended = answers()
        return (
            f"the router's blip kept a routed client waiting {wait:.0f} s more ({counter.error}), and a new"
            f" one is served: {is_served}; state, check and doctor: {told}; served once the router's ARP"
            f" cache is flushed: {is_mended}; connections left: {lab.status()['clients']['connections']}"
        )


main(scenario, hosts=0)
