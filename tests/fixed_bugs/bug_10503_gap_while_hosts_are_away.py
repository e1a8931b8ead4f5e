"""K4, R4: an archive goes on through failovers, so a reply that is still on two disks does not fall into a
gap.

Trigger: the archiver is stopped, both witnesses' hosts go away with their disks whole, and the workload
writes half a --log-limit before they return. The control writes little."""
import time

from archive_lib import Noise, archiver, await_well, restart_hosts, restore, stamp, tail
from lab import Counter, main, say, until


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    restart_hosts(lab, "--log-limit", "64MiB")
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
    archiver(lab, url.parent)
    noise = Noise(8 if trigger else 0.1)
    time.sleep(15)
    noise.stop = True
    say(lab.status().get("archives"))
    lab.start(*away)
    await_well(lab, seconds=60)
    time.sleep(3)
    say(tail(lab))
    count, text = restore(lab, url, "--until", moment)
    if count is None or count < told:
        return f"every host is back with its disk, but count {told} cannot be restored: {text}"


main(scenario, hosts=6)
