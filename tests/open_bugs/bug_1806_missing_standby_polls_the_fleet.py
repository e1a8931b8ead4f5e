#!/usr/bin/env python3
"""Bug 1806: etcd's load follows what happens, and not the fleet's size.

Trigger: a rack's standby host dies, and no host has room. The list of hosts is padded to HOSTS (420).
"""
import os
import time

from fleet_lib import Fleet
from lab import main, say


def scenario(lab, trigger):
    fleet = Fleet(lab, racks="a", guests=20, spares=0, spare_standby=False)
    fleet.create()
    fleet.trade(0.5)
    fleet.pad(int(os.environ.get("HOSTS", 420)))
    for prefix in ("/ccr/hosts/", "/ccr/workloads/"):
        values, size = fleet.stored(prefix)
        say(f"{prefix} has {len(values)} values, in an answer of {size} bytes")
    time.sleep(12)

    def cpu(pid):
        return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / 100

    def look(what):
        pids = [lab.children[0].pid] + [lab.processes[f"a{n}"]["pid"] for n in range(1, 21)]
        before = [cpu(pid) for pid in pids]
        sent = fleet.etcd_rate(what)[1]
        used = [(cpu(pid) - then) / 10 for pid, then in zip(pids, before)]
        say(f"  cores: etcd {used[0]:.2f}, the twenty hosts {sum(used[1:]):.2f}")
        return sent

    before = look("before")
    fleet.tally()
    if trigger:
        lab.kill("as")
    sent = [look(f"{10 * n} to {10 * n + 10} s after") for n in range(3)]
    fleet.tally()
    say(fleet.workloads().get("wa1", {}).get("reason"))
    if trigger:
        lab.start("as")
        say("all protected once it is back:", bool(fleet.all_protected(60)))
    if sent[-1] > 20 * before:
        return (
            f"30 s after one host's death, etcd sends {sent[-1] / 1e6:.1f} MB a second, against"
            f" {before / 1e6:.3f} before"
        )


main(scenario, hosts=0)
