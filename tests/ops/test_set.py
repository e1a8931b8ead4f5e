"""`ccr set`, and the same changes by `ccr apply`."""

import json
import time

import pytest
from harness.processes import Process
from harness.scope import wait_for
from operating import Client, checked_load, create, expect, signal_host
from test_outbound import Bank

NAMED = {"primary": "host1", "standby": "host2", "witness": "host3"}


def hosts_of(cluster, name="kv"):
    row = cluster.control.wait_until_protected(60)[name]
    return [row[role] for role in NAMED]


def settings_of(cluster, name="kv"):
    return cluster.control.status()[name]["settings"]


def seconds_for_five_replies(client):
    began = time.monotonic()
    assert [client.ask("PING") for _ in range(5)] == ["+PONG"] * 5
    return time.monotonic() - began


def test_settings_take_effect_and_outlast_every_change_of_primary(scope, cluster, binaries, tmp_path):
    port = create(cluster, "kv", binaries / "ccr-kv", **NAMED)
    client = Client(scope, port)
    with checked_load(scope, [port]):
        assert "epoch adaptive -> fixed:50ms" in expect(cluster, 0, "set", "kv", "--epoch=fixed:50ms")
        assert seconds_for_five_replies(client) > 0.15
        expect(cluster, 0, "backup", "kv", tmp_path / "kv.ccr")
        signal_host(cluster, "host1")
        cluster.control.wait_until_protected(60)
        assert seconds_for_five_replies(client) > 0.15
        expect(cluster, 0, "set", "kv", "--memory=96MiB")
        assert seconds_for_five_replies(client) > 0.15
        expect(cluster, 0, "set", "kv", "--epoch=adaptive")
        wait_for("short epochs", lambda: seconds_for_five_replies(client) < 0.15)
    cluster.control.verify("kv")
    assert settings_of(cluster)["memory"] == "96MiB"
    expect(cluster, 0, "create", "copy", "--port", port + 1, "--from", tmp_path / "kv.ccr")
    assert settings_of(cluster, "copy")["epoch"] == "fixed:50ms"


def test_new_limits_apply_to_open_connections(scope, cluster, binaries):
    spinner = Client(scope, create(cluster, "chain", binaries / "ccr-chain-guest"))
    spinner.ask("1 0 step 0")
    expect(cluster, 0, "set", "chain", "--hang-limit=300ms")
    spinner.tell("2 0 spin 9000000")
    crash = wait_for("a crash", lambda: cluster.control.status()["chain"]["crash"])
    assert "hung for more than 0.3 s" in crash["reason"]

    deaf = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    assert deaf.ask("SET k " + "v" * 60_000) == "+OK"
    expect(cluster, 0, "set", "kv", "--client-buffer=1MiB")
    deaf.tell("MGET" + " k" * 400)
    with pytest.raises(ConnectionError):
        wait_for("a reset", lambda: deaf.connection.sendall(b"\r\n"))


def test_a_program_may_dial_a_new_destination(scope, cluster, binaries):
    port, bank = cluster.workload_ports[0], Bank(scope)
    flags = ["--memory=128MiB", f"--port={port}:7000"]
    expect(cluster, 0, "create", "app", *flags, "--", binaries / "ccr-posix-server")
    client = Client(scope, port)
    expect(cluster, 0, "set", "app", f"--connect=127.0.0.1:{bank.port}")
    client.tell(f"proxy\nlocalhost\n{bank.port}")
    bank.accept()
    bank.trade(client)


def test_a_running_program_keeps_libcs_cpu_features(cluster, binaries):
    flags = ["--memory=128MiB", f"--port={cluster.workload_ports[0]}:7000"]
    program = ["--", binaries / "ccr-posix-server"]
    assert "code for avx2:" in expect(cluster, 1, "create", "app", "--without-cpu=avx2", *flags, *program)
    expect(cluster, 0, "create", "app", "--without-cpu=sha", *flags, *program)
    assert "code for avx2:" in expect(cluster, 1, "set", "app", "--without-cpu=aes,avx2")


def test_copies_move_to_the_hosts_that_are_named(scope, cluster, binaries, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "alice")
    with checked_load(scope, [create(cluster, "kv", binaries / "ccr-kv", **NAMED)]):
        expect(cluster, 0, "set", "kv", "--primary=host3", "--standby=host1", "--witness=host2")
    assert hosts_of(cluster) == [settings_of(cluster)[role] for role in NAMED] == ["host3", "host1", "host2"]
    cluster.control.verify("kv")
    expect(cluster, 0, "set", "kv", "--unset=primary,witness")
    assert [settings_of(cluster)[role] for role in NAMED] == ["", "host1", ""]
    events = json.loads(expect(cluster, 0, "events", "kv", "--json"))["events"]
    authors = [event["by"] for event in events if event["text"].startswith(("set: ", "created"))]
    assert [author.split("@")[0] for author in authors] == ["alice"] * 3


def test_a_refusal_or_a_dry_run_changes_nothing(cluster, binaries, tmp_path):
    create(cluster, "kv", binaries / "ccr-kv", **NAMED)
    before = settings_of(cluster)
    for code, flag, words in [
        (0, "--dry-run", "hang-limit 10s -> 5s"),
        (1, "--standby=nowhere", "nowhere: no such host"),
        (1, "--standby=notary1", "notary1: no standby role"),
        (1, "--standby=host3", "host3 is named for two roles"),
        (1, "--memory=64KiB", "--memory must be from"),
        (2, "--epoch=soon", "neither adaptive nor"),
        (2, "--port=0", "is not a number"),
        (2, "--unset=memory", "--unset"),
    ]:
        assert words in expect(cluster, code, "set", "kv", "--hang-limit=5s", flag)
    (tmp_path / "ccr.toml").write_text('memory = "1GiB"')
    assert "say what to change" in expect(cluster, 2, "set", "kv", "--config", tmp_path / "ccr.toml")
    assert "no workload named other" in expect(cluster, 1, "set", "other", "--hang-limit=5s")
    assert settings_of(cluster) == before


def test_apply_shows_changes_and_finishes_them_after_a_kill(scope, cluster, tmp_path):
    fleet, port = tmp_path / "fleet.toml", cluster.workload_ports[0]
    text = f'[workloads.kv]\nprogram = "ccr-kv"\nmemory = "64MiB"\nport = {port}\n'
    fleet.write_text(text + 'primary = "host1"\nstandby = "host2"\nwitness = "host3"')
    expect(cluster, 0, "apply", fleet)
    fleet.write_text(text + 'primary = "host4"\nstandby = "host3"\nwitness = "host2"\nhang-limit = "20s"')
    shown = expect(cluster, 0, "apply", fleet, "--dry-run")
    assert "set kv: hang-limit 10s -> 20s, primary host1 -> host4" in shown
    assert settings_of(cluster)["hang-limit"] == "10s"
    with checked_load(scope, [port]):
        first = Process(scope, "apply", cluster.control.command("apply", fleet), tmp_path)
        wait_for("its first step", lambda: settings_of(cluster)["hang-limit"] == "20s")
        first.kill()
        cluster.control.wait_until_protected(60)
        expect(cluster, 0, "apply", fleet)
    assert hosts_of(cluster) == ["host4", "host3", "host2"]
    assert "1 unchanged" in expect(cluster, 0, "apply", fleet)
