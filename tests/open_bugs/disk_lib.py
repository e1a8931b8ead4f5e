"""What the scripts about witnesses' disks and `ccr recover` share."""

import os
import shutil
import threading
import time
from contextlib import suppress

from lab import Kv, now, sh


def rebuild(lab, flags={}, disks={}, overcommit=False):
    """Starts all hosts again, with more flags for good, and some on empty disks of the given sizes."""
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        argv = [word for word in lab.processes[host]["argv"] if overcommit or word != "--overcommit"]
        more = list(flags.get(host, ()))
        for flag in more[::2]:
            if flag in argv:
                del argv[argv.index(flag):argv.index(flag) + 2]
        lab.processes[host]["argv"] = argv + more
        if host in disks:
            lab.mount(lab.data(host), disks[host])
    lab.start(*lab.hosts)
    time.sleep(2.5)


def notaries(*hosts):
    return {host: ("--roles", "notary") for host in hosts}


def port_of(lab, name, flag="--listen"):
    argv = lab.processes[name]["argv"]
    return argv[argv.index(flag) + 1].rsplit(":", 1)[1]


def in_group(group):
    """For `before`: packets are told apart by their sender's group id."""
    return "setpriv", "--regid", group, "--clear-groups"


def cut(*rules):
    sh(
        "nft",
        "-f",
        "-",
        input="table inet cut { chain out { type filter hook output priority 0; %s; }; }" % "; ".join(rules),
        check=True,
    )


def free_mib(lab, host):
    return shutil.disk_usage(lab.data(host)).free >> 20


def fill_disk(lab, host, leave=0):
    """With a file that is not ccr's."""
    sh(
        "fallocate",
        "-l",
        shutil.disk_usage(lab.data(host)).free - leave,
        lab.data(host) / "other",
        check=True,
    )
    return lab.data(host) / "other"


def churn(kv, mib, keys=8, pace=0.01):
    """Overwrites that many values of 256 KiB of noise. Returns the last confirmed count."""
    for step in range(4 * mib):
        assert kv("SET", step % keys, os.urandom(1 << 18)) == b"+OK"
        told = kv("INCR", "n")
        time.sleep(pace)
    return told


class Writer(threading.Thread):
    """The same until `stop` is set. `mib` is how much was confirmed, and `silence()` how long the present
    reply has taken."""

    def __init__(self, keys=8, pace=0.005, port=9000):
        super().__init__(daemon=True)
        self.kv, self.keys, self.pace, self.mib, self.stop, self.heard = (
            Kv(port, timeout=300),
            keys,
            pace,
            0,
            False,
            now(),
        )
        self.start()

    def run(self):
        with suppress(OSError):
            while (
                not self.stop and self.kv("SET", int(4 * self.mib) % self.keys, os.urandom(1 << 18)) == b"+OK"
            ):
                self.mib, self.heard = self.mib + 0.25, now()
                time.sleep(self.pace)

    def silence(self):
        return now() - self.heard


def describe(lab, name="kv"):
    status = lab.status(name)
    return f"{status['state']}: {status['reason']}"
