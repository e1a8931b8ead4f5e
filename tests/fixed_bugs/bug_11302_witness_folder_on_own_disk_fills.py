"""Each host has a disk of 600 MiB mounted at `witness/` in its data folder. `--control` mounts it at the data
folder itself."""
import shutil

from disk_lib import Writer, describe, rebuild
from lab import main, say, until


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        lab.mount(lab.data(host) / "witness" if trigger else lab.data(host), "600M")
    rebuild(lab)
    if lab.ccr("create", "kv", "--memory", "64MiB", "--port", 9000, "--", "ccr-kv")[0] != 0:
        assert trigger
        return None  # to refuse such a host is a right answer
    writer = Writer(pace=0.002)
    until(lambda: writer.mib > 700 or writer.silence() > 30, 150)
    say(
        writer.mib,
        "MiB written; free:",
        [shutil.disk_usage(lab.data(host) / "witness").free >> 20 for host in lab.hosts],
    )
    if writer.silence() > 30:
        return (
            "the image has 4 MiB and each witness's disk 600, and no reply came for 30 s;"
            f" {describe(lab)[:200]}"
        )


main(scenario)
