"""R11, B4: after a forced take-over, the old site's workload is paused on the hosts that the new site can
reach, until they restart.

Two clusters have one secret, and east's archiver is gone. West takes over by force, which pauses east.
Trigger: twice, east's primary's host then stalls for two seconds. No host restarts. The control has no stall.
It is right for east to stay paused, or halted."""
import shutil
import signal
import time
from contextlib import suppress

from archive_lib import archiver, await_well, second_site
from lab import Kv, main, say, until


def count(seconds):
    def once():
        with suppress(OSError):
            return Kv(timeout=1)("INCR", "n")

    return until(once, seconds)


def scenario(lab, trigger):
    store = lab.dir / "store"
    store.mkdir()
    lab.create(memory="64MiB")
    running = archiver(lab, store)
    count(5), time.sleep(2), await_well(lab)
    running.kill()
    west = second_site(lab)
    west.kill(*(daemons := [name for name in west.processes if not name.startswith("etcd")]))
    shutil.copy(lab.env["CCR_SECRET_FILE"], west.env["CCR_SECRET_FILE"])
    west.start(*daemons)
    time.sleep(3)
    code, text = west.ccr("create", "kv", "--port", 9001, "--from", store / "kv", "--take-over", "--force")
    say("take-over:", code, text)
    assert code == 0 and not count(3), "east was not paused"
    for _ in range(2 * trigger):
        primary = lab.status()["primary"]
        lab.signal(primary, signal.SIGSTOP), time.sleep(2), lab.signal(primary, signal.SIGCONT), time.sleep(5)
    east, row = count(10), lab.status()
    say(row["state"], row["reason"])
    if east:
        return (
            f"east was paused, and no host has restarted; it is {row['state']} again and confirms {east},"
            f" while west confirms {Kv(9001)('INCR', 'n')}"
        )


main(scenario, hosts=5)
