"""S5, S20, H1: each released reply is on two disks, so a power cut that costs one disk loses nothing.

Five hosts, each with a file system of its own. Trigger: the far witness's host is killed, its folder is moved
to the disk of the primary and its witness, and it is started at once, with no way to etcd. 20 s later a power
cut costs that disk. The control moves the folder to a new disk. It is right to hold replies, or to place a
witness elsewhere first."""
import os
import shutil
import signal
import time
from pathlib import Path

from moving_disk_lib import empty, set_flag, show
from lab import Counter, Kv, main, now, say, sh


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    disks = {name: lab.dir / f"disk-{name}" for name in (*lab.hosts, "new")}
    for name, disk in disks.items():
        disk.mkdir(), lab.mount(disk, "1G")
        if name in lab.hosts:
            shutil.move(lab.data(name), disk / name)
            set_flag(lab, name, "--data", disk / name)
    lab.start(*lab.hosts)
    time.sleep(8)
    lab.create(memory="64MiB")
    assert lab.protected() and set(show(lab, "before")["witnesses"]) == {"host1", "host3"}
    Kv()("INCR", "n")
    time.sleep(2)

    ports = ", ".join(url.rsplit(":", 1)[1] for url in lab.env["CCR_ETCD"].split(","))
    sh(
        "nft",
        "-f",
        "-",
        check=True,
        input=(
            "table inet cut { chain out { type filter hook output priority 0; meta skgid 77 tcp dport { %s }"
            " drop; }; }"
        )
        % ports,
    )
    moved = disks["host1" if trigger else "new"] / "host3"
    lab.signal("host3", signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", disks["host3"] / "host3", moved, check=True)
    lab.signal("host3", signal.SIGKILL)
    set_flag(lab, "host3", "--data", moved)
    end = now() + 1
    while (
        now() < end
        and Path(f"/proc/{lab.processes['host3']['pid']}/task").exists()
        and len(os.listdir(f"/proc/{lab.processes['host3']['pid']}/task")) > 1
    ):
        time.sleep(0.002)
    lab.start("host3", before=("setpriv", "--regid", 77, "--clear-groups"))
    empty(disks["host3"])
    counter = Counter()
    time.sleep(20)
    row = show(lab, "20 s after the move")
    lab.kill(*lab.hosts)
    told = counter.last or 1
    empty(disks["host1"])
    lab.start(*lab.hosts)
    got = lab.get(seconds=45)
    for flags in ((), ("--force", "--yes")):
        if got == "NO ANSWER":
            say("recover", *flags, *lab.ccr("recover", "kv", *flags))
            got = lab.get(seconds=4)
    if got == "NO ANSWER" or int(got or 0) < told:
        return (
            f"after the move it was {row['state']} with witnesses {row['witnesses']} on one disk, and"
            f" confirmed counts up to {told}; after that disk's loss even force gives {got}"
        )


main(scenario, hosts=5)
