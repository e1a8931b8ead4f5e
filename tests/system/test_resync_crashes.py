"""A new replica is made while a client keeps crashing the guest."""

import socket
from contextlib import suppress

import pytest
from harness.control import ROLES, Workload
from harness.scope import wait_for

PORT = 9000


@pytest.mark.parametrize("role", ["standby", "witness"])
def test_a_resync_outlasts_crashes_and_keeps_none_of_their_writes(start_cluster, scope, binaries, role):
    cluster = start_cluster(hosts=4)
    places = dict(zip(ROLES, cluster.hosts))
    cluster.control.create(Workload("tally", PORT, "128MiB", [binaries / "ccr-tally-guest"]), places)

    def ask(line):
        with socket.create_connection((cluster.address("gateway0"), PORT), 60) as connection:
            connection.sendall(line + b"\n")
            with suppress(ConnectionResetError):
                return connection.recv(32).strip()

    def crash_and_look():
        assert not ask(b"scribble")
        return cluster.status().get("tally", {}).get(role) == "host3"

    assert ask(b"fill 60") == b"ok"
    cluster.control.wait_until_protected(60)
    cluster.network.limit("host3", 15e6)
    cluster.kill(places[role])
    wait_for("the new replica", crash_and_look, 90)
    cluster.network.unlimit("host3")
    cluster.control.wait_until_protected(60)
    cluster.control.verify("tally")
    assert ask(b"audit") == b"sound"
