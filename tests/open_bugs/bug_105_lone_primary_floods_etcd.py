"""A workload that waits for a host says so, and does not fill etcd while it waits.

Trigger: ten workloads on three hosts, and the hosts of their standbys and witnesses are down together. In
the control only one is down. Events are kept for a week, so the script measures for 30 s how fast ccr's
keys grow, and holds a week of that against etcd's default quota.
"""

import json
import os
import time

from lab import main, say, sh


def stored(lab):
    """The number of keys under /ccr/, and their bytes."""
    done = sh(
        "etcdctl",
        "--endpoints",
        lab.env["CCR_ETCD"],
        "get",
        "--prefix",
        "/ccr/",
        "-w",
        "json",
        env={**os.environ, "ETCDCTL_API": "3"},
    )
    pairs = json.loads(done.stdout)["kvs"]
    return len(pairs), sum(len(pair["key"]) + len(pair.get("value", "")) for pair in pairs) * 3 // 4


def scenario(lab, trigger):
    for number in range(10):
        lab.create(f"kv{number}", 9000 + number, "64MiB")
    lab.kill(*(("host2", "host3") if trigger else ("host2",)))
    time.sleep(15)
    keys, size = stored(lab)
    time.sleep(30)
    later_keys, later_size = stored(lab)
    week = (later_size - size) / 30 * 7 * 86400
    summary = (
        f"{(later_keys - keys) / 30:.1f} new keys a second, which makes {week / 2**30:.1f} GiB in a week"
        " before etcd's own overhead"
    )
    say(summary)
    return week > 2**30 and f"nothing changes, yet etcd gets {summary}"


main(scenario)
