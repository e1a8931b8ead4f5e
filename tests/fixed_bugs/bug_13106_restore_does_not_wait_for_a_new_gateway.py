"""S9: a primary that is restored from disk first waits up to 5 s for each gateway.

Power fails for all but gateway1, which has passed on replies, and the hosts' and etcd's disks go back to one
snapshot. gateway1 stalls until 2 s after the restore. Trigger: it had its first client after the snapshot. In
the control it had one before, and the workload halts with no reply."""
import signal
import time
from contextlib import suppress

from lab import Kv, main, now, say, until
from moving_disk_lib import put_back, show, snapshot


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    machines = [name for name in lab.processes if not name.startswith("gateway")]
    if not trigger:
        Kv()("PING")
    time.sleep(1)
    for name in machines:
        lab.signal(name, signal.SIGSTOP)
    snapshot(lab, machines)
    for name in machines:
        lab.signal(name, signal.SIGCONT)
    time.sleep(1)
    assert lab.protected()
    told = Kv()("INCRBY", "n", 100)
    lab.kill(*machines, "gateway2")
    lab.signal("gateway1", signal.SIGSTOP)
    put_back(lab, machines)
    lab.start(*machines, "gateway2")
    assert until(lambda: "restored from witness" in lab.ccr("events", "kv")[1], 30)
    answers, end = [], now() + 2
    while now() < end:
        with suppress(OSError):
            answers.append(Kv(ip="127.0.0.2", timeout=0.5)("INCR", "n"))
        time.sleep(0.1)
    lab.signal("gateway1", signal.SIGCONT)
    time.sleep(3)
    row = show(lab, "3 s after gateway1 woke")
    say(answers)
    if answers:
        return (
            f"gateway1 had passed on the count {told}, and was not waited for: clients were told"
            f" {answers[0]} to {answers[-1]}, and only then was it {row['state']}"
        )


main(scenario, hosts=5)
