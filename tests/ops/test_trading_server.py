"""examples/desk.cpp in a cluster: its journal, its feed, its limit and its log."""

import re
import socket
import threading
import time

import pytest
from harness.local_cluster import GATEWAYS
from harness.processes import Process, run
from harness.scope import wait_for
from operating import Client, cut_power, expect, fail_over


class Desk:
    def __init__(self, scope, cluster, binaries, folder, *flags):
        self.scope, self.cluster, self.folder, self.program = scope, cluster, folder, binaries / "desk"
        self.port, self.local, self.confirmed = cluster.workload_ports[0], folder / "journal", b""
        (folder / "limit").write_text("100")
        flags = ["--memory=64MiB", f"--port={self.port}:7000", f"--file={folder}/limit:/etc/desk/", *flags]
        expect(cluster, 0, "create", "app", *flags, "--", self.program)
        self.connect()

    def connect(self):
        self.client = Client(self.scope, self.port)

    def trade(self, count):
        for _ in range(count // 500):
            self.client.tell("\n".join(["BUY 10 7"] * 500))
            for _ in range(500):
                word, entry = self.client.hear().split(" ", 1)
                assert word == "OK"
                self.confirmed += entry.encode() + b"\n"

    def follow(self, name="follower"):
        command = self.cluster.control.command("cp", "--follow", "--trim", "app:journal", self.local)
        return Process(self.scope, name, command, self.folder)

    def await_journal(self):
        wait_for("the journal", lambda: self.local.exists() and self.local.read_bytes() == self.confirmed, 60)

    def await_trim(self):
        self.await_journal()
        wait_for("the trim", lambda: self.cluster.control.status()["app"]["files_used_bytes"] < 40_000, 60)

    def refusal(self, local, *flags, workload="app"):
        return expect(self.cluster, 1, "cp", "--follow", *flags, f"{workload}:journal", local)


def test_a_trimmed_journal_has_exactly_the_confirmed_orders(scope, cluster, binaries, tmp_path):
    desk = Desk(scope, cluster, binaries, tmp_path)
    desk.trade(2000)
    expect(cluster, 0, "backup", "app", tmp_path / "early")
    follower = desk.follow()
    trader = threading.Thread(target=desk.trade, args=[20_000])
    trader.start()
    fail_over(scope, cluster, tmp_path)
    follower.kill()
    trader.join()
    follower = desk.follow("second")
    cut_power(scope, cluster, tmp_path)
    desk.connect()
    desk.trade(2000)
    expect(cluster, 0, "upgrade", "app", "--restart", "--", desk.program)
    desk.connect()
    desk.trade(2000)
    desk.await_trim()
    assert [int(line.split()[0]) for line in desk.confirmed.splitlines()] == list(range(1, 26_001))
    assert "is trimmed" in expect(cluster, 1, "cp", "app:journal", "-")

    (other := tmp_path / "other").write_bytes(desk.confirmed)
    assert "is writing" in desk.refusal(desk.local, "--trim")
    assert "is locked" in expect(cluster, 1, "cp", "app:/etc/desk/limit", desk.local)
    assert "another `ccr cp --trim`" in desk.refusal(other, "--trim")
    assert "give the copy that has those" in desk.refusal(tmp_path / "missing")
    assert not (tmp_path / "missing").exists()
    expect(cluster, 0, "backup", "app", tmp_path / "late")
    for number, name in enumerate(["early", "late"], 1):
        expect(cluster, 0, "create", name, f"--port={desk.port + number}:7000", "--from", tmp_path / name)
    assert "went back" in desk.refusal(other, "--trim", workload="early")
    assert "are trimmed" in desk.refusal(tmp_path / "missing", workload="late")

    desk.local.rename(tmp_path / "moved")
    follower.wait_for_output("was moved or removed")
    whole = desk.confirmed
    desk.trade(2000)
    for wrong, words in (whole[:5000], "are trimmed"), (b"9" + whole[1:], "not the file's first"):
        desk.local.write_bytes(wrong)
        assert words in desk.refusal(desk.local, "--trim")
        assert desk.local.read_bytes() == wrong
    desk.local.write_bytes(whole)
    desk.follow("third")
    desk.await_trim()
    cluster.control.verify("app")


def test_a_restart_fails_if_it_reads_what_was_trimmed(scope, cluster, binaries, tmp_path):
    desk = Desk(scope, cluster, binaries, tmp_path)
    desk.trade(2000)
    desk.follow()
    desk.await_trim()
    restart = ["upgrade", "app", "--restart", "--force", "--", binaries / "ccr-posix-server", "replay"]
    assert "`ccr cp --trim` has freed" in expect(cluster, 1, *restart)
    desk.trade(500)
    desk.await_journal()


def test_a_new_limit_needs_no_restart(scope, cluster, binaries, tmp_path):
    desk = Desk(scope, cluster, binaries, tmp_path)
    desk.trade(500)
    for limit in 20, 30, 5:
        (tmp_path / "limit").write_text(f"{limit}{' ' * 200_000}")
        expect(cluster, 0, "cp", tmp_path / "limit", "app:/etc/desk/")
        if limit == 30:
            since = int(time.time()) + 1
            wait_for("the next second", lambda: time.time() > since + 0.05)
        expect(cluster, 0, "signal", "app", "HUP")
        wait_for("its word", lambda: expect(cluster, 0, "logs", "app", "-n1") == f"the limit is {limit}\n")
    assert desk.client.ask("BUY 10 7") == "NO over the limit"  # so the last line cannot be undone
    expect(cluster, 0, "switchover", "app")
    assert desk.client.ask("BUY 10 7") == "NO over the limit"
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(since))
    assert expect(cluster, 0, "logs", "app", "--since", moment) == "the limit is 30\nthe limit is 5\n"
    assert expect(cluster, 0, "logs", "app", "--since=1h", "--tail=9").count("\n") == 3
    assert "neither an age" in expect(cluster, 2, "logs", "app", "--since=noon")

    assert "needs --force" in expect(cluster, 1, "cp", tmp_path / "limit", "app:journal")
    assert "No such file" in expect(cluster, 1, "cp", tmp_path / "limit", "app:/no/limit")
    (tmp_path / "large").write_bytes(bytes(20 << 20))
    assert "ccr resize" in expect(cluster, 1, "cp", tmp_path / "large", "app:large")
    cut_power(scope, cluster, tmp_path)
    expect(cluster, 0, "upgrade", "app", "--restart", "--force", "--", desk.program)
    assert Client(scope, desk.port).ask("BUY 10 7") == "NO over the limit"
    assert run(cluster.control.command("cp", "app:journal", "-")).encode() == desk.confirmed


