"""One host's outage must not stop a workload for good. An old copy may not block its own successor.

Only host1 and host3 have room for a witness, as 0.5.0 allowed, or as other workloads' growth brings about.
host3 is away until it is dropped and the stopgap log is full. Then it returns.
Trigger: its `--disk` has room for one copy, but not for two.
"""

import disk_lib
from lab import Kv, main, until
from release_lib import fill, incr, show


def scenario(lab, trigger):
    lab.create(memory="128MiB")
    room = {"host2": ("--disk", "1MiB"), "host3": ("--disk", "200MiB" if trigger else "1GiB")}
    disk_lib.rebuild(lab, room, {"host2": "800M"})
    fill(105)
    assert lab.protected()
    disk_lib.churn(Kv(), 2)
    lab.kill("host3")
    writer = disk_lib.Writer()
    assert until(lambda: writer.mib > 130 or writer.silence() > 4, 90)
    writer.stop = True
    show(lab, "host3 is away")
    lab.start("host3")
    if lab.protected(seconds=20):
        return None
    return f"20 s after host3's return a client gets {incr()}, and kv is {disk_lib.describe(lab)}"


main(scenario)
