"""In a `protected` workload, a replica's death pauses clients for 0.5 s at worst.

Trigger: the primary's host has been cut from etcd for 12 s. If status still says `protected`, the
standby's host is killed. Any other state is right. The control cuts nothing.
"""

import time

from disk_lib import cut, describe, in_group, port_of
from lab import Counter, main, say


def scenario(lab, trigger):
    lab.kill("host1")
    lab.start("host1", before=in_group(4201))
    time.sleep(2)
    lab.create(memory="128MiB")
    counter = Counter()
    time.sleep(2)
    if trigger:
        cut(
            "meta skgid 4201 tcp dport { %s } drop"
            % ",".join(port_of(lab, f"etcd{n}", "--listen-client-urls") for n in (1, 2, 3))
        )
    time.sleep(12)
    status, check = lab.status(), lab.ccr("status", "--check")[0]
    say(status["state"], status["reason"], "| --check exits with", check)
    if status["state"] != "protected":
        return None
    counter.worst()
    lab.kill(status["standby"])
    for _ in range(10):
        say(describe(lab))
        time.sleep(1)
    wait = counter.worst()
    say(f"a wait of {wait:.2f} s\n" + lab.ccr("events", "kv", "--limit", 8)[1])
    if wait >= 1 or counter.error:
        return (
            f"`protected` 12 s after the primary lost etcd; the standby's death then cost {wait:.1f} "
            f"s; error: {counter.error}"
        )


main(scenario, hosts=5)
