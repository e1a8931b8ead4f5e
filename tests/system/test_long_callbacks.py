"""Callbacks that are very long, very large or broken. The sample is runaway_guest.c, as 0.3.2 linked it."""

import lzma
import re
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest
from fault_run.cluster import succeeds
from harness.control import ROLES, Workload
from harness.processes import run
from harness.scope import wait_for
from test_custody import read_key

PORT = 9000
MIB = 1 << 20


class Client:
    def __init__(self, scope, cluster):
        self.link = scope.enter_context(socket.create_connection((cluster.address("gateway0"), PORT), 90))
        self.replies = scope.enter_context(self.link.makefile("rb"))

    def send(self, line):
        self.link.sendall(line.encode() + b"\n")

    def receive(self):
        """The count, or None if the connection has ended."""
        with suppress(ConnectionError):
            return int(line) if (line := self.replies.readline()) else None
        return None

    def ask(self, line):
        self.send(line)
        return self.receive()


@pytest.fixture
def start(start_cluster, scope, binaries, root, tmp_path):
    def start_runaway(runtime=2, hang_limit="60s", hosts=3, **options):
        program = binaries / "ccr-runaway-guest"
        if runtime == 1:
            program = tmp_path / "runaway"
            program.write_bytes(lzma.decompress((root / "tests/samples/guest-v1/runaway.xz").read_bytes()))
            program.chmod(0o755)
        cluster = start_cluster(hosts=hosts, **options)
        roles = dict(zip(ROLES, cluster.hosts))
        workload = Workload("runaway", PORT, "128MiB", [program])
        cluster.control.create(workload, {**roles, "hang-limit": hang_limit})
        client = Client(scope, cluster)
        assert client.ask("add") == 1
        return cluster, client

    return start_runaway


