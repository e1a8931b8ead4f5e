"""Replies go on after the death of one host of a `protected` workload.

There are three hosts, and the far witness's dies. Trigger: the standby's disk has 30 MiB free, which is room
for a short stopgap log, and not for a witness.
"""

import disk_lib
from lab import Kv, main, say, until


def scenario(lab, trigger):
    disk_lib.rebuild(lab, disks=dict.fromkeys(lab.hosts, "700M"))
    lab.create(memory="160MiB")
    disk_lib.churn(Kv(), 60, keys=240)
    if trigger:
        disk_lib.fill_disk(lab, "host2", leave=30 << 20)
    if until(lambda: lab.status()["state"] != "protected", 10) and not lab.protected():
        return say("the state warns of it:", disk_lib.describe(lab))
    lab.kill("host3")
    writer = disk_lib.Writer(keys=240, pace=0.02)
    assert until(lambda: writer.mib > 100 or writer.silence() > 15, 120), disk_lib.describe(lab)
    assert writer.is_alive(), "the writer was refused or cut off"
    say(f"{writer.mib} MiB were confirmed;", disk_lib.describe(lab))
    return writer.silence() > 15 and f"it was `protected`, but replies stopped after {writer.mib} MiB"


main(scenario)
