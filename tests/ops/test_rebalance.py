"""`ccr rebalance`."""

import json
from collections import Counter

from harness.processes import Process
from operating import checked_load, create, expect


def planned(cluster, *flags):
    return json.loads(expect(cluster, 0, "rebalance", "--dry-run", "--json", *flags))["moves"]


def copies(cluster, role):
    return Counter(row[role] for row in cluster.control.wait_until_protected(60).values())


def test_a_rack_with_one_standby_host_takes_in_new_machines(scope, cluster, binaries, tmp_path):
    ports = list(cluster.workload_ports)

    def start(name, roles):
        flags = ["--name", name, "--listen", f"127.0.0.1:{ports.pop()}", "--data", tmp_path / name]
        command = cluster.control.command("host", *flags, "--roles", roles, "--rack=a")
        Process(scope, name, command, tmp_path).wait_for_output("is listening")

    start("a1", "primary,witness")
    start("a2", "primary,witness")
    start("as", "standby")
    served = [create(cluster, f"kv{n}", binaries / "ccr-kv", primary=f"a{n % 2 + 1}") for n in range(4)]
    for number in range(4):
        expect(cluster, 0, "set", f"kv{number}", "--unset=primary")
    assert planned(cluster) == []
    start("a3", "primary,witness")
    start("a4", "primary,witness")
    assert "no host is running in the rack b" in expect(cluster, 1, "rebalance", "--rack=b")
    assert sorted(move["to"] for move in planned(cluster) if move["role"] == "primary") == ["a3", "a4"]
    assert copies(cluster, "primary") == {"a1": 2, "a2": 2}

    with checked_load(scope, served):
        expect(cluster, 0, "rebalance", "--rack=a")
    assert copies(cluster, "primary") == copies(cluster, "witness") == {"a1": 1, "a2": 1, "a3": 1, "a4": 1}
    assert copies(cluster, "standby") == {"as": 4}
    assert planned(cluster) == []
    for number in range(4):
        cluster.control.verify(f"kv{number}")