def memory_bytes(cluster, host, field):
    status = Path(f"/proc/{cluster.processes[host].pid}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10


def disk_bytes(cluster, host):
    total = 0
    for path in cluster.folder(host).rglob("*"):
        with suppress(OSError):
            total += path.stat().st_blocks * 512
    return total


@pytest.mark.parametrize("runtime", [1, 2])
def test_an_endless_writer_costs_the_replicas_little(start, scope, runtime):
    cluster, client = start(runtime, hang_limit="3s")
    before = disk_bytes(cluster, "host2")
    culprit = Client(scope, cluster)
    culprit.send("write for ever")

    def has_crashed():
        assert disk_bytes(cluster, "host2") < before + 128 * MIB
        return cluster.status().get("runaway", {}).get("crash")

    wait_for("the first crash", has_crashed, 60)
    assert culprit.receive() is None
    assert [client.ask("audit"), client.ask("add")] == [1, 2]
    cluster.control.wait_until_protected()
    cluster.control.verify("runaway")


@pytest.mark.parametrize("runtime", [1, 2])
def test_an_endless_sender_is_a_crash_of_its_input(start, scope, runtime):
    flags = {f"host{index}": ["--memory=512MiB"] for index in range(3)}
    cluster, client = start(runtime, disks=True, flags=flags)
    culprit = Client(scope, cluster)
    culprit.send("send for ever")

    def is_blamed():
        assert all(memory_bytes(cluster, host, "RssAnon") < 1024 * MIB for host in cluster.hosts)
        crash = cluster.status().get("runaway", {}).get("crash")
        return crash and "closed connection" in crash["reason"] and crash["reason"]

    assert "at once" in wait_for("the connection to be closed", is_blamed, 90)
    assert culprit.receive() is None
    assert client.ask("add") == 2


@pytest.mark.parametrize("runtime", [1, 2])
@pytest.mark.parametrize("command", ["send and abort", "write and abort"])
def test_a_large_epoch_crashes_while_the_witness_is_lost(start, scope, runtime, command):
    cluster, client = start(runtime)
    cluster.kill("host2")
    assert client.ask("add") == 2
    assert Client(scope, cluster).ask(command) is None
    assert [client.ask("audit"), client.ask("add")] == [2, 3]


@pytest.mark.parametrize("runtime", [1, 2])
def test_large_epochs_meet_a_resync(start, runtime):
    cluster, client = start(runtime)
    cluster.kill("host1")
    cluster.repair()

    def is_protected():
        assert client.ask("write") == 1
        row = cluster.status().get("runaway", {})
        return row.get("standby") and not row.get("resync")

    wait_for("a new standby", is_protected, 120, interval=0)
    cluster.control.wait_until_protected()
    cluster.control.verify("runaway")
    cluster.kill("host0")
    assert [client.ask("audit"), client.ask("add")] == [1, 2]


def test_a_standby_is_replaced_between_steps_of_five_seconds(start):
    cluster, client = start()
    assert client.ask("steps 5000") == 1
    cluster.kill("host1")
    wait_for("the standby's loss", lambda: not cluster.status()["runaway"]["standby"])
    cluster.repair()
    wait_for("a new standby", lambda: cluster.status()["runaway"]["standby"], 180)
    assert client.ask("steps 0") == 1
    cluster.control.wait_until_protected()
    cluster.control.verify("runaway")


@pytest.mark.parametrize("runtime", [1, 2])
def test_a_long_callback_is_not_protected(start, runtime):
    cluster, client = start(runtime)
    assert client.ask("wait slowly") == 1
    cluster.control.wait_until_protected()
    client.send("wait slowly for ever")
    wait_for("the reason", lambda: "run it again" in cluster.status()["runaway"]["reason"], 30)
    assert cluster.status()["runaway"]["state"] != "protected"


LONGEST_REST = 6  # seconds before a first move, and between looks for a host to move to


def fail_over_to_a_standby_host(start, *roles, **options):
    roles = ("primary,witness", "standby", *roles)
    flags = {f"host{index}": [f"--roles={its}"] for index, its in enumerate(roles)}
    cluster, client = start(hosts=len(roles), move_back=True, flags=flags, **options)
    cluster.kill("host0")
    assert client.ask("add") == 2
    return cluster, client


def test_long_callbacks_do_not_keep_a_workload_from_moving_back(start):
    cluster, client = fail_over_to_a_standby_host(start, "primary,witness")
    cluster.repair()
    cluster.control.wait_until_protected()
    record, gaps = None, 0
    for _ in range(16):
        assert client.ask("wait slowly") == 2
        if "moving the primary back" in cluster.processes["host1"].output():
            return
        # The rest is over by the end of the second callback. A busy host may miss the gap after that.
        latest = read_key(cluster, "/ccr/workloads/runaway")
        record, gaps = latest, gaps + 1 if latest == record else 0  # a new record begins a new rest
        assert gaps < 4
        time.sleep(1.5)  # longer than from one look to the next, and shorter than any rest
    pytest.fail("the record never came to rest")


def test_a_workload_does_not_move_back_amid_a_long_callback(start):
    """No move is possible until host0 returns, and by then the callback has begun."""
    cluster, client = fail_over_to_a_standby_host(start, "witness", "standby", hang_limit="600s")
    cluster.control.wait_until_protected()
    client.send("wait slowly for ever")
    wait_for("the reason", lambda: "run it again" in str(cluster.status()), 30)
    cluster.repair()
    wait_for("host0", lambda: cluster.processes["host0"].output().count("is listening on") == 2)
    time.sleep(LONGEST_REST + 3)
    assert " back, to " not in cluster.processes["host1"].output()


def test_a_primary_that_is_deposed_in_a_large_epoch_keeps_its_copy(start, scope):
    cluster, client = start()
    client.send("write slowly")
    wait_for("the writes", lambda: "written" in run(cluster.control.command("logs", "runaway")))
    cluster.freeze("host0")
    wait_for("a takeover", lambda: cluster.status().get("runaway", {}).get("term", 0) > 1)
    cluster.kill("host1", "host2")
    for host in ("host1", "host2"):
        cluster.wipe(host)
    cluster.repair()
    recover = cluster.control.command("recover", "runaway", "--force", "--yes")
    wait_for("a recovery", lambda: succeeds(run, recover), 60, interval=0.5)
    cluster.control.wait_until_protected()
    assert wait_for("an answer", lambda: Client(scope, cluster).ask("audit")) == 1
