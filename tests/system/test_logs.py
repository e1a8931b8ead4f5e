"""Logs that nobody reads."""

import os
import signal
import socket
import time
from contextlib import suppress

from fault_run.trial import PRIMARY, PROMISED_PAUSE, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import program

PORT = 9000


def fill_log(cluster, name):
    """Restarts a node with a pipe for its log, and fills that."""
    process = cluster.processes[name]
    cluster.stop(name)
    process.log.unlink()
    os.mkfifo(process.log)
    pipe = os.open(process.log, os.O_RDWR | os.O_NONBLOCK)
    cluster.scope.callback(os.close, pipe)
    cluster.scope.callback(process.log.unlink)
    with suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n" * 4096)
    process.restart()


def test_a_failover_waits_for_no_log(start_cluster):
    cluster = start_cluster(hosts=3)
    for name in (STANDBY, WITNESS, "gateway0"):
        fill_log(cluster, name)
    cluster.control.wait_for_nodes(3, 2)
    store = Workload("store", PORT, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(store, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
    cluster.processes["gateway0"].wait_for_listener(cluster.address("gateway0"), PORT)

    with socket.create_connection((cluster.address("gateway0"), PORT), timeout=10) as client:
        client.sendall(b"INCR n\r\n")
        assert client.recv(16) == b":1\r\n"
        cluster.processes[PRIMARY].signal(signal.SIGKILL)
        killed = time.monotonic()
        client.sendall(b"INCR n\r\n")
        assert client.recv(16) == b":2\r\n"
        assert time.monotonic() - killed < PROMISED_PAUSE
    assert cluster.stop("gateway0") == 0
