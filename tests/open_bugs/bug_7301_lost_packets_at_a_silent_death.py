"""A primary's death costs the clients of an address under a second.

Clients send messages of 100 kB, and the primary's machine dies silently, up to 30 times. Trigger: their
network loses 1% of its packets. This uses the cluster of tests/system, whose hosts each have a namespace.
"""

import os
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from lab import BIN, Kv, main, now, say

sys.path += [str(Path(__file__).resolve().parents[2] / folder) for folder in ("bench", "tests/system")]
from fault_run.cluster import Cluster  # noqa: E402
from harness.control import Workload  # noqa: E402
from harness.network import Segment, ip_of  # noqa: E402
from harness.processes import run  # noqa: E402
from harness.scope import wait_for  # noqa: E402

CLIENTS = 64
DEATHS = 30
ADDRESS = Segment.address(0)
LOSS = "{ type filter hook %s priority 0; numgen random mod 100 < 1 drop; };"


class Client(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.kv, self.waits = Kv(ip=ip_of(ADDRESS)), []
        self.start()

    def run(self):
        message = os.urandom(100_000)
        with suppress(OSError):
            while (sent := now()) and self.kv("ECHO", message) == message:
                self.waits.append((sent, now()))
                time.sleep(0.2)

    def wait_across(self, moment):
        wait_for("a reply", lambda: self.waits and self.waits[-1][0] > moment, 30)
        return next(ended - max(sent, moment) for sent, ended in self.waits if ended > moment + 0.05)


def scenario(lab, trigger):
    with ExitStack() as scope:
        cluster = Cluster(scope, BIN, lab.dir, hosts=4, by_address=True)
        cluster.control.create(Workload("kv", 9000, "64MiB", [BIN / "ccr-kv"]), {"address": ADDRESS})
        run("ip link set segment gso_max_segs 1".split())  # or each loss would take many packets
        clients = [Client() for _ in range(CLIENTS)]
        if trigger:
            run(["nft", f"table bridge loss {{ chain a {LOSS % 'input'} chain b {LOSS % 'output'} }}"])
        for _ in range(DEATHS):
            primary = cluster.control.wait_until_protected()["kv"]["primary"]
            time.sleep(1)
            calm = max(ended - sent for each in clients for sent, ended in each.waits if ended > now() - 1)
            died = now()
            cluster.die_silently(primary)
            longest = max(client.wait_across(died) for client in clients)
            say(f"the longest wait was {calm:.2f} s before the death, and {longest:.2f} s after it")
            if longest > 1 > calm:
                return f"it was `protected`, and a client waited {longest:.1f} s"
            cluster.repair()
    return False


main(scenario, hosts=0)
