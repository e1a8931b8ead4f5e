"""A heap that fills is seen ahead, is named when it crashes the guest, and costs no session."""

import re

import pytest
from harness.local_cluster import LocalCluster
from harness.processes import run
from harness.scope import wait_for
from operating import Client, create, fetch, metrics_address, signal_host

MIB = 2**20


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 4, "--with-metrics"])


def status(cluster):
    return cluster.control.status()["app"]


def test_heap_use_is_shown_also_after_a_switchover(scope, cluster, binaries):
    client = Client(scope, create(cluster, "app", binaries / "ccr-hoard-guest"))
    assert 0 < status(cluster)["heap_used_bytes"] < MIB
    assert client.ask(f"keep {56 * 1024}") == "1"
    run(cluster.control.command("switchover", "app"))
    now = status(cluster)
    assert 56 * MIB < now["heap_used_bytes"] < 57 * MIB
    table = run(cluster.control.command("status"))
    remarks = r"(?: +.*\n)*"  # a slow switchover leaves some on its wait
    warning = r" +the heap is nearly full, with 56\S* of 64\S* in use"
    assert re.search(rf"HEAP +SURVIVES\n.* 88% +\S+\n{remarks}{warning}", table), table
    page = fetch(metrics_address(cluster, now["primary"]), "/metrics")[1]
    used, capacity = (
        float(re.search(rf"ccr_primary_heap_{name}_bytes{{.*}} (\S+)", page)[1])
        for name in ("used", "capacity")
    )
    assert (used, capacity) == (now["heap_used_bytes"], 64 * MIB)
    assert client.ask("drop") == "0"
    wait_for("a small heap", lambda: status(cluster)["heap_used_bytes"] < MIB)


@pytest.mark.parametrize("drained", [False, True], ids=["in place", "drained"])
def test_a_full_heap_halts_the_workload_until_a_resize_and_closes_nobody(scope, cluster, binaries, drained):
    port = create(cluster, "app", binaries / "ccr-hoard-guest")
    clients = [Client(scope, port) for _ in range(4)]
    addresses = [client.ask("peer") for client in clients]
    assert clients[0].ask(f"keep {60 * 1024}") == "1"
    for client in clients:
        client.tell(f"keep {5 * 1024}")
    wait_for("the halt", lambda: "ccr resize app" in status(cluster)["reason"])
    halted = status(cluster)
    assert (halted["state"], halted["crash"]["count"]) == ("down", 2)
    assert re.search(r"on a full heap: 5\S* more were refused, with 60\S* of 64\S* in use", halted["reason"])
    if drained:
        run(cluster.control.command("drain", halted["primary"]))
        moved = status(cluster)
        assert len({moved["primary"], moved["standby"], moved["witness"]} - {None, halted["primary"]}) == 3
        assert (moved["state"], moved["reason"], moved["crash"]["count"]) == ("down", halted["reason"], 2)

    run(cluster.control.command("resize", "app", "--memory", "128MiB"))
    assert sorted(client.hear() for client in clients) == ["2", "3", "4", "5"]
    assert [client.ask("peer") for client in clients] == addresses
    cluster.control.verify("app")


def test_a_halted_workload_is_resized_though_its_primary_is_gone(scope, cluster, binaries):
    port = create(cluster, "app", binaries / "ccr-hoard-guest")
    clients = [Client(scope, port) for _ in range(2)]
    assert clients[0].ask(f"keep {60 * 1024}") == "1"
    for client in clients:
        client.tell(f"keep {5 * 1024}")
    wait_for("the halt", lambda: "ccr resize app" in status(cluster)["reason"])
    signal_host(cluster, status(cluster)["primary"])
    run(cluster.control.command("resize", "app", "--memory", "128MiB"))
    assert sorted(client.hear() for client in clients) == ["2", "3"]


@pytest.mark.parametrize("greed", [f"keep {2**30}", "run away"])
def test_an_input_that_wants_the_whole_heap_costs_only_its_connection(scope, cluster, binaries, greed):
    port = create(cluster, "app", binaries / "ccr-hoard-guest")
    innocent, greedy = Client(scope, port), Client(scope, port)
    assert innocent.ask("keep 4096") == "1"
    greedy.await_reset(greed)
    assert innocent.ask("keep 1") == "2"
    assert "as one callback outgrew the heap" in status(cluster)["crash"]["reason"]
