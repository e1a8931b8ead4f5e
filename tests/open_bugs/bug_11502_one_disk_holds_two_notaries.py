"""Ten hosts, two on each of five disks. A power cut costs the disk with the most notaries. `--control`: one
host's folder is lost."""
import shutil
import time

from disk_lib import describe, rebuild
from lab import Kv, main, say, sh


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    disks = [(f"host{n}", f"host{n + 5}") for n in range(1, 6)]
    for pair in disks:
        (disk := lab.dir / pair[0]).mkdir(), lab.mount(disk, "1G")
        for host in pair:
            (disk / host).mkdir(mode=0o700), sh(
                "mount", "--bind", disk / host, lab.data(host), check=True
            ), lab.mounts.append(lab.data(host))
    rebuild(lab)
    for n in range(4):
        lab.create(f"kv{n}", 9000 + n, "64MiB", on=())
    time.sleep(15)
    seats = {
        (n, pair): sum(host in lab.status(f"kv{n}")["notaries"] for host in pair)
        for n in range(4)
        for pair in disks
    }
    n, pair = max(seats, key=seats.get)
    assert lab.protected(f"kv{n}")
    say(f"kv{n} is protected, with notaries on", lab.status(f"kv{n}")["notaries"], "and one disk has", pair)
    told = Kv(9000 + n)("INCR", "n")
    lab.kill(*lab.hosts)
    for host in pair if trigger else pair[:1]:
        for path in lab.data(host).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    lab.start(*lab.hosts)
    if lab.get(port=9000 + n, seconds=60) != b"%d" % told:
        return (
            "all hosts are back from a power cut that cost one disk of five, and it is"
            f" {describe(lab, f'kv{n}')}; {lab.ccr('recover', f'kv{n}')[1]}"
        )


main(scenario, hosts=10)
