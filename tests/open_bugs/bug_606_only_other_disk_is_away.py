"""Each reply is on two disks, also while a witness is replaced. With fewer than two, there is no reply.

host3 has a disk of its own. Trigger: host1 and host2 share one. host3 is away while a client counts, and a
power cut then costs host1's disk. The control shares no disk.
"""
import shutil
import time

from lab import main, say
from release_lib import best_count, incr, show


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    disks = {host: lab.dir / f"disk-{'host1' if trigger and host == 'host2' else host}" for host in lab.hosts}
    for host, disk in disks.items():
        if not disk.exists():
            disk.mkdir()
            lab.mount(disk, "8G")
        shutil.move(lab.data(host), disk / host)
        argv = lab.processes[host]["argv"]
        argv[argv.index("--data") + 1] = disk / host
    lab.start(*lab.hosts)
    time.sleep(5)
    lab.create(memory="64MiB")
    assert lab.protected()
    told = incr(100)
    show(lab, "before")
    lab.kill("host3")
    told = incr(100, timeout=15) or told
    say("told", told)
    show(lab, "without host3")
    lab.kill(*lab.hosts)
    for folder in disks["host1"].iterdir():
        shutil.rmtree(folder)
    lab.start(*lab.hosts)
    if (got := best_count(lab)) != b"%d" % told:
        return f"a client was told {told}, and after the loss of one disk even force gives {got}"


main(scenario)
