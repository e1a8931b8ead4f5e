"""While it runs, host1's file system moves to host3's disk, as by `pvmove`. Needs btrfs. `--control` restarts
host1 afterwards."""
import time

from disk_lib import rebuild
from lab import Counter, main, say, sh


def loop_on(disk, name, loops):
    sh("truncate", "-s", "400M", disk / name, check=True)
    loops.append(sh("losetup", "--find", "--show", disk / name, check=True).stdout.strip())
    return loops[-1]


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    old, shared, loops = lab.dir / "old", lab.dir / "shared", []
    try:
        for disk in (old, shared):
            disk.mkdir(), lab.mount(disk, "1G")
        for host, disk in (("host1", old), ("host3", shared)):
            sh("mkfs.btrfs", "-q", loop_on(disk, host, loops), check=True)
            sh("mount", loops[-1], lab.data(host), check=True), lab.mounts.append(lab.data(host)), lab.data(
                host
            ).chmod(0o700)
        rebuild(lab, disks={host: "1G" for host in ("host2", "host4", "host5")})
        lab.create(memory="64MiB")
        counter = Counter()
        sh(
            "btrfs",
            "replace",
            "start",
            "-Bf",
            loops[0],
            loop_on(shared, "host1", loops),
            lab.data("host1"),
            check=True,
        )
        if not trigger:
            lab.kill("host1"), lab.start("host1")
        time.sleep(60 if trigger else 15)
        count, status = counter.last, lab.status()
        time.sleep(1)
        say(
            status["state"],
            status["witnesses"],
            [line for line in lab.ccr("doctor")[1].splitlines() if "share" in line],
        )
        if counter.last > count and set(status["witnesses"]) == {"host1", "host3"}:
            return (
                "a minute after the move both witnesses are on one disk, replies flow, and the state is"
                f" {status['state']}"
            )
    finally:
        for loop in loops:
            sh("losetup", "-d", loop)  # each goes once it is unmounted


main(scenario, hosts=5)