def test_check_fails_when_files_are_nearly_full(cluster, binaries, tmp_path):
    (tmp_path / "large").write_bytes(b"x" * (27 << 20))
    flags = ["--memory=64MiB", f"--port={cluster.workload_ports[0]}:7000", f"--file={tmp_path}/large"]
    expect(cluster, 0, "create", "app", *flags, "--", binaries / "desk")
    assert "its files take" in expect(cluster, 1, "status", "--check")


def test_apply_restarts_a_fleet_and_stops_at_a_failure(scope, cluster, binaries, tmp_path):
    ports, fleet = cluster.workload_ports, tmp_path / "fleet.toml"
    (tmp_path / "limit").write_text("100")

    def apply(code, variables, *flags):
        text = f'[defaults]\nprogram = "{binaries}/desk"\nmemory = "64MiB"\nfile = "limit:/etc/desk/limit"\n'
        tables = (f'[workloads.{name}]\nport = "{port}:7000"\n' for name, port in zip("ab", ports))
        fleet.write_text(f"{text}env = {{ {variables} }}\n" + "".join(tables))
        return expect(cluster, code, "apply", fleet, *flags)

    def zones():
        return [Client(scope, port).ask("BUY 1 1").split()[2][-5:] for port in ports[:2]]

    apply(0, 'TZ = "Asia/Tokyo"')
    assert zones() == ["+0900"] * 2
    assert "2 unchanged" in apply(0, 'TZ = "Asia/Tokyo"', "--upgrade", "--restart")
    assert "a differs from the file in: file or env" in apply(1, "")
    assert "needs --restart" in apply(1, "", "--upgrade")
    said = apply(1, 'FEED = "nowhere"', "--upgrade", "--restart")
    assert "a was not upgraded" in said and "b was not" not in said
    assert zones() == ["+0900"] * 2
    apply(0, "", "--upgrade", "--restart")
    assert zones() == ["+0000"] * 2
    program = cluster.control.status()["b"]["program"]
    assert program["name"] == "desk" and re.fullmatch("[0-9a-f]{64}", program["hash"])


def test_ports_change_and_clients_stay(scope, cluster, binaries, tmp_path):
    desk = Desk(scope, cluster, binaries, tmp_path)
    first, second, third, busy = cluster.workload_ports[:4]
    expect(cluster, 0, "set", "app", f"--port={first}:7000", f"--port={second}:7001")
    desk.trade(500)
    assert (admin := Client(scope, second)).ask("") == "500"
    scope.enter_context(socket.create_server((GATEWAYS[1], busy)))
    assert "keeps its ports" in expect(cluster, 1, "set", "app", f"--port={first}:7000", f"--port={busy}")
    assert Client(scope, second).ask("") == "500"

    successor = Process(scope, "successor", [*cluster.process("gateway1")["argv"], "--take-over"], tmp_path)
    successor.wait_for_output("serves on")
    expect(cluster, 0, "set", "app", f"--port={second}:7000", f"--port={third}:7001")
    with pytest.raises(ConnectionRefusedError):
        Client(scope, first)
    fail_over(scope, cluster, tmp_path)
    desk.trade(500)
    assert [admin.ask(""), Client(scope, third).ask("")] == ["1000", "1000"]
    cut_power(scope, cluster, tmp_path)
    assert Client(scope, second).ask("BUY 1 1").startswith("OK 1001 ")
    expect(cluster, 0, "upgrade", "app", "--restart", "--", desk.program)
    assert Client(scope, third).ask("") == "1001"

    expect(cluster, 0, "create", "other", "--memory=64MiB", f"--port={first}:7000", "--", desk.program)
    assert "belongs to the workload app" in expect(cluster, 1, "set", "other", f"--port={third}")
