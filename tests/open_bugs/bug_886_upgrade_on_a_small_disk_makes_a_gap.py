"""ccr's own commands make no gap: they wait for the archive, or say what would be lost and ask.

Trigger: the disks have 200 MiB free, for a witness of a few, and the workload is upgraded while the
archiver is down. The control leaves the disks their 8 GiB.
"""

import re
import shutil
import time

from archive_lib import archiver, await_well
from lab import BIN, Counter, main, say, sh


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB")
    first = archiver(lab, url.parent)
    counter = Counter()
    await_well(lab)
    time.sleep(2)
    first.kill()
    if trigger:
        size = shutil.disk_usage(lab.dir).used + (200 << 20)
        sh("mount", "-o", f"remount,size={size}", lab.dir, check=True)
    time.sleep(2)
    say("upgrade:", *lab.ccr("upgrade", "kv", "--", "ccr-kv"))
    time.sleep(15)
    counter.stop = True
    archiver(lab, url.parent)
    await_well(lab, seconds=45)
    time.sleep(2)
    trail = sh(BIN / "ccr", "replies", url)
    if lacking := counter.last - len(re.findall(r":\d+\\r", trail.stdout)):
        return f"the archive lacks {lacking} confirmed replies for good: {trail.stderr.splitlines()[-1:]}"


main(scenario, hosts=5)
