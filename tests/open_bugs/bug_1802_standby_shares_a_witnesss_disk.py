#!/usr/bin/env python3
"""Bug 1802: while a workload is protected, one death costs under a second.

Trigger: the standby's host and the far witness's share a disk, and the primary dies. With --replica, the
primary's host and the standby's share one, and the far witness dies. It shows on busy cores.
"""
import sys
import time

from disk_lib import describe, rebuild
from lab import main, say
from stress_lib import GIB, Timer, open_matcher, stays_protected


REPLICA = "--replica" in sys.argv


def scenario(lab, trigger):
    sharing = (("host1", "host2") if REPLICA else ("host2", "host3")) if trigger else ()
    rebuild(lab, disks={host: "5G" for host in lab.hosts if host not in sharing}, overcommit=True)
    open_matcher(lab, f"{GIB}GiB", f"{GIB + 1}GiB")
    timer = Timer()
    time.sleep(5)
    say("protected in %d of %d reports" % stays_protected(lab, 3))
    before, check = lab.status("book"), lab.ccr("status", "--check")[0]
    say("before:", before["state"], "| --check:", check, "| longest wait %.0f ms" % (1000 * timer.worst()))
    lab.kill("host3" if REPLICA else "host1")
    say("meanwhile:", describe(lab, "book"))
    pause = timer.after(8)
    say("pause %.0f ms" % (1000 * pause), timer.error, describe(lab, "book"))
    say(lab.ccr("events", "book", "--limit", 12)[1])
    if before["state"] == "protected" and pause > 1:
        return (
            f"the state was protected, and the {'far witness' if REPLICA else 'primary'}'s death paused a"
            f" trader for {pause:.1f} s"
        )


main(scenario, 5)
