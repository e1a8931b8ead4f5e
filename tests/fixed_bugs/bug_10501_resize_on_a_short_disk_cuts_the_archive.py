"""R1, R4, R7: an archive goes on through a resize. On short disks replies may wait or the resize be refused,
but no log is lost.

Trigger: each witness's disk has 160 MB for an image of 60 MB, and the workload is resized under load. The
control's disks have 2 GB."""
import os
import threading
import time
from contextlib import suppress

from archive_lib import archiver, await_well, is_well, stamp
from lab import BIN, Counter, Kv, main, sh, until
from site_lib import GATEWAY, run, site


def write_noise():
    kv = Kv(9000, GATEWAY, 120)
    with suppress(OSError):
        for n in range(100_000):
            kv("SET", f"k{n % 900}", os.urandom(65000))
            time.sleep(0.004)


def scenario(lab, trigger):
    site(lab, disk="160M" if trigger else "2G")
    url = lab.dir / "vault/kv"
    lab.create(memory="96MiB", on=())
    archiver(lab, url.parent)
    await_well(lab)
    threading.Thread(target=write_noise, daemon=True).start()
    counter = Counter(9000, GATEWAY, pace=0)
    time.sleep(6)
    for memory in range(97, 103):
        run(lab, "resize", "kv", "--memory", f"{memory}MiB", must=False)
        lab.protected(), until(lambda: is_well(lab), 15), time.sleep(2)
        told = counter.last
        done = sh(BIN / "ccr", "replies", url, "--until", stamp())
        missing = set(range(1, told + 1)) - {
            int(line.split()[3][1:-4]) for line in done.stdout.splitlines() if line.split()[3][0] == ":"
        }
        if "gap" in done.stderr or (missing and not done.returncode):
            return (
                f"with no fault and the archiver running, {len(missing)} confirmed counts are not in the"
                f" trail: {done.stderr.splitlines()[-1:]}"
            )


main(scenario, hosts=0)
