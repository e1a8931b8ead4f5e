"""`drain` makes no gap. A sound archiver and store run throughout.

Trigger: both witnesses' hosts are drained between a hand-over and its take-back. The control drains after it.
"""

import time

from archive_lib import archiver, await_well
from lab import BIN, Counter, main, sh


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB")
    archiver(lab, url.parent)
    Counter()
    await_well(lab)
    archive = ("archive", "kv", "--to", url.parent)
    drains, back = [("drain", "host1"), ("drain", "host3")], [(*archive, "--take-back")]
    for command in [(*archive, "--hand-over"), *(drains + back if trigger else back + drains)]:
        code, text = lab.ccr(*command)
        assert code == 0, text
        time.sleep(3)
    await_well(lab, seconds=45)
    trail = sh(BIN / "ccr", "replies", url)
    if trail.returncode:
        return "every command exited 0, but " + trail.stderr.splitlines()[-1]


main(scenario, hosts=5)
