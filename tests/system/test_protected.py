"""`protected` means that a failover would take under a second."""

import signal
import socket
import time

import pytest
from fault_run.trial import PRIMARY, PROMISED_PAUSE, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import program
from harness.scope import wait_for
from test_keeping import Counter

PORT = 9000
PATIENCE_SECONDS = 30


@pytest.fixture
def start(start_cluster):
    def start_with(guest):
        cluster = start_cluster(hosts=3)
        workload = Workload("store", PORT, "128MiB", [program(cluster.binaries, guest)])
        cluster.control.create(workload, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
        return cluster

    return start_with


def stall(process, stopped, running):
    process.signal(signal.SIGSTOP)
    time.sleep(stopped)
    process.signal(signal.SIGCONT)
    time.sleep(running)


def test_a_standby_that_was_short_of_cpu_takes_over_in_time(start):
    cluster = start("ccr-sparse-guest")
    with socket.create_connection((cluster.address("gateway0"), PORT), PATIENCE_SECONDS) as client:
        end = time.monotonic() + 20
        while time.monotonic() < end:
            stall(cluster.processes[STANDBY], 0.01, 0.0005)
        cluster.control.wait_until_protected(PATIENCE_SECONDS)
        cluster.kill(PRIMARY)
        killed = time.monotonic()
        for byte in (b"1", b"2"):  # the old primary may yet answer the first
            client.sendall(byte)
            assert client.recv(1) == byte
        assert time.monotonic() - killed < PROMISED_PAUSE


def test_protection_ends_a_second_after_the_standby_is_cut_from_etcd(start):
    cluster = start("ccr-kv")
    cluster.network.cut([STANDBY], cluster.etcd)
    time.sleep(1)
    assert cluster.status()["store"]["state"] != "protected"
    reason = f"standby {STANDBY} cannot use etcd"
    wait_for(reason, lambda: cluster.status()["store"]["reason"].startswith(reason), PATIENCE_SECONDS)
    cluster.network.heal()
    cluster.control.wait_until_protected(PATIENCE_SECONDS)


@pytest.mark.parametrize("host", [STANDBY, WITNESS])
@pytest.mark.parametrize("stopped", [0.4, 0.7])  # the second has its copy dropped, and a new one made there
def test_a_host_that_keeps_stopping_gives_no_protection_in_between(start, host, stopped):
    cluster = start("ccr-kv")
    for number in range(6):
        stall(cluster.processes[host], stopped, 0.4)
        assert number == 0 or cluster.status()["store"]["state"] != "protected"
    cluster.control.wait_until_protected(PATIENCE_SECONDS)


def test_protection_ends_when_the_primary_is_cut_from_etcd(start):
    cluster = start("ccr-kv")
    cluster.network.cut([PRIMARY], cluster.etcd)
    reason = "the primary cannot use etcd"
    wait_for(reason, lambda: cluster.status()["store"]["reason"].startswith(reason), PATIENCE_SECONDS)
    cluster.network.heal()
    cluster.control.wait_until_protected(PATIENCE_SECONDS)


def test_a_standby_leaves_a_full_disk(start_cluster):
    cluster = start_cluster(hosts=4, disks=True)
    store = Counter(cluster)
    cluster.disks[STANDBY].fill()
    store.wait_until_protected(without=STANDBY)
    cluster.kill(PRIMARY)
    store.count()


def test_a_host_whose_disk_has_stalled_refuses_a_copy_at_once(start_cluster):
    cluster = start_cluster(hosts=4, notaries=6, disks=True)
    store = Counter(cluster)
    cluster.disks["host3"].stall()
    cluster.kill(STANDBY)
    cluster.processes[PRIMARY].wait_for_output("host3: its disk has stalled", PATIENCE_SECONDS)
    cluster.disks["host3"].resume()
    store.wait_until_protected(without=STANDBY)
