"""A primary must be able to fill new replicas on idle hosts, also when its own data disk has
failed.

Trigger: the file system under the standby's `--data` shuts down, as after a device error, so that every
access gives EIO. Ten seconds later the primary's and the witness's hosts are killed. Three idle hosts
have room. The control leaves the disk well. A version that moves the standby elsewhere, or that stops
saying `protected`, passes too.
"""

import fcntl
import os
import struct
import time

from lab import Counter, main, say, sh, until


SHUT_DOWN_FILE_SYSTEM = 0x8004587D


def scenario(lab, trigger):
    lab.kill("host2")
    image = lab.dir / "disk.img"
    sh("truncate", "-s", "400M", image, check=True)
    sh("mkfs.ext4", "-q", image, check=True)
    sh("mount", "-o", "loop", image, lab.data("host2"), check=True)
    lab.mounts.append(lab.data("host2"))
    lab.start("host2")
    time.sleep(2)
    lab.create()
    counter = Counter()
    time.sleep(2)
    if trigger:
        folder = os.open(lab.data("host2"), os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN_FILE_SYSTEM, struct.pack("I", 1))
        os.close(folder)
    time.sleep(10)
    if (state := lab.status()["state"]) != "protected":
        return say("it says", state)
    lab.kill("host1", "host3")
    then = counter.last
    resumed = until(lambda: counter.last > then + 20, 40)
    status = lab.status()
    say(status["state"], status.get("reason"), counter.error)
    return (
        not resumed
        and f"protected before; now no reply in 40 s, with three idle hosts: {status['state']}, "
        f"{status.get('reason')}"
    )


main(scenario, hosts=6)
