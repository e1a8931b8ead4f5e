"""After etcd is lost, `apply` must not put an empty workload in the place of one that hosts still hold.

The machines of etcd and the gateways are replaced, and the hosts list themselves again, each in its own
time. The usual `apply` runs, with retries. Trigger: the workload's five hosts are 15 s later than the
other five (here by SIGSTOP). The control runs `apply` once all are listed.
"""

import shutil
import signal
import threading
import time

from lab import Kv, main, say, until

ETCD, GATEWAYS = ("etcd1", "etcd2", "etcd3"), ("gateway1", "gateway2")


def scenario(lab, trigger):
    fleet = lab.dir / "fleet.toml"
    fleet.write_text('[workloads.kv]\nprogram = "ccr-kv"\nmemory = "64MiB"\nport = 9000\n')
    assert (done := lab.ccr("apply", fleet))[0] == 0, done
    kv = Kv()
    told = b"%d" % [kv("INCR", "n") for _ in range(200)][-1]
    row = lab.status()
    late = {row["primary"], row["standby"], *row["witnesses"], *row["notaries"]} if trigger else ()

    lab.kill(*ETCD, *GATEWAYS)
    for name in ETCD:
        shutil.rmtree(lab.data(name))
    for name in late:
        lab.signal(name, signal.SIGSTOP)
    lab.start(*ETCD, *GATEWAYS)
    assert until(lambda: lab.ccr("events")[0] == 0, 30)
    threading.Timer(15, lambda: [lab.signal(name, signal.SIGCONT) for name in late]).start()
    time.sleep(0 if trigger else 5)
    for _ in range(10):
        say("apply:", done := lab.ccr("apply", fleet))
        if done[0] == 0:
            break
        time.sleep(0.1)
    time.sleep(8)
    say("GET n after apply:", early := lab.get(seconds=3))
    say(lab.ccr("status")[1])
    say("recover --all:", recovered := lab.ccr("recover", "--all"))
    say("GET n after recover:", got := lab.get())
    if early not in ("NO ANSWER", told) or got != told:
        return (
            f"the client was told {told}; apply exited with {done[0]}, and it then read {early}; "
            f"after recover --all, which exited with {recovered[0]}, it read {got}"
        )


main(scenario, hosts=10)
