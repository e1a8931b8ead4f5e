#!/usr/bin/env python3
"""Bug 1801: while a workload is protected, its primary's death costs under a second.

Trigger: the standby's disk takes 0.6 s for a flush, or with --full has 18 MiB free. With --three, host4
and host5 are only notaries.
"""
import os
import sys
import time

from disk_lib import describe, fill_disk, notaries, rebuild
from lab import main, now, say
from stress_lib import GIB, SlowSyncs, Timer, open_matcher, stays_protected


FULL, THREE = "--full" in sys.argv, "--three" in sys.argv


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    disk = None if FULL else SlowSyncs(lab, "host2", 2 << 30)
    rebuild(
        lab,
        notaries("host4", "host5") if THREE else {},
        disks={host: "5G" for host in lab.hosts if FULL or host != "host2"},
        overcommit=True,
    )
    open_matcher(lab, f"{GIB}GiB", f"{GIB + 1}GiB")
    timer = Timer()
    if trigger and FULL:
        fill_disk(lab, "host2", 18 << 20)
    elif trigger:
        disk.delay.value = float(os.environ.get("DELAY", 0.6))
    time.sleep(10)
    say("protected in %d of %d reports" % stays_protected(lab, 5))
    before, check = lab.status("book"), lab.ccr("status", "--check")[0]
    say(
        "before:",
        before["state"],
        before["reason"],
        "| standby",
        before["standby"],
        "| --check:",
        check,
        "| longest wait %.0f ms" % (1000 * timer.worst()),
    )
    lab.kill("host1")
    say("meanwhile:", describe(lab, "book"))
    pause = timer.after(10)
    say("pause %.0f ms" % (1000 * pause), timer.error, describe(lab, "book"))
    say(lab.ccr("events", "book", "--limit", 16)[1])
    lasts = timer.sent is not None and now() - timer.sent > 10
    if lasts:
        lab.start("host1")
        say("once host1 is back: longest wait %.0f s" % timer.after(1), timer.error, describe(lab, "book"))
    if before["state"] == "protected" and pause > 1:
        return (
            "the state was protected, and the primary's death paused a trader for"
            f" {pause:.1f} s{', until that host was started again' * lasts}"
        )


main(scenario, 5)
