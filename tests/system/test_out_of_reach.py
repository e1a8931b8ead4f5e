"""Gateways that run, and reach no copy of a workload."""

import socket
import time

from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import program
from harness.scope import wait_for

PORT = 9000
PATIENCE_SECONDS = 60


def ask(cluster, request):
    try:
        with socket.create_connection((cluster.address("gateway0"), PORT), 2) as client:
            client.sendall(request + b"\r\n")
            return client.recv(100)
    except OSError:
        return None


def test_a_workload_moves_to_a_host_that_its_gateways_reach(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Workload("store", PORT, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    assert wait_for("a reply", lambda: ask(cluster, b"SET key kept"), PATIENCE_SECONDS) == b"+OK\r\n"
    cluster.network.cut(cluster.gateways, [PRIMARY, STANDBY, WITNESS])
    assert wait_for("a reply", lambda: ask(cluster, b"GET key"), PATIENCE_SECONDS) == b"$4\r\nkept\r\n"
    assert cluster.status()["store"]["primary"] == "host3"


def test_a_standby_moves_to_a_host_that_the_gateways_reach(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Workload("store", PORT, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    cluster.network.cut(cluster.gateways, [STANDBY])

    def has_moved():
        row = cluster.status()["store"]
        return (row["state"], row["standby"]) == ("protected", "host3")

    wait_for("the move", has_moved, PATIENCE_SECONDS)


def test_a_host_that_was_out_of_reach_is_tried_again(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Workload("store", PORT, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    cluster.network.cut(cluster.gateways, [STANDBY, "host3"])
    for host in ("host3", STANDBY):
        cluster.processes[PRIMARY].wait_for_output(f"trying the standby on {host}", PATIENCE_SECONDS)


def test_a_standby_does_not_move_back_to_a_host_that_the_gateways_missed(start_cluster):
    cluster = start_cluster(hosts=4, flags={PRIMARY: ["--roles=primary"]}, move_back=True)
    store = Workload("store", PORT, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    cluster.network.cut(cluster.gateways, [STANDBY])
    cluster.processes[PRIMARY].wait_for_output("cannot reach the standby: trying", PATIENCE_SECONDS)
    before = len(cluster.processes[PRIMARY].output())
    time.sleep(12)  # a move back would begin within 6 s of the resync
    assert f"moving the standby back, to {STANDBY}" not in cluster.processes[PRIMARY].output()[before:]
