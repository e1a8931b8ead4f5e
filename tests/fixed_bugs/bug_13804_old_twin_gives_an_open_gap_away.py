"""R3, R4: two archivers may share a URL, and a reply that is still on two disks does not fall into a gap.

No archiver runs for a moment, and both witnesses' hosts go away with their disks whole. Two archivers start.
The first is stopped for 20 s, in which the hosts return. Trigger: the other is still of 0.6.0, in
CCR_0_6_BIN. In the control both are of one release."""
import os
import time
from pathlib import Path

from archive_lib import archiver, await_well, restore, stamp, tail
from lab import BIN, Counter, main, say, until


def scenario(lab, trigger):
    url, twins_bin = lab.dir / "vault/kv", Path(os.environ["CCR_0_6_BIN"]) if trigger else BIN
    lab.create(memory="64MiB")
    first = archiver(lab, url.parent)
    await_well(lab)
    counter = Counter()
    first.terminate(), first.wait()
    time.sleep(2)
    told, moment = counter.last, stamp()
    time.sleep(1)
    away = lab.status()["witnesses"]
    lab.kill(*away)
    assert until(lambda: len(set(lab.status().get("witnesses", [])) - set(away)) == 2, 30), lab.status()
    second = archiver(lab, url.parent)
    lab.spawn([twins_bin / "ccr", "archive", "kv", "--to", url.parent], "twin")
    time.sleep(15)
    say(lab.status().get("archives"), "check:", lab.ccr("status", "--check")[0])
    second.terminate(), second.wait()
    lab.start(*away)
    time.sleep(20)
    archiver(lab, url.parent)
    time.sleep(10)
    await_well(lab, seconds=60)
    say(tail(lab), lab.status().get("archives"))
    count, text = restore(lab, url, "--until", moment)
    if count is None or count < told:
        return f"every host is back with its disk, but count {told} cannot be restored: {text}"


main(scenario, hosts=6)
