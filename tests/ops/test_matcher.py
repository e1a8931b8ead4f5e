"""The matcher as FIX engines speak to it, through an upgrade, a restore and the death of a host."""

import json
import re
import socket
import time

import pytest
from harness.control import Workload
from harness.local_cluster import GATEWAYS
from harness.processes import run
from harness.scope import Failure
from operating import etcdctl, expect, signal_host

BARE_MATCHER = ["ccr-matcher", "--allow-user-tags"]
MATCHER = [*BARE_MATCHER, "--open"]


class Engine:
    """One connection. It sends twelve digits of a second, a SenderSubID and a tag of its own."""

    def __init__(self, scope, port, sequence=1, firm="FIRM", gateway=GATEWAYS[0]):
        self._socket = scope.enter_context(socket.create_connection((gateway, port), timeout=60))
        self._firm = firm
        self._input = b""
        self.sequence = sequence
        self.close = self._socket.close

    def ask(self, kind, fields):
        now = time.strftime("%Y%m%d-%H:%M:%S.123456789012", time.gmtime())
        header = f"35={kind}|49={self._firm}|56=TIDEWATER|34={self.sequence}|52={now}|50=DESK|"
        body = f"{header}{fields.replace('NOW', now)}|5001=own|"
        message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\1").encode()
        self._socket.sendall(message + b"10=%03d\1" % (sum(message) % 256))
        self.sequence += 1
        return self.read()

    def read(self):
        while (reply := self._read())["35"] == "1":  # it gives no receipts
            continue
        return reply

    def _read(self):
        while (end := self._input.find(b"\00110=")) < 0 or len(self._input) < end + 8:
            more = self._socket.recv(4096)
            assert more, "the connection was closed"
            self._input += more
        reply, self._input = self._input[:end], self._input[end + 8:]
        return dict(field.split("=", 1) for field in reply.decode().split("\1"))

    def log_on(self, more=""):
        reply = self.ask("A", "98=0|108=0" + more)
        assert (reply["35"], reply["57"]) == ("A", "DESK")
        return int(reply["34"])

    def buy(self, name):
        reply = self.ask("D", f"115=CLIENT|11={name}|55=S1|54=1|38=100|40=2|44=50|60=NOW")
        assert (reply["150"], reply["57"], reply["128"]) == ("0", "DESK", "CLIENT")
        return reply["37"]

    def find(self, name):
        reply = self.ask("H", f"11={name}|55=S1|54=1")
        assert (reply["150"], reply["39"]) == ("I", "0")
        return reply["37"]


def test_orders_outlast_an_upgrade_a_failover_a_restore_and_the_daily_reset(scope, cluster, tmp_path):
    port, other_port = cluster.workload_ports[:2]
    command = cluster.control.command
    cluster.control.create(Workload("book", port, "256MiB", [*MATCHER, "--prefill", "48MiB"]))
    engine = Engine(scope, port)
    assert engine.log_on() == 1
    first = engine.buy("first")
    run(command("upgrade", "book", "--", *MATCHER, "--symbols", 2000))
    second = engine.buy("second")
    cluster.control.verify("book")
    signal_host(cluster, cluster.control.status()["book"]["primary"])
    assert [engine.find("first"), engine.find("second")] == [first, second]
    cluster.control.wait_until_protected(60)

    run(command("backup", "book", tmp_path / "book.ccr"))
    for margin in 2, 10, 50:  # the reset must still lie ahead when the program starts
        due = int(time.time()) + margin
        daily = [*MATCHER, "--symbols", 2000, "--reset-at", time.strftime("%H:%M:%S", time.gmtime(due))]
        run(command("create", "copy", "--port", other_port, "--from", tmp_path / "book.ccr", "--", *daily))
        if time.time() < due:
            break
        run(command("delete", "copy", "--yes"))
    time.sleep(max(0, due + 0.5 - time.time()))
    next_day = Engine(scope, other_port)
    assert next_day.log_on() == 1
    assert [next_day.find("first"), next_day.find("second")] == [first, second]


def test_quickfix_with_a_file_store_trades_after_each_restore_of_one_backup(cluster, binaries, tmp_path):
    """By the steps in docs/matcher.md."""
    port, command, backup = cluster.workload_ports[0], cluster.control.command, tmp_path / "book.ccr"
    far_off = time.strftime("%H:%M:%S", time.gmtime(time.time() + 12 * 3600))  # then QuickFIX resets itself
    settings = [f"FileStorePath={tmp_path / 'store'}", f"StartTime={far_off}", f"EndTime={far_off}"]

    def trade(reset):
        trader = [binaries / "quickfix-trader", GATEWAYS[0], port, 0, *settings, f"ResetOnLogon={reset}"]
        return [int(number) for number in re.search(r"from (\d+) to (\d+)", run(trader)).groups()]

    cluster.control.create(Workload("book", port, "128MiB", MATCHER))
    run(command("backup", "book", backup))
    ids = trade("N")
    for program in [], ["--", *MATCHER]:
        run(command("delete", "book", "--yes"))
        run(command("create", "book", "--port", port, "--from", backup, *program))
        with pytest.raises(Failure, match="MsgSeqNum too low"):
            trade("N")
        ids += trade("Y")
    assert ids == sorted(set(ids))


