"""A workload heals by itself while hosts have room, and a command ends once its work is done.

Trigger: the disk of the standby's host is full. Two of the five hosts are idle.
"""

import time

from disk_lib import describe, fill_disk, rebuild
from lab import main, say


def scenario(lab, trigger):
    rebuild(lab, disks=dict.fromkeys(lab.hosts, "300M"))
    lab.create(memory="64MiB", on=())
    if trigger:
        fill_disk(lab, lab.status()["standby"], leave=8 << 20)
    time.sleep(6)
    lab.protected(seconds=15)
    say(describe(lab))
    code, text = lab.ccr("upgrade", "kv", "--", "ccr-kv", timeout=25)
    say(lab.ccr("events", "kv")[1])
    if code == 0 and lab.protected(seconds=5):
        return None
    return f"`ccr upgrade` gives `{text}`, and kv is {describe(lab)}"


main(scenario, hosts=5)
