"""Which port of a program with a main the clients of a lone --port reach."""

import socket

import pytest
from harness.scope import wait_for
from operating import GATEWAYS, Client, expect
from test_builds import build  # noqa: F401
from test_compilers import prefix  # noqa: F401

GREETER = r"""
#include <netinet/in.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  struct pollfd doors[8] = {{-1}};
  fputs("all that it has", fopen("saved", "w")), fflush(NULL);
  for (int i = 1; i < argc; ++i) {
    struct sockaddr_in address = {AF_INET, htons(atoi(argv[i]))};
    doors[i] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN};
    if (bind(doors[i].fd, (struct sockaddr*)&address, sizeof address) || listen(doors[i].fd, 8)) return 1;
  }
  while (poll(doors, argc, -1) > 0) {
    for (int i = 1; i < argc; ++i) {
      if (doors[i].revents) dprintf(accept(doors[i].fd, 0, 0), "%s\n", argv[i]);
    }
  }
}
"""


@pytest.fixture
def greeter(build):  # noqa: F811
    """It listens on each port that it is given, and tells a client which one that has reached."""
    return build("ccr-cc greeter.c -o program", {"greeter.c": GREETER})


def restore(cluster, name, port, folder):
    expect(cluster, 0, "backup", "app", folder / "backup")
    expect(cluster, 0, "create", name, "--port", port, "--from", folder / "backup")


def test_a_restored_program_keeps_the_port_that_was_served(scope, cluster, greeter, tmp_path):
    first, second, third = cluster.workload_ports[:3]
    expect(cluster, 0, "create", "app", "--memory=64MiB", "--port", first, "--", greeter, 80, first)
    assert Client(scope, first).hear() == str(first)
    restore(cluster, "copy", second, tmp_path)
    assert Client(scope, second).hear() == str(first)
    with socket.create_server((GATEWAYS[1], third)):  # bug 10314
        assert "keeps its ports" in expect(cluster, 1, "set", "copy", "--port", f"{third}:80")
    assert Client(scope, second).hear() == str(first)
    for ports in [80, first], [80, first, second]:
        expect(cluster, 0, "upgrade", "copy", "--restart", "--force", "--", greeter, *ports)
        assert Client(scope, second).hear() == str(ports[-1])


def test_a_restore_keeps_an_inner_port_that_was_named(scope, cluster, greeter, tmp_path):
    """Bug 10315."""
    first, second = cluster.workload_ports[:2]
    expect(cluster, 0, "create", "app", "--memory=64MiB", "--port", f"{first}:80", "--", greeter, 80, first)
    restore(cluster, "copy", second, tmp_path)
    assert Client(scope, second).hear() == "80"


def test_a_port_that_was_never_served_is_not_kept(scope, cluster, greeter, tmp_path):
    first, second = cluster.workload_ports[:2]
    expect(cluster, 0, "create", "app", "--memory=64MiB", "--port", first, "--", greeter, 80, first)
    restore(cluster, "copy", second, tmp_path)
    with pytest.raises(ConnectionResetError):
        Client(scope, second).hear()
    wait_for("an event", lambda: f"--port {second}:INNER" in expect(cluster, 0, "events", "copy"))
