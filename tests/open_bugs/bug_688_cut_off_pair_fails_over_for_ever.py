"""A primary that gateways cannot reach moves to a host that they can, and its clients go on.

Three hosts have all roles. Trigger: the gateways lose their paths to the primary's and the standby's
hosts, but reach the third, and etcd. The control cuts only the path to the primary's.
"""

import time

from lab import Counter, main, until
from release_lib import GATEWAYS, cut, ports, regroup, show


def scenario(lab, trigger):
    regroup(lab, 4242, *GATEWAYS)
    time.sleep(7)
    lab.create(memory="64MiB")
    counter = Counter(pace=0.02)
    time.sleep(4)
    cut(f"meta skgid 4242 th dport {ports(lab, 'host1', *['host2'] * trigger)}")
    time.sleep(1)
    told = counter.last
    until(lambda: counter.error or counter.last > told + 10, 60)
    show(lab, "at the end")
    failovers = sum(lab.log(host, 100000).count("became primary") for host in lab.hosts) - 1
    if counter.error:
        return f"the client's connection ended with {counter.error}"
    if counter.last <= told + 10:
        return (
            f"nobody is served for {counter.worst():.0f} s, through {failovers} failovers, though the "
            "gateways reach host3"
        )


main(scenario)
