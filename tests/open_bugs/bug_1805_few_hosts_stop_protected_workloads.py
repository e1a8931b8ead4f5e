#!/usr/bin/env python3
"""Bug 1805: a workload whose standby is current outlives a few other hosts.

Trigger: five primary hosts of a rack of twenty die together. DEAD=a1,a2 chooses them, and DEAD=worst the
three that cost most. The control kills one.
"""
import itertools
import os
import time

from fleet_lib import Fleet
from lab import main, say


def scenario(lab, trigger):
    fleet = Fleet(lab, racks="a", guests=20, empty_hosts=2)
    fleet.create()
    fleet.trade(0.5)
    time.sleep(3)
    notaries, hosts = fleet.notaries(), [f"a{n}" for n in range(1, 21)]
    say(notaries)

    def without_quorum(dead):
        return [name for name, five in notaries.items() if len(set(five) & set(dead)) > 2]

    for count in (3, 4, 5):
        losses = [len(without_quorum(dead)) for dead in itertools.combinations(hosts, count)]
        say(
            f"{count} dead hosts: {sum(map(bool, losses)) / len(losses):.0%} of all choices cost a quorum;"
            f" mean {sum(losses) / len(losses):.2f}, most {max(losses)}"
        )
    dead = os.environ.get("DEAD", "a1,a2,a3,a4,a5").split(",") if trigger else ["a1"]
    if dead == ["worst"]:
        dead = max(itertools.combinations(hosts, 3), key=lambda dead: len(without_quorum(dead)))
    say("killing", dead, "which leaves no quorum to", without_quorum(dead))
    fleet.tally()
    lab.kill(*dead)
    time.sleep(35)
    fleet.show()
    fleet.tally()
    stalled = fleet.stalled(25)
    if stalled:
        fleet.etcd_rate("meanwhile", 5)
        for flags in ([], ["--force", "--dry-run"], ["--force"]):
            say("recover", stalled[0], *flags, lab.ccr("recover", stalled[0], *flags))
        lab.start(*dead)
        say("all protected once the hosts are back:", bool(fleet.all_protected(60)))
        fleet.tally()
        return (
            f"{len(dead)} dead hosts of 25 stopped {stalled} for over 25 s, though the standby host had every"
            " reply"
        )


main(scenario, hosts=0)
