"""What an operator and a guest's author can do once the guest has a bug."""

import json
import re
from pathlib import Path

import pytest
from harness.processes import Process, run
from harness.scope import Failure, wait_for
from operating import Client, create, signal_host


def halt(scope, binaries, cluster, before=lambda: None):
    """Returns a client that has counted to 1, and the status of the halted workload."""
    client = Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest"))
    before()
    assert [client.ask("add"), client.ask("timer buggy")] == ["1", "ok"]

    def look():
        row = cluster.control.status()["tally"]
        return row if "timer crashed it twice" in row["reason"] else None

    return client, wait_for("a halt", look)


def crash_events(cluster, count):
    def look():
        events = json.loads(run(cluster.control.command("events", "tally", "--json")))["events"]
        texts = [event["text"] for event in events if event["text"].startswith("crash: ")]
        return texts if len(texts) >= count else None

    return wait_for("the crashes' events", look)


def test_a_halted_workload_is_backed_up_and_restarted_without_its_timer(scope, binaries, tmp_path, cluster):
    client, _ = halt(scope, binaries, cluster)
    command = cluster.control.command
    assert "store_nowhere <- go_wrong <- ccr_on_timer; on its timer" in crash_events(cluster, 2)[0]
    run(command("backup", "tally", tmp_path / "halted.ccr"))
    port = cluster.workload_ports[1]
    run(command("create", "copy", "--port", port, "--from", tmp_path / "halted.ccr", "--cancel-timer"))
    assert Client(scope, port).ask("add") == "2"

    with pytest.raises(Failure, match="timer crashed it again.*--cancel-timer"):
        run(command("recover", "tally"))
    assert "is running" in run(command("recover", "tally", "--cancel-timer"))
    assert client.ask("add") == "2"
    before = cluster.control.wait_until_protected()["tally"]
    cluster.control.verify("tally")

    # The next primary leaves a new timer alone.
    assert client.ask("timer sound") == "ok"
    signal_host(cluster, before["primary"])
    wait_for("the new timer", lambda: int(client.ask("ticks")) > 5)
    assert cluster.control.status()["tally"]["crash"]["count"] == before["crash"]["count"]


def test_the_timer_is_cancelled_though_etcd_has_lost_the_record(scope, binaries, cluster):
    client, _ = halt(scope, binaries, cluster)
    etcdctl = ["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", cluster.control.etcd]
    run([*etcdctl, "del", "/ccr/workloads/tally"])
    assert "its timer is cancelled" in run(cluster.control.command("recover", "tally", "--cancel-timer"))
    assert client.ask("add") == "2"


@pytest.mark.parametrize("role, dies", [("primary", False), ("standby", False), ("witness", True)])
def test_a_halted_workload_is_drained(scope, binaries, tmp_path, cluster, role, dies):
    client, before = halt(scope, binaries, cluster)
    command = cluster.control.command
    if dies:
        signal_host(cluster, before[role])
    run(command("drain", before[role]))
    after = cluster.control.status()["tally"]
    hosts = {after["primary"], after["standby"], after["witness"]}
    assert len(hosts - {None, before[role]}) == 3
    assert (after["state"], after["reason"]) == ("down", before["reason"])
    assert after["crash"]["count"] == before["crash"]["count"]

    run(command("backup", "tally", tmp_path / "halted.ccr"))
    if not dies:
        signal_host(cluster, after["primary"])
        run(command("drain", before[role], "--undo"))

        def is_repaired():
            row = cluster.control.status()["tally"]
            return row["term"] > after["term"] and row["standby"] and row["witness"]

        wait_for("a takeover and a new standby", is_repaired)
    run(command("recover", "tally", "--cancel-timer"))
    assert client.ask("add") == "2"
    assert cluster.control.status()["tally"]["crash"]["count"] == before["crash"]["count"]


