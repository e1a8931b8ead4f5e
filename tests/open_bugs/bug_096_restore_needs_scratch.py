"""A witness on a disk with far more than 16 MiB free must give its workload back after a power
cut.

Trigger: the witness's disk is 60% full of its own log, and the workload is `protected`. Then all hosts
restart. The control's disk is twice as large. A version that refuses to create the workload on the small
disk passes too.
"""

import os
import time

from lab import Kv, main, say


def scenario(lab, trigger):
    disk = lab.data("host3")
    lab.kill("host3")
    lab.mount(disk, "600M" if trigger else "1200M")
    lab.start("host3")
    time.sleep(2)
    try:
        lab.create(memory="128MiB")
    except AssertionError as refusal:
        return say(refusal)
    kv = Kv()
    for _ in range(3000):
        kv("SET", "value", os.urandom(1 << 17))
        told = kv("INCR", "n")
        space = os.statvfs(disk)
        if (space.f_blocks - space.f_bfree) * space.f_frsize >= 360 << 20:
            break
    say(lab.status()["state"], "with", space.f_bfree * space.f_frsize >> 20, "MiB free")
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts)
    got = lab.get(seconds=45)
    if got != b"%d" % told:
        status = lab.status()
        say(status["state"], "in term", status.get("term"), status["reason"], "\n" + lab.log("host3", 2))
        return f"the client was told {told}, and 45 s after the restart gets {got}"


main(scenario)
