"""Guests and clients that misbehave."""

import contextlib
import os
import random
import signal
import socket
import string
import time

import pytest
from fault_run.cluster import HOST_PORT
from fault_run.trial import MATCHER_PORT, PRIMARY, PROMISED_PAUSE, STANDBY
from harness.control import Control
from harness.processes import Process, run
from harness.scope import Failure
from harness.usage import children

MIB = 1 << 20


@pytest.mark.parametrize(
    "command, cause", [("crash", "abort"), ("hang", "hung"), ("overrun-heap", "abort")]
)
def test_an_input_that_crashes_the_guest_costs_only_its_connection(start_trial, finish, command, cause):
    trial = start_trial(chain_options={"hang-limit": "3s"})
    assert trial.client(exchanges=[]).ask(command) is None
    trial.serve_for(1)
    status = trial.wait_until_protected()
    assert status["chain"]["crash"]["count"] == 2
    assert cause in status["chain"]["crash"]["reason"].lower()
    assert "closed connection" in status["chain"]["crash"]["reason"]
    assert status["matcher"]["term"] == 1
    finish(trial)


def test_a_timer_that_crashes_the_guest_halts_it_and_keeps_the_copies(trial):
    trial.client().send("crash-in-timer")
    row = trial.wait_for_status("a halt", lambda row: row["state"] == "down" and "timer" in row["reason"])
    time.sleep(4)  # a copy that is not needed goes after three
    status = trial.cluster.status()
    assert status["chain"] == row and row["standby"] and row["witness"]
    assert status["matcher"]["state"] == "protected"
    assert "with nothing lost" in run(trial.cluster.control.command("recover", "chain", "--dry-run"))


def test_guests_are_killed_from_outside(trial, finish):
    for host in trial.cluster.hosts:
        for guest in children(trial.cluster.processes[host].pid):
            os.kill(guest, signal.SIGKILL)
    trial.wait_for_status("a restart", lambda row: row["term"] > 1)
    assert finish(trial) < PROMISED_PAUSE


@pytest.mark.parametrize("command", ["rewrite", "fill-heap"])
def test_one_callback_dirties_all_memory(trial, finish, command):
    client = trial.client()
    with trial.memory_within(mib=400):
        for _ in range(3):
            assert client.ask(command)
    assert [row["term"] for row in trial.wait_until_protected().values()] == [1, 1]
    finish(trial)


def test_failover_in_the_middle_of_a_huge_epoch(trial, finish):
    trial.cluster.network.limit(STANDBY, 30e6)
    client = trial.client()
    client.send("fill-heap")
    trial.wait_for_status("throttling", lambda row: row["throttled"])
    trial.cluster.kill(PRIMARY)
    trial.cluster.network.unlimit(STANDBY)
    assert client.receive()
    finish(trial)


def test_a_huge_reply_survives_a_failover(trial, finish):
    size = 48 * MIB
    trial.cluster.network.limit("gateway0", 50e6)
    client = trial.client()
    client.send("flood", size)
    client.wait_for_first_byte()
    trial.cluster.kill(PRIMARY)
    reply = client.receive()
    trial.cluster.network.unlimit("gateway0")
    assert reply.result == (string.ascii_lowercase * (size // 26 + 1))[:size]
    finish(trial)


def test_a_client_that_never_reads_is_disconnected(trial, finish):
    client = trial.client()
    with trial.memory_within(mib=600):
        for _ in range(100):
            client.send("flood", MIB)
        trial.cluster.processes["gateway0"].wait_for_output(r"chain: disconnected a client at [\d.]+:\d+")
    finish(trial)


def send_until_refused(address, port, payload):
    """Times out if the other end stays open."""
    with socket.create_connection((address, port), timeout=30) as peer, contextlib.suppress(ConnectionError):
        peer.sendall(payload)
        while peer.recv(MIB):
            pass


def test_garbage_is_refused_on_every_port(trial, finish):
    payloads = [random.Random(1).randbytes(4 * MIB), b"\xff" * 64, b"GET / HTTP/1.1\r\n\r\n"]
    payloads.append(b"\x16\x03\x01\xff\xff" + bytes(MIB))  # a TLS record that is too large
    with trial.memory_within(mib=200):
        for payload in payloads * 5:
            send_until_refused(trial.cluster.address(PRIMARY), HOST_PORT, payload)
        send_until_refused(trial.cluster.address(PRIMARY), HOST_PORT, b"")
        for payload in (payloads[0], b"8=FIX.4.4\x019=999999999\x01" + bytes(MIB)):
            send_until_refused(trial.addresses[0], MATCHER_PORT, payload)
    assert finish(trial) < PROMISED_PAUSE


def test_a_wrong_secret_is_refused_and_named(trial, finish, scope):
    cluster = trial.cluster
    secret = cluster.data / "other-secret"
    secret.touch(0o600)
    secret.write_bytes(os.urandom(32))
    stranger = Control(cluster.control.program, cluster.control.etcd, secret)
    with pytest.raises(Failure, match="wrong secret"):
        run(stranger.command("switchover", "chain"))
    command = stranger.command("gateway", "--name=stranger", "--bind=127.0.0.1")
    Process(scope, "stranger", command, cluster.logs).wait_for_output("warn.*wrong secret")
    assert finish(trial) < PROMISED_PAUSE
