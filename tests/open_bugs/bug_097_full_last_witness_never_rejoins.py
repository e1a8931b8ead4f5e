"""A witness whose disk has filled offers its copy again once 16 MiB are free.

Trigger: the standby's host is down, so the witness alone backs replies. Another file fills the witness's
disk, and then 200 MiB are freed. The hosts have the roles and the memory of docs/deployment.md: room for
one guest, and no overcommit. The control never fills the disk to the end.
"""

import os
import time
from contextlib import suppress

from lab import Kv, main, say, sh


def scenario(lab, trigger):
    disk = lab.data("host3")
    lab.kill(*lab.hosts)
    lab.mount(disk, "1G")
    for host, roles in (("host1", "primary,witness"), ("host2", "standby"), ("host3", "witness")):
        lab.processes[host]["argv"] = [word for word in lab.processes[host]["argv"] if word != "--overcommit"]
        lab.start(host, after=("--roles", roles, "--memory", "600MiB"))
    time.sleep(2)
    lab.create(memory="512MiB")
    kv = Kv(timeout=3)
    lab.kill("host2")
    time.sleep(1)
    told = kv("INCR", "n")

    space = os.statvfs(disk)
    sh("fallocate", "-l", space.f_bavail * space.f_frsize - (200 << 20), disk / "old", check=True)
    if trigger:
        sh("fallocate", "-l", 200 << 20, disk / "new")
    with suppress(OSError):
        for _ in range(50):
            kv("SET", "value", os.urandom(1 << 17))
    say(lab.status()["state"], lab.status()["reason"])
    (disk / "new").unlink(missing_ok=True)
    got = lab.get(seconds=40)
    if got != b"%d" % told:
        say(lab.status()["state"], lab.status()["reason"], "\n" + lab.log("host3", 3))
        say(lab.ccr("recover", "kv", timeout=15))
        return f"40 s after 200 MiB were freed, a client gets {got}"


main(scenario)
