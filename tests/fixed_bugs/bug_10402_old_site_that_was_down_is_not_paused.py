"""R11, B4: after a forced take-over, the old site's workload is paused on the hosts that the new site can
reach, until they restart.

Two clusters have one secret. Trigger: east loses power, and its hosts return, but not yet its etcd, so it is
down. West takes over by force, and reaches every host. East's etcd then returns, and no host restarts. In the
control it returns first. East must stay paused, or halted."""
import shutil
import time
from contextlib import suppress

from archive_lib import archiver, await_well, second_site
from lab import Kv, main, say, until


STORE = ("etcd1", "etcd2", "etcd3")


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
    lab.kill(*lab.hosts, *STORE)
    lab.start(*lab.hosts, *([] if trigger else STORE))
    time.sleep(5)
    assert trigger or lab.protected(seconds=30)
    code, text = west.ccr("create", "kv", "--port", 9001, "--from", store / "kv", "--take-over", "--force")
    say("take-over:", code, text)
    assert code == 0 and not count(3), "east serves"
    lab.start(*(STORE if trigger else []))
    east, row = count(25), lab.status()
    say(row["state"], row["reason"])
    if east:
        return (
            f"all of east's hosts were in reach, and none has restarted since; it is {row['state']} again and"
            f" confirms {east}, while west confirms {Kv(9001)('INCR', 'n')}"
        )


main(scenario, hosts=5)
