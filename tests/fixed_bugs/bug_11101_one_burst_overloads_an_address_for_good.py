"""A steady load at an address takes two thirds of the replicas' links, of 50 Mbit/s. For 2 s it triples, and
then it is as before. --control: no burst. --gateway: the same burst through a gateway."""
import sys
import time

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import BIN, main, say, sh
from load_lib import Swarm


RATE = 2000


def scenario(lab, trigger):
    machines(lab, disk="1G")
    if "--gateway" in sys.argv:
        lab.spawn([BIN / "ccr", "gateway", "--name", "gateway1", "--bind", ETCD], "c/gateway1.log")
        time.sleep(1), lab.create(memory="256MiB")
    else:
        create_at_address(lab, memory="256MiB")
    for host in lab.hosts[1:]:
        sh(
            "tc",
            "qdisc",
            "add",
            "dev",
            host,
            "root",
            "tbf",
            "rate",
            "50mbit",
            "burst",
            "64k",
            "latency",
            "20ms",
            check=True,
        )
    swarm = Swarm(lab, ETCD if "--gateway" in sys.argv else SERVICE, 100, RATE, padding=2000, kind="kv-fresh")
    time.sleep(3), swarm.take(), time.sleep(5)
    before = swarm.take()
    say("before:", before, lab.status()["state"])
    assert before["wait"] < 1000, "the load is too much from the start"
    if trigger:
        swarm.rate(3 * RATE), time.sleep(2), swarm.rate(RATE)
    for _ in range(6):
        time.sleep(10)
        after, status = swarm.take(), lab.status()
        say(
            after,
            status["state"],
            f"link {status['wire_bytes_per_second'] / 1e6:.1f} MB/s,",
            status["clients"] and status["clients"]["held_bytes"],
            "bytes parked",
        )
    if after["wait"] > 2000:
        return (
            f"a minute after a burst of 2 s, at a load that had waits of {before['wait']} ms, clients wait"
            f" {after['wait']} ms, and get {after['replies'] // 10} replies a second for {RATE} requests"
        )


main(scenario, hosts=0)
