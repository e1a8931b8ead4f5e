"""K5, R3: all that was released longer ago than the lag can be restored, also if hosts lose power after a
resize.

Trigger: every machine loses power, the archiver's too, after a resize and before the next base. The far
witness's disk is lost. The control has no power cut."""
import shutil
import signal
import time

from archive_lib import archiver, await_well, lag, restore, stamp
from lab import Counter, main


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB")
    first = archiver(lab, url.parent)
    await_well(lab)
    counter = Counter()
    first.send_signal(signal.SIGSTOP)  # stands for a base that takes some seconds
    assert lab.ccr("resize", "kv", "--memory", "128MiB")[0] == 0
    time.sleep(1)
    told, moment = counter.last, stamp()
    time.sleep(1)
    first.kill()
    if trigger:
        lab.kill(*lab.hosts)
        shutil.rmtree(lab.data("host3"))
        lab.start(*lab.hosts)
        assert lab.protected(seconds=40)
    archiver(lab, url.parent)
    await_well(lab, seconds=60)
    time.sleep(5)
    check, shown = lab.ccr("status", "--check")[0], lag(lab)
    count, text = restore(lab, url, "--until", moment)
    if count is None or count < told:
        return (
            f"the lag is {shown:.1f} s and `status --check` exits {check}, but count {told} from before"
            f" cannot be restored: {text}"
        )


main(scenario, hosts=5)
