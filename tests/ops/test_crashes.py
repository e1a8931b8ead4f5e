"""A crash harms only the client that caused it, and a sound guest is not taken for hung."""

import json
import lzma
import os
import signal
import socket

import pytest
from harness.local_cluster import GATEWAYS
from harness.processes import run
from harness.scope import wait_for
from harness.usage import children
from operating import ROOT, Client, create, signal_host

FATAL = -1  # as the time that a close takes


@pytest.fixture
def current(binaries):
    return binaries / "ccr-sessions-guest"


@pytest.fixture(params=["current", "runtime 1"])
def program(request, current, tmp_path):
    """The sample is sessions_guest.c, as ccr 0.3.2 linked it."""
    if request.param == "current":
        return current
    old = tmp_path / "sessions"
    old.write_bytes(lzma.decompress((ROOT / "tests/samples/guest-v1/sessions.xz").read_bytes()))
    old.chmod(0o755)
    return old


def log_on(scope, port, close_times):
    """Through the other gateway than a Client's."""
    for milliseconds in close_times:
        connection = scope.enter_context(socket.create_connection((GATEWAYS[1], port), 60))
        connection.sendall(b"logon %d\n" % milliseconds)
        assert connection.recv(32)


def crashes(cluster):
    return (cluster.control.status()["sessions"]["crash"] or {"count": 0})["count"]


def counts_until_none_is_left(watcher):
    counts = set()
    wait_for("the closes", lambda: counts.add(int(watcher.ask("count"))) or 0 in counts, 60)
    return counts


def test_a_dead_gateways_closes_are_no_hang_and_let_others_in(scope, cluster, program):
    port = create(cluster, "sessions", program, **{"hang-limit": "3s"})
    watcher = Client(scope, port)
    log_on(scope, port, [10] * 400)
    signal_host(cluster, "gateway2")
    assert len(counts_until_none_is_left(watcher)) > 2
    assert crashes(cluster) == 0


def test_a_dead_gateways_fatal_closes_end_and_leave_little_in_etcd(scope, cluster, program):
    port = create(cluster, "sessions", program)
    watcher = Client(scope, port)
    log_on(scope, port, [0] * 5 + [FATAL] * 110 + [0] * 5)
    signal_host(cluster, "gateway2")
    for count in range(10, 2 * 110, 10):
        wait_for("more crashes", lambda: watcher.ask("count") == "0" or crashes(cluster) >= count, 60, 0.5)
    counts_until_none_is_left(watcher)
    events = json.loads(run(cluster.control.command("events", "sessions", "--json", "--limit", 1000)))
    leaders = [event["host"] for event in events["events"] if event["text"].startswith("became primary")]
    hosts = len(set(leaders))  # each has an allowance of its own, and a starved primary may be replaced
    assert 110 <= crashes(cluster) <= 2 * 110 + (hosts - 1)  # a successor repeats the close at hand
    assert sum(event["text"].startswith("crash: ") for event in events["events"]) <= 100 * hosts
    assert len(leaders) <= (2 * 100 + 1) * hosts


def test_a_timer_is_not_blamed_for_the_closes_that_it_asks_for(scope, cluster, current):
    port = create(cluster, "sessions", current, **{"hang-limit": "3s"})
    watcher = Client(scope, port)
    log_on(scope, port, [FATAL] + [10] * 400)
    watcher.ask("expire")
    counts_until_none_is_left(watcher)
    assert crashes(cluster) <= 3


def kill_at_work(cluster, times):
    def starts():
        return run(cluster.control.command("logs", "sessions")).count("working")

    for done in range(times):
        wait_for("the callback", lambda: starts() > done)
        host = cluster.process(cluster.control.status()["sessions"]["primary"])
        for guest in children(host["pid"]):
            os.kill(guest, signal.SIGKILL)


def test_only_many_kills_in_a_row_are_blamed_on_the_input(scope, cluster, current):
    client = Client(scope, create(cluster, "sessions", current, **{"hang-limit": "600s"}))
    client.tell("work 600000")
    kill_at_work(cluster, 5)
    client.await_reset()
    assert crashes(cluster) == 5


def test_the_last_lines_before_a_crash_are_in_the_log(scope, cluster, current):
    Client(scope, create(cluster, "sessions", current)).await_reset("abort 600")
    lines = run(cluster.control.command("logs", "sessions")).splitlines()
    assert (len(lines), lines.count("giving up")) == (2 * 601, 2)
