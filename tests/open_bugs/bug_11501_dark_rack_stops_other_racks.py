"""Six racks lose power, and one of them never comes back. Its workloads have `--survive rack`. All gateways
stay.

The control loses only that rack."""
import time

from fleet_lib import Fleet
from lab import main, now, say, until


def scenario(lab, trigger):
    fleet = Fleet(lab, "abcdef", guests=5)
    fleet.create(more=lambda rack, n: {"survive": "rack"} if rack == "a" else {})
    clients = fleet.trade(1)
    time.sleep(4)
    assert fleet.all_protected(20)
    lab.kill(*[host for host in fleet.hosts if trigger or host[0] == "a"])
    cut = now()
    time.sleep(1)
    lab.start(*[host for host in fleet.hosts if trigger and host[0] != "a"])
    if until(lambda: not clients.unserved_since(cut), 60):
        return say(f"all are served after {now() - cut:.0f} s")
    waiting, status = clients.unserved_since(cut), fleet.workloads()
    own, others = [name for name in waiting if name[1] == "a"], [name for name in waiting if name[1] != "a"]
    for name in own[:1] + others[:1]:
        say(name, status[name]["state"], status[name].get("reason"))
        say(lab.ccr("recover", name, "--force", "--dry-run")[1][:600])
    return (
        f"a minute after five racks of six came back, {len(own)} of 5 workloads with --survive rack are down,"
        f" and {len(others)} of other racks, which had no copy in the lost one: {waiting}"
    )


main(scenario, hosts=0)
