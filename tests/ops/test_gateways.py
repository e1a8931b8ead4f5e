"""Patching and draining a gateway under its clients, with the installed commands."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness.local_cluster import GATEWAYS, LocalCluster
from harness.processes import Process, run
from harness.scope import Failure, temporary_directory, wait_for
from operating import ROOT, Client, create, fetch, metrics_address


@pytest.fixture(scope="module")
def prefix(binaries):
    with ExitStack() as stack:
        folder = temporary_directory(stack)
        folder.chmod(0o755)
        run(["cmake", "--install", binaries.parent, "--prefix", folder])
        run(["cc", "-shared", "-fPIC", ROOT / "tests/ops/handover_fault.c", "-o", folder / "fault.so"])
        yield folder


class Counting:
    """Clients that count up on one connection each, and so notice a byte that is lost or repeated."""

    def __init__(self, scope, ports):
        self._counts, self._errors, self._over = {}, [], False
        for key, port in enumerate(ports * 2):
            self._counts[key] = 0
            connection = scope.enter_context(socket.create_connection((GATEWAYS[0], port), timeout=30))
            thread = threading.Thread(target=self._count, args=(connection, key))
            thread.start()
            scope.callback(thread.join)
        scope.callback(setattr, self, "_over", True)
        self.check()

    def _count(self, connection, key):
        try:
            with connection.makefile("rb") as replies:
                while not self._over:
                    connection.sendall(b"INCR %d\r\n" % key * 20)
                    for _ in range(20):
                        assert replies.readline() == b":%d\r\n" % (self._counts[key] + 1)
                        self._counts[key] += 1
        except (OSError, AssertionError) as error:
            self._errors.append(error)

    def check(self):
        before = dict(self._counts)
        wait_for("replies", lambda: self._errors or all(self._counts[k] > before[k] + 40 for k in before))
        assert self._errors == []


class Site:
    def __init__(self, scope, prefix, folder):
        self.scope, self.prefix, self.folder = scope, prefix, folder
        self.cluster = LocalCluster(scope, prefix / "bin/ccr", folder, ["--hosts", 4, "--with-metrics"])
        self.ports = [create(self.cluster, name, "ccr-kv", primary="host1") for name in ("a", "b")]
        self.argv = self.cluster.process("gateway1")["argv"]
        self.pid = self.cluster.process("gateway1")["pid"]
        self.clients = Counting(scope, self.ports)
        self._started = 0

    def start_successor(self, *words_before, argv=None):
        self._started += 1
        command = [*words_before, *(argv or self.argv), "--take-over"]
        return Process(self.scope, f"successor{self._started}", command, self.folder)

    def with_fault(self, place, number, pid=None):
        settings = [f"LD_PRELOAD={self.prefix}/fault.so", f"FAULT_AT={place}", f"FAULT_SIGNAL={int(number)}"]
        successor = self.start_successor("env", *settings, *([f"FAULT_PID={pid}"] if pid else []))
        successor.wait_for_output(f"fault at {place}")
        return successor

    def expect_takeover(self, successor):
        successor.wait_for_output("gateway gateway1 serves")
        self.expect_new_process(successor.pid)

    def expect_new_process(self, pid):
        wait_for("the old process to end", lambda: not is_running(self.pid))
        self.pid = pid
        self.clients.check()
        wait_for("health", lambda: self.health() == 200)

    def expect_refusal(self, successor, reason):
        assert successor.wait(30) == 1
        assert reason in successor.output()
        self.clients.check()

    def health(self):
        with suppress(OSError):
            return fetch(metrics_address(self.cluster, "gateway1"), "/health")[0]

    def ccr(self, *words):
        return run(self.cluster.control.command(*words))


def is_running(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[0] != "Z"
    return False


def replaced(words, flag, value):
    return [value if before == flag else word for before, word in zip([None, *words], words)]


@pytest.fixture
def site(scope, prefix, tmp_path):
    return Site(scope, prefix, tmp_path)


def test_clients_outlast_takeovers_and_a_primary_that_dies_amid_one(site):
    site.expect_takeover(site.start_successor())
    site.expect_takeover(site.with_fault("recvmsg 5", signal.SIGKILL, -site.cluster.process("host1")["pid"]))
    assert site.cluster.control.wait_until_protected(60)["a"]["primary"] != "host1"
    site.cluster.control.verify("a")
    assert Client(site.scope, create(site.cluster, "later", "ccr-kv")).ask("INCR n") == ":1"


def test_the_old_process_goes_on_whenever_the_new_one_fails(site):
    for place in (*(f"recvmsg {count}" for count in range(1, 6)), "token 1"):
        assert site.with_fault(place, signal.SIGKILL).wait(30) == -signal.SIGKILL
        site.clients.check()
    frozen = site.with_fault("token 1", signal.SIGSTOP)
    site.clients.check()
    frozen.signal(signal.SIGCONT)
    site.expect_refusal(frozen, "the old process has gone on")

    crowd = [Client(site.scope, site.ports[0]) for _ in range(100)]
    assert all(client.ask("PING") == "+PONG" for client in crowd)
    site.expect_refusal(site.start_successor("prlimit", "--nofile=100"), "too many open files")
    site.expect_refusal(site.start_successor(argv=replaced(site.argv, "--bind", "127.0.0.3")), "must stay")
    site.expect_refusal(site.start_successor(argv=replaced(site.argv, "--name", "other")), "is not running")
    taken = metrics_address(site.cluster, "gateway2")
    site.expect_refusal(site.start_successor(argv=replaced(site.argv, "--metrics", taken)), "already in use")

    secret = site.prefix / "secret"
    secret.write_bytes(b"the secret of some other cluster")
    stranger = replaced(site.argv, "--secret-file", secret)
    site.expect_refusal(site.start_successor(argv=stranger), "has a different secret")
    if os.geteuid() == 0:
        shutil.copy(site.cluster.control.secret_file, secret)
        shutil.chown(secret, 65534)
        nobody = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=keep")
        site.expect_refusal(site.start_successor(*nobody, argv=stranger), "runs as user 0")
        log = site.folder / "cluster" / "gateway1.log"
        wait_for("the old one's refusal", lambda: "runs as user 65534" in log.read_text())

    site.expect_takeover(site.start_successor())
    assert all(client.ask("PING") == "+PONG" for client in crowd)


def test_a_successor_takes_over_only_with_files_to_spare_for_its_links(site):
    crowd = [Client(site.scope, site.ports[0]) for _ in range(100)]
    assert all(client.ask("PING") == "+PONG" for client in crowd)
    for limit in range(110, 200):
        successor = site.start_successor("prlimit", f"--nofile={limit}")
        wait_for("its verdict", lambda: re.search("gateway1 serves|cannot take over", successor.output()))
        if "gateway1 serves" in successor.output():
            break
        site.clients.check()
    assert limit > 110
    site.expect_takeover(successor)
    assert all(client.ask("PING") == "+PONG" for client in crowd)


def test_a_gateway_that_runs_is_not_started_again(site):
    at = site.argv.index("--metrics")
    argv = site.argv[:at] + site.argv[at + 2:]
    site.expect_refusal(Process(site.scope, "second", argv, site.folder), "the name gateway1 is in use")
    assert "has 4 left" in site.ccr("drain", "gateway1")


def test_the_units_reload_names_the_new_process_and_reports_a_failure(site):
    unit = (ROOT / "packaging/systemd/ccr-gateway.service").read_text()
    assert "\nNotifyAccess=all\n" in unit
    flags = re.search(r"^ExecReload=/usr/bin/ccr gateway --config \S+ (.*)$", unit, re.MULTILINE)[1].split()
    systemd = site.scope.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    systemd.bind(str(site.folder / "notify"))
    systemd.setblocking(False)

    def reload(argv):
        environment = {**os.environ, "NOTIFY_SOCKET": systemd.getsockname()}
        with (site.folder / "reload.log").open("a") as log:
            return subprocess.call([*argv, *flags], env=environment, stdout=log, stderr=log, timeout=60)

    assert reload(replaced(site.argv, "--bind", "127.0.0.3")) == 1
    assert reload(site.argv) == 0
    pid = int(systemd.recv(100).decode().removeprefix("MAINPID="))
    site.scope.callback(os.kill, pid, signal.SIGKILL)
    site.expect_new_process(pid)


def test_a_drained_gateway_keeps_its_clients_and_accepts_no_others(site):
    def expect_drained():
        assert re.search(r"has 4 left:\n.*\na +2 +127\.0\.0\.1:\d+ 127", site.ccr("drain", "gateway1"))
        with pytest.raises(ConnectionRefusedError):
            Client(site.scope, site.ports[0])
        wait_for("the health check to fail", lambda: site.health() == 503)
        site.clients.check()

    expect_drained()
    later = create(site.cluster, "later", "ccr-kv")
    site.start_successor().wait_for_output("gateway gateway1 serves")
    expect_drained()
    assert "gateway2 is drained, and can be stopped" in site.ccr("drain", "gateway2")
    with pytest.raises(Failure, match="no gateway named host1"):
        site.ccr("drain", "--gateway", "host1")

    assert "accepts connections again" in site.ccr("drain", "gateway1", "--undo")
    assert all(Client(site.scope, port).ask("PING") == "+PONG" for port in (site.ports[0], later))
    assert site.health() == 200


def test_a_gateway_that_lost_its_name_is_still_drained_and_patched(scope, cluster, binaries, tmp_path):
    def listed():
        gateways = json.loads(run(cluster.control.command("status", "--hosts", "--json")))["gateways"]
        return sorted(gateway["address"] for gateway in gateways if gateway["name"] == "gateway1")

    def drain():
        return run(cluster.control.command("drain", "gateway1"))

    first = cluster.process("gateway1")
    os.kill(first["pid"], signal.SIGSTOP)
    try:
        wait_for("its lease to end", lambda: listed() == [])
        namesake = Process(scope, "namesake", replaced(first["argv"], "--bind", "127.0.0.3"), tmp_path)
        namesake.wait_for_output("gateway gateway1 serves")
    finally:
        os.kill(first["pid"], signal.SIGCONT)
    wait_for("both to be listed", lambda: listed() == [GATEWAYS[0], "127.0.0.3"])
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    assert client.ask("INCR n") == ":1"
    assert "has 1 left" in drain()

    Process(scope, "successor", [*first["argv"], "--take-over"], tmp_path).wait_for_output("gateway1 serves")
    namesake.kill()
    wait_for("the successor alone to be listed", lambda: listed() == [GATEWAYS[0]])
    assert "has 1 left" in drain()
    assert client.ask("INCR n") == ":2"


def test_memory_is_returned_once_slow_clients_have_left(scope, cluster, binaries):
    port = create(cluster, "kv", binaries / "ccr-kv")
    status = Path(f"/proc/{cluster.process('gateway1')['pid']}/status")

    def resident_mib():
        return int(re.search(r"RssAnon:\s*(\d+)", status.read_text())[1]) >> 10

    size = 8 << 20
    assert Client(scope, port).ask(f"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${size}\r\n{'v' * size}") == "+OK"
    with ExitStack() as slow:
        for _ in range(60):
            client = Client(slow, port)
            client.tell("GET k")
            assert client.hear() == f"${size}"
            assert Client(scope, port).ask("PING") == "+PONG"  # it stays, and pins that part of the heap
        assert resident_mib() > 150
    wait_for("the memory to return", lambda: resident_mib() < 80, 60)
