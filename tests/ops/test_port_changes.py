"""`ccr set --port` beside another command, and before an upgrade."""

import signal
import socket

from harness.processes import Process
from harness.scope import wait_for
from operating import GATEWAYS, Client, create, expect, signal_host
from test_builds import build  # noqa: F401
from test_compilers import prefix  # noqa: F401

TELLER = r"""
#include <ccr/guest.h>
#include <stdio.h>
void ccr_on_save(void) {}
void ccr_on_load(int argc, char** argv) {}
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[16];
  ccr_send(conn, line, snprintf(line, sizeof line, "%d\n", PORT));
}
"""


def test_a_connection_keeps_its_port_through_an_upgrade(scope, cluster, build):  # noqa: F811
    """Bug 10309. A guest that asks for ports saves them all, so only the second version does."""
    link = "cc teller.c $(pkg-config --cflags --libs ccr-guest)"
    script = f"{link} -DPORT=0 -o first; {link} '-DPORT=ccr_port(conn)' -o program"
    teller = build(script, {"teller.c": TELLER})
    public, admin = create(cluster, "app", teller.with_name("first")), cluster.workload_ports[-1]
    client = Client(scope, public)
    assert client.ask("?") == "0"
    expect(cluster, 0, "set", "app", "--port", admin, "--port", public)
    expect(cluster, 0, "upgrade", "app", "--", teller)
    assert client.ask("?") == str(public)


def test_a_command_takes_back_only_its_own_change(scope, cluster, binaries, tmp_path):
    """Bug 10304. A stopped gateway keeps the first command waiting until the second has swapped."""
    old = create(cluster, "kv", binaries / "ccr-kv")
    blocked, free = cluster.workload_ports[-2:]

    def change_to(port):
        command = cluster.control.command("set", "kv", f"--port={port}")
        return Process(scope, f"set{port}", command, tmp_path)

    with socket.create_server((GATEWAYS[1], blocked)):
        signal_host(cluster, "gateway2", signal.SIGSTOP)
        first = change_to(blocked)
        wait_for("its swap", lambda: cluster.control.status()["kv"]["ports"] == [blocked])
        second = change_to(free)
        first.wait_for_output("another command has changed the ports")
        signal_host(cluster, "gateway2", signal.SIGCONT)
        second.wait(60)
    assert cluster.control.status()["kv"]["ports"] == [free]
    guest = "--memory=64MiB", "--", binaries / "ccr-kv"
    assert "belongs to the workload kv" in expect(cluster, 1, "create", "next", "--port", free, *guest)
    expect(cluster, 0, "create", "next", "--port", old, *guest)
