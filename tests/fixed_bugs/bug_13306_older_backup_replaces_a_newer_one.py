"""C21, C41: after `ccr backup` has succeeded, its file has all that clients were told before it began.

Trigger: an earlier backup to the same file, such as a scheduled one, is slow, and ends after it. A stop
stands for the slowness. In the control the earlier one ends first."""
import os
import signal
import time

from lab import Kv, main, say
from ops_lib import Command


def scenario(lab, trigger):
    lab.create(memory="128MiB")
    kv, file = Kv(), lab.dir / "kv.ccr"
    for key in range(48):
        assert kv("SET", key, os.urandom(1 << 20)) == b"+OK"
    assert kv("INCR", "n") == 1
    earlier = Command(lab, "backup", "kv", file)
    if trigger:
        while not any(draft.stat().st_size > 10 << 20 for draft in lab.dir.glob("*.ccr-draft")):
            assert earlier.process.poll() is None
            time.sleep(0.001)
        earlier.process.send_signal(signal.SIGSTOP)
    else:
        earlier.result()
    told = [kv("INCR", "n") for _ in range(100)][-1]
    assert (later := lab.ccr("backup", "kv", file))[0] == 0, later
    earlier.process.send_signal(signal.SIGCONT)
    say("later:", later, "earlier:", earlier.result())
    assert (made := lab.ccr("create", "copy", "--port", 9001, "--from", file))[0] == 0, made
    if (count := int(lab.get(port=9001))) != told:
        return f"a backup that began after count {told} exited 0, and its file has {count}"


main(scenario)
