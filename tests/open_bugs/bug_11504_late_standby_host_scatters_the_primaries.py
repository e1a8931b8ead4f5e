"""Three racks, sized as in docs/deployment.md, lose power. The hosts boot within 10 s of each other, and the
standby hosts last.

The control boots the standby hosts first. Each workload names its primary's host, and every host returns."""
import random
import time

from fleet_lib import Fleet
from lab import main, now, say, until


GUESTS, PATIENCE = 10, 90


def rings(away):
    """Those that wait for a host which they can never get, since all on the way wait too."""

    def is_stuck(name):
        for _ in away:
            name = next((other for other, host in away.items() if host == name[1:]), None)
            if name is None:
                return False
        return True

    return sorted(filter(is_stuck, away))


def scenario(lab, trigger):
    fleet = Fleet(
        lab,
        "abc",
        GUESTS,
        spare_standby=True,
        flags=("--memory", "16MiB", "--disk", "3GiB"),
        standby_flags=("--memory", f"{16 * GUESTS}MiB", "--disk", "8GiB"),
    )
    fleet.create()
    clients = fleet.trade(2)

    def counts():
        return [
            fleet.count_in_logs(text)
            for text in ("resyncing a new", "a switchover was asked for", "it was evicted")
        ]

    def away():
        return {
            name: one["primary"]["host"]
            for name, one in fleet.records().items()
            if one["primary"]["host"] != name[1:]
        }

    before = counts()
    lab.kill(*fleet.hosts)
    cut = now()
    for host in sorted(
        random.sample(fleet.hosts, len(fleet.hosts)), key=lambda host: host.endswith("s") == trigger
    ):
        lab.start(host)
        time.sleep(10 / len(fleet.hosts))
    back = now()
    assert until(lambda: not clients.unserved_since(cut), 30), clients.unserved_since(cut)
    scattered = away()
    say(f"{len(scattered)} were restored away from their hosts:", scattered)
    until(lambda: time.sleep(2) or (not away() and now() - back > 10), PATIENCE - (now() - back))
    left, cost = away(), "{} fills, {} switchovers and {} evictions".format(
        *(b - a for a, b in zip(before, counts()))
    )
    say(cost, "; still away:", left, "; in rings:", rings(left))
    if left:
        return (
            f"{len(scattered)} of {len(fleet.ports)} primaries were restored away from their own hosts, which"
            f" were up. After {PATIENCE} s, {cost}, {len(left)} are still away, and {len(rings(left))} wait"
            " for each other's hosts in a ring"
        )
    return dict(clients.errors)


main(scenario, hosts=0)