def test_passwords_change_while_it_runs_and_only_a_disconnect_cancels(scope, cluster, tmp_path):
    port, traders = cluster.workload_ports[0], tmp_path / "traders"
    program = ["--", *BARE_MATCHER, "--credentials", traders, "--cancel-on-disconnect"]
    create = ["create", "match", "--memory=256MiB", "--port", port, "--primary=host1"]
    traders.write_text("FIRM:" + run(["openssl", "passwd", "-6", "old"]))
    assert "give it to ccr too, as --file" in expect(cluster, 1, *create, *program)
    expect(cluster, 0, *create, "--file", traders, *program)
    engine = Engine(scope, port)
    engine.log_on("|554=old")
    engine.buy("first")

    signal_host(cluster, "host1")
    cluster.control.wait_until_protected(60)
    traders.write_text("FIRM:new")
    assert "line 1: that is not a hash" in expect(cluster, 1, "upgrade", "match", "--file", traders, *program)
    traders.write_text("FIRM:" + run(["openssl", "passwd", "-5", "new"]))
    assert "stays in place" in expect(cluster, 0, "upgrade", "match", "--file", traders, *program)
    assert engine.ask("H", "11=first|55=S1|54=1")["39"] == "0"

    engine.close()
    with pytest.raises(AssertionError, match="the connection was closed"):
        Engine(scope, port, engine.sequence).log_on("|554=old")
    engine = Engine(scope, port, engine.sequence)
    engine.log_on("|554=new")
    assert engine.ask("H", "11=first|55=S1|54=1")["39"] == "4"
    cluster.control.verify("match")


def test_apply_gives_a_fleet_new_credentials(scope, cluster, tmp_path):
    fleet, port = tmp_path / "fleet.toml", cluster.workload_ports[0]
    text = f'[workloads.book]\nprogram = "ccr-matcher"\nmemory = "128MiB"\nport = {port}\n'
    text += 'args = ["--credentials", "traders", "--allow-user-tags"]\n'
    fleet.write_text(text + f'file = "{tmp_path}/traders"\n')

    def plan(*flags):
        return json.loads(expect(cluster, 0, "apply", fleet, "--dry-run", "--json", *flags))

    (tmp_path / "traders").write_text("OTHER:" + run(["openssl", "passwd", "-5", "old"]))
    assert plan()["create"] == ["book"]
    expect(cluster, 0, "apply", fleet)
    assert plan("--upgrade")["unchanged"] == 1
    assert plan("--upgrade", "--reload-files")["upgrade"] == ["book"]
    (tmp_path / "traders").write_text("FIRM:" + run(["openssl", "passwd", "-5", "new"]))
    assert "book differs from the file in: file" in expect(cluster, 1, "apply", fleet)
    fleet.write_text(fleet.read_text() + 'hang-limit = "20s"')
    shown = plan("--upgrade")
    assert (shown["upgrade"], shown["set"]) == (["book"], {"book": ["hang-limit"]})
    expect(cluster, 0, "apply", fleet, "--upgrade")
    assert Engine(scope, port).log_on("|554=new") == 1
    assert "--open" in expect(cluster, 1, "upgrade", "book", "--", *BARE_MATCHER)
    new = ["--memory", "64MiB", "--port", port + 1]
    assert "--open" in expect(cluster, 1, "create", "new", *new, "--", *BARE_MATCHER)
    expect(cluster, 0, "resize", "book", "--memory", "160MiB")
    assert plan("--upgrade")["upgrade"] == []
    etcdctl(cluster, "del", "--prefix", "/ccr/files/")
    assert plan("--upgrade")["upgrade"] == ["book"]


def test_it_publishes_its_trades_when_asked(scope, cluster):
    feeds = [scope.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM)) for _ in range(2)]
    flags = ["--memory=256MiB", f"--port={(port := cluster.workload_ports[0])}"]
    for feed in feeds:
        feed.bind(("127.0.0.1", 0))
        feed.settimeout(60)
        flags.append(f"--publish=127.0.0.1:{feed.getsockname()[1]}")
    expect(cluster, 0, "create", "book", *flags, "--", *MATCHER, "--publish-trades")
    buyer, seller = Engine(scope, port), Engine(scope, port, firm="OTHER")
    for engine in buyer, seller:
        engine.log_on()
    buyer.buy("first")
    seller.ask("D", "11=second|55=S1|54=2|38=30|40=2|44=49|60=NOW")
    for feed in feeds:
        assert re.fullmatch(rb"1 \d{19} S1 30 50(\.0*)?\n", feed.recv(200))
