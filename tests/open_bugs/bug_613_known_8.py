"""Upgraded hosts notice a witness's disk that was rolled back, however short the rollback, and wait for
`--force`.

Trigger: every host is upgraded, and one gateway is not. The primary's disk stalls, and replies go on. Then
power fails, and the witness's disk comes back without its last few replies. It is right to hold replies
during the stall, or to wait afterwards. In the control the primary's disk does not stall.
"""

import time
from contextlib import suppress

from lab import Kv, main, sh
from release_lib import as_old, incr, put_back, show, upgrade_all_but


def scenario(lab, trigger):
    as_old(lab.up, 3)
    image, folder = lab.dir / "disk", lab.data("host1")
    lab.kill("host1")
    sh("truncate", "-s", "1G", image, check=True)
    sh("mkfs.ext4", "-q", image, check=True)
    sh("mount", "-o", "loop", image, folder, check=True)
    lab.mounts.append(folder)
    folder.chmod(0o700)
    upgrade_all_but(lab, "gateway2")
    time.sleep(8)
    lab.create(memory="64MiB")
    kv = Kv(timeout=5)
    told = incr(100)
    assert not show(lab, "before")["notaries"]
    try:
        if trigger:
            sh("fsfreeze", "--freeze", folder, check=True)
        told = incr(5) or told
        time.sleep(1.5)
        with suppress(OSError):
            told = kv("INCR", "n")  # the standby notes this one, and then rests its disk for 100 ms
        time.sleep(0.03)
        sh(
            "cp", "-a", lab.data("host3"), lab.dir / "host3.snapshot", check=True
        )  # the guest is idle, so this is one moment's disk
        with suppress(OSError):
            for _ in range(10):
                told = kv("INCR", "n")
        lab.kill(*lab.processes)
    finally:
        sh("fsfreeze", "--unfreeze", folder)
    time.sleep(1)
    put_back(lab, "host3")
    lab.start(*lab.processes)
    got = lab.get(seconds=20)
    time.sleep(3)
    row = show(lab, f"told {told}, got {got}")
    return (
        got != "NO ANSWER"
        and int(got) < told
        and f"a confirmed count of {told} went back to {got}, unnoticed; the state is {row['state']}"
    )


main(scenario, hosts=0)
