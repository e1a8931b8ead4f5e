"""Upgrades and resizes that keep the heap where it is, and what `status` says meanwhile."""

import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness.control import Workload
from harness.load import UNTIL_STOPPED, Load
from harness.local_cluster import GATEWAYS, LocalCluster
from harness.processes import Process
from harness.scope import wait_for
from operating import Client, signal_host
from test_upgrade import NEW, PLACES, begin, ccr, count_until, start

FIRST, SECOND = "ccr-rooted-guest-1", "ccr-rooted-guest-70000"
STAYS = "stays in place"


def start_rooted(scope, cluster, name="w", number=0, label="old", memory="32MiB"):
    port = cluster.workload_ports[number]
    cluster.control.create(Workload(name, port, memory, [FIRST, label]), PLACES)
    return Client(scope, port)


def test_the_heap_stays_through_upgrades_a_resize_and_a_failover(scope, cluster):
    client = start_rooted(scope, cluster)
    assert client.ask("churn") == "old 1"
    assert STAYS in ccr(cluster, "upgrade", "w", "--check", "--", SECOND, "greet")
    steps = [
        ("a", ["upgrade", "w", "--memory", "48MiB", "--", SECOND, "a"]),
        ("greet", ["upgrade", "w", "--", FIRST, "greet"]),
        ("greet", ["resize", "w", "--memory", "1GiB"]),
    ]
    for count, (label, words) in enumerate(steps, 2):
        lines = client.ask("lines").split()[1]
        assert STAYS in ccr(cluster, *words)
        if words[-1] == "greet":
            assert client.hear() == "greet 0"
        assert [client.ask("lines"), client.ask("churn")] == [f"{label} {lines}", f"{label} {count}"]
        assert cluster.control.wait_until_protected()["w"]["standby"] == PLACES["standby"]
    cluster.control.verify("w")
    signal_host(cluster, PLACES["primary"])
    assert [client.ask("churn"), client.ask("damage")] == ["greet 5", "greet 0"]


def test_a_full_heap_stays_through_upgrades(scope, cluster):
    """Its last 4 MiB are kept for them, and each uses half of that for a moment."""
    client = start_rooted(scope, cluster, memory="256MiB")
    assert client.ask("churn") == "old 1"
    assert int(client.ask("fill").split()[1]) > 240
    for _ in range(3):
        assert STAYS in ccr(cluster, "upgrade", "w", "--", FIRST, "scratch")
        assert [client.ask("fill"), client.ask("damage")] == ["scratch 0", "scratch 0"]
    assert STAYS in ccr(cluster, "resize", "w", "--memory", "264MiB")
    assert int(client.ask("fill").split()[1]) >= 6
    cluster.control.verify("w")


@pytest.mark.parametrize(
    "label,reason", [("decline", "another layout"), ("write", "SIGSEGV"), ("free", "not from malloc")]
)
def test_a_program_that_declines_or_touches_the_old_heap_has_it_converted(scope, cluster, label, reason):
    client = start_rooted(scope, cluster)
    assert client.ask("churn") == "old 1"
    assert reason in ccr(cluster, "upgrade", "w", "--", SECOND, label)
    assert reason not in ccr(cluster, "events"), "the read-only secret would show the guest's log"
    assert [client.ask("add"), client.ask("lines")] == [f"{label} 2", f"{label} 0"]


def test_a_program_that_hangs_in_a_rehearsal_pauses_nobody(scope, cluster):
    client = start_rooted(scope, cluster)
    rehearsal = begin(cluster, "upgrade", "w", "--check", "--timeout", "10min", "--", SECOND, "hang")
    scope.enter_context(rehearsal)
    scope.callback(rehearsal.send_signal, signal.SIGINT)
    wait_for("the new program", lambda: "whether the heap can stay" in ccr(cluster, "status"))
    assert [client.ask("add") for _ in range(3)] == ["old 1", "old 2", "old 3"]
    assert rehearsal.poll() is None


def test_a_rehearsal_does_not_wait_for_an_old_program_that_hangs(scope, cluster):
    client = start_rooted(scope, cluster, label="stuck")
    rehearsal = begin(cluster, "upgrade", "w", "--check", "--timeout", "10min", "--", SECOND, "new")
    scope.enter_context(rehearsal)
    scope.callback(rehearsal.kill)
    assert "pauses clients no longer" in rehearsal.communicate(timeout=60)[0]
    assert client.ask("add") == "stuck 1"


