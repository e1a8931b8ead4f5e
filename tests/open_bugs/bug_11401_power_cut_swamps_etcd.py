"""40 workloads on 48 hosts come back from a power cut, while each etcd member has a tenth of a core.

docs/deployment.md allows a core for 400. A first power cut, without the quota, shows how many calls a return
needs. The control has the same quota, and its racks lose power one after another."""
import os
import random
import time

from fleet_lib import Fleet
from lab import main, now, say, until


SHARE, PATIENCE = float(os.environ.get("SHARE", 0.1)), 75


def cut(lab, clients, hosts, seconds):
    lab.kill(*hosts)
    time.sleep(2)
    began = now()
    lab.start(*random.sample(hosts, len(hosts)))
    until(lambda: not clients.unserved_since(began), seconds)
    return now() - began, clients.unserved_since(began)


def scenario(lab, trigger):
    fleet = Fleet(lab, "abcd", guests=10)
    fleet.create()
    clients = fleet.trade(2)
    before = fleet.etcd_totals()
    took, waiting = cut(lab, clients, fleet.hosts, 40)
    needed = fleet.etcd_totals()[0] - before[0]
    say(f"no quota: all served after {took:.0f} s;", fleet.etcd_since(before))
    assert not waiting and fleet.all_protected(30), "the machine is too busy"

    quotas = [fleet.quota(name) for name in fleet.etcd]
    before, took = fleet.etcd_totals(), 0
    for quota in quotas:
        quota.set(SHARE)
    for hosts in (
        [fleet.hosts]
        if trigger
        else [[host for host in fleet.hosts if host[0] == rack] for rack in fleet.racks]
    ):
        more, waiting = cut(lab, clients, hosts, PATIENCE - took)
        took += more
        say(f"{len(hosts)} hosts: {len(waiting)} workloads still wait after {more:.0f} s")
        if waiting:
            break
    for quota in quotas:
        quota.set(0)
    cost, calls = fleet.etcd_since(before), fleet.etcd_totals()[0] - before[0]
    say("with the quota:", cost)
    if clients.errors:
        return f"clients were reset or answered wrongly: {clients.errors}"
    if waiting:
        return (
            f"{len(waiting)} of {len(fleet.ports)} workloads are not served {took:.0f} s after the power"
            f" returned, though etcd has taken {calls / needed:.1f} times the calls that a return needs"
            f" ({cost})"
        )


main(scenario, hosts=0)
