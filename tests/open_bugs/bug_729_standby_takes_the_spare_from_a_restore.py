"""The loss of the primary's and the standby's hosts together needs no operator.

The rack is that of docs/deployment.md: hosts with memory for one guest each, a spare, and one standby
host. Trigger: the rack has a second workload when the first one's host and the standby host die. The
control has none, and no memory on its host.
"""

import time

from disk_lib import churn, rebuild
from lab import Kv, main, say


def scenario(lab, trigger):
    one_guest = ("--roles", "primary,witness", "--memory", "300MiB")
    rebuild(
        lab,
        {
            "host1": one_guest,
            "host2": ("--roles", "standby", "--memory", "1GiB"),
            "host3": one_guest if trigger else ("--roles", "witness"),
            "host4": one_guest,
            "host5": ("--roles", "witness"),
        },
    )
    lab.create(memory="256MiB")
    if trigger:
        lab.create("other", 9001, "256MiB", on=("host3", "host2", "host5"))
    told = churn(Kv(), 1)
    assert lab.protected()
    time.sleep(2)
    lab.kill("host1", "host2")
    got = lab.get(seconds=45)
    say(lab.ccr("status", "--hosts")[1])
    if got != b"%d" % told:
        return (
            f"the spare host was empty, but 45 s later a client gets {got}; the other workload's "
            f"standby is on {lab.status('other').get('standby')}"
        )


main(scenario, hosts=5)
