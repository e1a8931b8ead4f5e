"""A workload that is restored serves again by itself.

host1 and host3, which have the witnesses, share a disk. All hosts are killed and started again.
Trigger: the standby's host comes back on an empty disk of its own, with no room for a witness.
"""

import disk_lib
from lab import main
from release_lib import fill


def scenario(lab, trigger):
    lab.create(memory="128MiB")
    disk_lib.rebuild(lab, {"host2": ("--disk", "1MiB")}, {"host2": "800M"} if trigger else {})
    try:
        fill(1)
    except TimeoutError:
        return f"no reply for 30 s after the restore; {disk_lib.describe(lab)}"


main(scenario)
