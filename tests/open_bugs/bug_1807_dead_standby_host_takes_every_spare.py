#!/usr/bin/env python3
"""Bug 1807: a rack's spare is there for its own failover.

Trigger: another rack's standby host has died before. SPARES=0 gives racks with no spare at all.
"""
import os
import time

from fleet_lib import Fleet
from lab import main, say


def scenario(lab, trigger):
    fleet = Fleet(lab, racks="abc", guests=3, spares=int(os.environ.get("SPARES", 1)), spare_standby=False)
    fleet.create()
    fleet.trade()
    say(
        "the list of",
        len(fleet.stored("/ccr/hosts/")[0]),
        "hosts has",
        fleet.stored("/ccr/hosts/")[1],
        "bytes",
    )
    fleet.etcd_rate("before", 5)
    if trigger:
        lab.kill("as")
        fleet.all_protected(15)
        fleet.show()
        fleet.etcd_rate("with rack a's standby host dead")
    lab.kill("b1")
    time.sleep(2)
    fleet.all_protected(25)
    fleet.show()
    fleet.tally()
    states = fleet.states()
    if trigger:
        lab.kill("a1")
        time.sleep(10)
        fleet.show()
        fleet.tally()
        lab.start("as", "a1", "b1")
        say("all protected once the hosts are back:", bool(fleet.all_protected(40)))
        time.sleep(60)
        fleet.show()
        fleet.tally()
        say(lab.ccr("rebalance", "--dry-run"))
    if states["wb1"] != "protected":
        return (
            f"one death in rack b left wb1 {states['wb1']} for 25 s, since rack a's standbys had taken rack"
            " b's spare"
        )


main(scenario, hosts=0)
