"""A rack's hosts restart one at a time, each once all is `protected`. Each workload names its primary's host,
and must get back to it.

The control also waits until each primary has moved back."""
import signal
import time

from fleet_lib import Fleet
from lab import main, say, until


GUESTS = 6


def scenario(lab, trigger):
    fleet = Fleet(
        lab,
        "a",
        GUESTS,
        spare_standby=True,
        flags=("--memory", "16MiB", "--disk", "3GiB"),
        standby_flags=("--memory", f"{16 * GUESTS}MiB", "--disk", "8GiB"),
    )
    fleet.create()
    clients = fleet.trade(0.3)

    def away():
        return {
            name: one["primary"]["host"]
            for name, one in fleet.records().items()
            if one["primary"]["host"] != name[1:]
        }

    for host in fleet.hosts[: GUESTS + 1]:
        lab.signal(host, signal.SIGTERM)
        next(child for child in lab.children if child.pid == fleet.pid(host)).wait(30)
        until(
            lambda: time.sleep(0.4)
            or not {host, "as"} & {one["primary"]["host"] for one in fleet.records().values()},
            8 if trigger else 1,
        )
        lab.start(host)
        time.sleep(1)
        assert fleet.all_protected(30) and (trigger or until(lambda: time.sleep(0.4) or not away(), 30))
        say(host, "is back; away:", away())
    if until(lambda: time.sleep(1) or not away(), 70):
        return dict(clients.errors)
    say("rebalance:", lab.ccr("rebalance", "--dry-run")[1])
    return (
        "70 s after the last restart, with the spare host free, these are not on the hosts that they name:"
        f" {away()}"
    )


main(scenario, hosts=0)
