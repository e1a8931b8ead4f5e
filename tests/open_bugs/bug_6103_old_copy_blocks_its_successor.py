"""A workload that has lost a witness gets a new one by itself.

The standby's host no longer has room for a witness. host3 freezes until it has missed too much to catch up.
Trigger: its file system fits one image, and not two.
"""

import signal

import disk_lib
from lab import Kv, main, until


def scenario(lab, trigger):
    disks = {"host1": "2G", "host2": "2G", "host3": "230M" if trigger else "700M"}
    disk_lib.rebuild(lab, disks=disks)
    lab.create(memory="160MiB")
    lab.kill("host2")
    lab.start("host2", after=("--disk", "1MiB"))
    disk_lib.churn(kv := Kv(), 120, keys=480)

    def has_two_witnesses():
        return lab.status()["reason"].endswith("a third disk has room")

    assert until(has_two_witnesses, 20), disk_lib.describe(lab)
    lab.signal("host3", signal.SIGSTOP)
    assert until(lambda: "host3" not in lab.status()["witnesses"], 20)
    while "host3" in lab.status()["lagging"]:
        disk_lib.churn(kv, 10, pace=0)
    lab.signal("host3", signal.SIGCONT)
    return not until(has_two_witnesses, 40) and f"40 s after its host came back: {disk_lib.describe(lab)}"


main(scenario)
