"""Under `protected` each reply is on two disks, so a power cut that costs one disk loses nothing.

Three hosts, each with a file system of its own. Trigger: host3's folder is on host1's, and ccr chooses the
witnesses. That disk is then lost in a power cut. It is right to choose other hosts, or for `create`,
`status` or `doctor` to object. The control shares no disk.
"""

import shutil
import time

from lab import main, say
from release_lib import best_count, incr, show


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    disks = {host: lab.dir / f"disk-{'host1' if trigger and host == 'host3' else host}" for host in lab.hosts}
    for host, disk in disks.items():
        if not disk.exists():
            disk.mkdir()
            lab.mount(disk, "8G")
        shutil.move(lab.data(host), disk / host)
        argv = lab.processes[host]["argv"]
        argv[argv.index("--data") + 1] = disk / host
    lab.start(*lab.hosts)
    time.sleep(8)
    code, text = lab.ccr(
        "create",
        "kv",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--primary",
        "host1",
        "--standby",
        "host2",
        "--",
        "ccr-kv",
    )
    say("create:", code, text)
    assert code == 0 or trigger
    if code or not lab.protected():
        return None
    told, row, (verdict, findings) = (
        incr(100),
        show(lab, "before"),
        lab.ccr("doctor", "--data", disks["host3"] / "host3"),
    )
    say("doctor:", verdict, findings)
    if any(
        "host1" in line and "host3" in line and not line.lstrip().startswith("ok")
        for line in findings.replace(str(disks["host3"]), "").splitlines()
    ):
        return None

    lab.kill(*lab.hosts)
    for folder in disks["host1"].iterdir():
        shutil.rmtree(folder)
    lab.start(*lab.hosts)
    if (got := best_count(lab)) != b"%d" % told:
        return (
            f"witnesses {row['witnesses']} shared a disk under `protected`, and `doctor` exited "
            f"{verdict} with no word of it; "
            f"after that disk's loss even force gives {got} for a count of {told}"
        )


main(scenario)