def test_a_matcher_trades_through_every_kind_of_upgrade(scope, binaries, cluster, tmp_path):
    port = cluster.workload_ports[0]
    cluster.control.create(Workload("w", port, "256MiB", ["ccr-matcher", "--open", "--prefill", "48MiB"]))
    client = [binaries / "ccr-load", "--rate", 1000, "--seconds", UNTIL_STOPPED, "--timeout", 60]
    load = Load(scope, [*client, "--warm-up", 0], GATEWAYS[:1], [port], tmp_path)
    assert STAYS in ccr(cluster, "upgrade", "w", "--", "ccr-matcher-next", "--open")
    assert STAYS in ccr(cluster, "resize", "w", "--memory", "320MiB")
    wider = ["ccr-matcher", "--open", "--symbols", 2000]
    assert "a flag has changed" in ccr(cluster, "upgrade", "w", "--", *wider)
    load.stop()
    assert not load.results()["errors"]
    cluster.control.verify("w")


def test_status_names_the_upgrade_and_blames_nobody(scope, cluster):
    client = start(scope, cluster)
    upgrade = scope.enter_context(begin(cluster, "upgrade", "w", "--", NEW, "new", 600_000))
    scope.callback(upgrade.send_signal, signal.SIGINT)
    wait_for("the pause", lambda: "is making the new state" in cluster.control.status()["w"]["reason"])
    client.tell("add")
    wait_for("a long wait", lambda: "waits over a second" in ccr(cluster, "events", "w"))
    assert cluster.control.status()["w"]["state"] == "holding"
    assert "waits over a second for the upgrade: `ccr upgrade` is" in ccr(cluster, "events", "w")
    upgrade.send_signal(signal.SIGINT)
    assert client.hear() == "old 1"


def test_hosts_with_room_for_one_guest_can_upgrade_and_resize(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3])
    for name, port in zip(("tight1", "tight2"), reversed(cluster.workload_ports)):
        flags = ["--name", name, "--listen", f"127.0.0.1:{port}", "--data", tmp_path / name]
        Process(scope, name, cluster.control.command("host", *flags, "--memory", "24MiB"), tmp_path)
    cluster.control.wait_for_nodes(7, 2)  # with two notaries
    client = start(scope, cluster, primary="tight1", standby="tight2")
    assert client.ask("add") == "old 1"
    ccr(cluster, "upgrade", "w", "--", NEW, "new")
    ccr(cluster, "resize", "w", "--memory", "24MiB")
    assert client.ask("add") == "new 2"
    row = cluster.control.wait_until_protected()["w"]
    assert (row["primary"], row["standby"]) == ("tight1", "tight2")


@pytest.mark.parametrize("victims", [["host1"], ["host2"], ["host3"], ["host1", "host2"]])
def test_hosts_may_die_at_any_point(scope, cluster, victims):
    """The upgrades begin one after another, so the fault finds each at another step."""
    names, done = [f"w{index}" for index in range(6)], Event()
    with ThreadPoolExecutor(len(names)) as pool:
        clients = list(pool.map(lambda n: start_rooted(scope, cluster, names[n], n), range(len(names))))
        labels = [pool.submit(count_until, client, done) for client in clients]
        try:
            upgrades = [begin(cluster, "upgrade", name, "--", SECOND, "new") for name in names]
            terms = lambda: [row["term"] for row in cluster.control.status().values()]  # noqa: E731
            wait_for("an upgrade", lambda: max(terms()) > 1, interval=0.001)
            for host in victims:
                signal_host(cluster, host)
            for host in victims:
                wait_for("its end", lambda: cluster.control.status()["w0"]["primary"] != host, 60)
                Process(scope, host, cluster.process(host)["argv"], cluster.control.secret_file.parent)
            outputs = [upgrade.communicate(timeout=120)[0] for upgrade in upgrades]
            cluster.control.wait_until_protected(120)
        finally:
            done.set()
        told = ["new" if upgrade.returncode == 0 else "old" for upgrade in upgrades]
        assert [label.result() for label in labels] == told, outputs
    for name in names:
        cluster.control.verify(name)
