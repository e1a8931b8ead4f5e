"""Paths that only a failover uses, and that carry small packets well."""

import signal
import time

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import program, run
from harness.scope import wait_for

PATIENCE_SECONDS = 20


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=3)
    store = Workload("store", 9000, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    return cluster


def wait_for_reason(cluster, *reasons):
    def look():
        row = cluster.status()["store"]
        return row["state"] == "unprotected" and row["reason"].startswith(reasons)

    wait_for(reasons[0], look, PATIENCE_SECONDS)


@pytest.mark.parametrize(
    ("source", "target", "path"),
    [
        (STANDBY, WITNESS, f"standby {STANDBY} and witness {WITNESS}"),
        (STANDBY, "gateway1", f"gateway gateway1 and standby {STANDBY}"),
    ],
)
def test_a_path_that_loses_large_packets_ends_protection(cluster, source, target, path):
    rule = f"ip saddr {cluster.address(source)} ip daddr {cluster.address(target)} ip length > 1500 drop"
    run(["nft", f"table ip hole {{ chain forward {{ type filter hook forward priority 0; {rule}; }}; }}"])
    reason = f"the path between {path} loses large packets"
    wait_for_reason(cluster, reason)
    for _ in range(20):  # the probe's links time out meanwhile
        time.sleep(0.1)
        assert cluster.status()["store"]["state"] != "protected"
    run(["nft", "delete table ip hole"])
    cluster.control.wait_until_protected(PATIENCE_SECONDS)


@pytest.mark.parametrize(
    ("host", "path"),
    [
        (STANDBY, f"standby {STANDBY} to witness {WITNESS}"),
        (WITNESS, f"witness {WITNESS} to standby {STANDBY}"),
    ],
)
def test_a_replica_that_sends_at_2_mbit_ends_protection(cluster, host, path):
    node = cluster.network.nodes[host]
    node.run("tc qdisc replace dev cable root tbf rate 2mbit burst 32kb latency 50ms")
    wait_for_reason(cluster, f"the path from {path} is too thin")
    node.run("tc qdisc delete dev cable root")
    cluster.control.wait_until_protected(PATIENCE_SECONDS)


def test_a_process_that_seldom_runs_is_no_thin_path(cluster):
    gateway = cluster.processes["gateway0"]
    for _ in range(25):
        gateway.signal(signal.SIGSTOP)
        time.sleep(0.2)
        gateway.signal(signal.SIGCONT)
        time.sleep(0.0002)
    assert not [name for name, process in cluster.processes.items() if "the path " in process.output()]
