"""etcd stops for 8 s, and meanwhile one primary's host dies. Its client must be answered within 2 s of etcd's
return.

The fleet has 40 workloads on 48 hosts, and each etcd member a fifth of a core: docs/deployment.md allows a
core for 400. The control has the same etcd and the same faults, and 3 workloads on 12 hosts."""
import os
import signal
import time

from fleet_lib import Fleet
from lab import main, now, say, until


SHARE, PROMISED = float(os.environ.get("SHARE", 0.2)), 2


def scenario(lab, trigger):
    fleet = Fleet(lab, "abcd", guests=10) if trigger else Fleet(lab, "abc", guests=1, spares=2)
    fleet.create()
    clients = fleet.trade(2)
    quotas, waits = [fleet.quota(name) for name in fleet.etcd], []
    for name in ("wa1", "wb1", "wc1"):
        time.sleep(6)
        victim, before = fleet.records()[name]["primary"]["host"], fleet.etcd_totals()
        for quota in quotas:
            quota.set(SHARE)
        for member in fleet.etcd:
            lab.signal(member, signal.SIGSTOP)
        time.sleep(3)
        lab.kill(victim)
        time.sleep(4.5)
        count = clients.last[name]
        for member in fleet.etcd:
            lab.signal(member, signal.SIGCONT)
        back = now()
        until(lambda: clients.last[name] > count, 25)
        waits.append(round(now() - back, 1))
        for quota in quotas:
            quota.set(0)
        say(f"{name} was answered {waits[-1]} s after etcd was back;", fleet.etcd_since(before))
        lab.start(victim)
        assert fleet.all_protected(40)
    if sorted(waits)[1] > PROMISED:
        return f"replies resumed {waits} s after etcd was back, and not within {PROMISED} s"


main(scenario, hosts=0)
