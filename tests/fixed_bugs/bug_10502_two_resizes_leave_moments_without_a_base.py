"""R3, R4: all that was released longer ago than the lag can be restored, also across upgrades and the
archiver's restart.

Trigger: while the archiver is stopped for a few seconds, the workload is resized and then upgraded. The
control only upgrades it."""
import time

from archive_lib import archiver, await_well, lag, restore, stamp
from lab import Counter, main, say


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB")
    first = archiver(lab, url.parent)
    await_well(lab)
    counter = Counter()
    first.terminate(), first.wait()
    if trigger:
        assert lab.ccr("resize", "kv", "--memory", "128MiB")[0] == 0
    time.sleep(2)
    told, moment = counter.last, stamp()
    time.sleep(2)
    code, text = lab.ccr("upgrade", "kv", "--", "ccr-kv")
    say("upgrade:", code, text)
    archiver(lab, url.parent)
    await_well(lab)
    time.sleep(10)
    check, shown = lab.ccr("status", "--check")[0], lag(lab)
    count, text = restore(lab, url, "--until", moment)
    if count is None or count < told:
        return (
            f"the lag is {shown:.1f} s and `status --check` exits {check}, but count {told} of 14 s ago"
            f" cannot be restored: {text}"
        )


main(scenario, hosts=5)
