"""S9: a primary that is restored from disk halts if a gateway remembers a later reply.

Power fails for all but gateway1, and the hosts' and etcd's disks go back to one snapshot. Trigger: the
workload had a switchover between that snapshot and the power cut. The control has none, and halts."""
import signal
import threading
import time
from contextlib import suppress

from lab import Kv, main, now, say
from moving_disk_lib import put_back, show, snapshot


def count(gateway, answers):
    end = now() + 20
    while now() < end:
        with suppress(OSError):
            kv = Kv(ip=gateway, timeout=2)
            while now() < end:
                answers.append(kv("INCR", "n"))
                time.sleep(0.01)
        time.sleep(0.01)


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    machines = [name for name in lab.processes if not name.startswith("gateway")]
    kv = Kv()
    kv("INCRBY", "n", 10)
    time.sleep(1)
    for name in machines:
        lab.signal(name, signal.SIGSTOP)
    snapshot(lab, machines)
    for name in machines:
        lab.signal(name, signal.SIGCONT)
    time.sleep(1)
    assert lab.protected()
    if trigger:
        assert lab.ccr("switchover", "kv")[0] == 0
    told = kv("INCRBY", "n", 9990)
    say("term", lab.status().get("term"))
    lab.kill(*machines, "gateway2")
    put_back(lab, machines)
    lab.start(*machines, "gateway2")
    answers = {gateway: [] for gateway in ("127.0.0.1", "127.0.0.2")}
    clients = [threading.Thread(target=count, args=one) for one in answers.items()]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    row = show(lab, "20 s after the rollback")
    say(lab.ccr("events", "kv", "-n", 25)[1], lab.log("gateway1"), lab.log("gateway2"))
    counts = sorted(sum(answers.values(), []))
    if counts and counts[0] <= told:
        return (
            f"gateway1 had passed on the count {told}, yet clients were then told {counts[0]} to"
            f" {counts[-1]}, and it is {row['state']}"
        )


main(scenario, hosts=5)