def test_a_drained_halted_workload_is_switched_over(scope, binaries, cluster):
    client, halted = halt(scope, binaries, cluster)
    command = cluster.control.command
    run(command("drain", halted["primary"]))
    before = cluster.control.status()["tally"]
    assert "in sync, and stays halted" in run(command("switchover", "tally"), timeout=60)
    after = cluster.control.status()["tally"]
    assert (after["primary"], after["in_sync"], after["state"]) == (before["standby"], True, "down")
    run(command("recover", "tally", "--cancel-timer"))
    assert client.ask("add") == "2"


@pytest.mark.parametrize("at_first", [True, False], ids=["before the halt", "after it"])
def test_a_halted_workload_that_lost_its_witness_is_backed_up(scope, binaries, tmp_path, cluster, at_first):
    command = cluster.control.command
    spares = {"host1", "host2", "host3", "host4"}

    def lose_the_witness():
        row = cluster.control.status()["tally"]
        spares.difference_update(row[role] for role in ("primary", "standby", "witness"))
        run(command("drain", *spares))
        signal_host(cluster, row["witness"])
        return row["witness"]

    def go_on_without_it():
        lost = lose_the_witness()
        wait_for("a record without it", lambda: lost not in cluster.control.status()["tally"]["witnesses"])

    if at_first:
        halt(scope, binaries, cluster, go_on_without_it)
    else:
        halt(scope, binaries, cluster)
        lose_the_witness()
    run(command("drain", *spares, "--undo"))
    run(command("backup", "tally", tmp_path / "halted.ccr"))
    assert cluster.control.status()["tally"]["state"] == "down"
    port = cluster.workload_ports[1]
    run(command("create", "copy", "--port", port, "--from", tmp_path / "halted.ccr", "--cancel-timer"))
    assert Client(scope, port).ask("add") == "2"


def test_a_crash_names_its_functions_and_keeps_its_input(scope, binaries, cluster):
    port = create(cluster, "tally", binaries / "ccr-tally-guest")
    Client(scope, port).await_reset("crash \xe9")
    event = crash_events(cluster, 2)[-1]
    assert re.search("SIGSEGV.*; in store_nowhere <- go_wrong <- .*ccr_on_data; on connection", event)
    assert re.search(r"on connection \d+ from 127\.0\.0\.1:\d+;", event)
    kept = Path(event.split("its input is in ")[1])
    assert kept.read_bytes() == "crash \xe9\r\n".encode() and kept.stat().st_mode & 0o777 == 0o600
    Client(scope, port).await_reset("abort")
    assert re.search("SIGABRT.* abort <- .*ccr_on_data", crash_events(cluster, 4)[-1])
    run(cluster.control.command("delete", "tally", "--yes"))
    wait_for("the removal of its inputs", lambda: not kept.exists())


def test_a_switchover_loses_no_line_of_the_log(scope, binaries, cluster):
    client = Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest"))
    lines = [f"line{number}" for number in range(6)]
    for line in lines:
        cluster.control.wait_until_protected(60)
        assert client.ask(f"say {line}") == "ok"
        wait_for("the line", lambda: line in run(cluster.control.command("logs", "tally")))
        run(cluster.control.command("switchover", "tally"))
    assert run(cluster.control.command("logs", "tally")).split() == lines


def test_the_log_outlives_the_primary(scope, binaries, tmp_path, cluster):
    client = Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest"))
    command = cluster.control.command
    follower = Process(scope, "follow", command("logs", "tally", "--follow"), tmp_path)
    assert client.ask("say first") == "ok"
    follower.wait_for_output("^first$")
    run(command("switchover", "tally"))
    assert client.ask("say second") == "ok"
    follower.wait_for_output("^second$")
    status = cluster.control.status()["tally"]
    wait_for("the relay", lambda: "second" in run(command("logs", "tally", "--host", status["standby"])))
    signal_host(cluster, status["primary"])
    assert client.ask("say third") == "ok"
    follower.wait_for_output("^third$")
    assert run(command("logs", "tally")).split() == ["first", "second", "third"]
    followed = [line for line in follower.output().splitlines() if " " not in line]  # less its warnings
    assert followed == ["first", "second", "third"]
