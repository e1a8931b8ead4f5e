"""What ccr does where its promises end: "What they assume" in docs/promises.md."""

import signal
from contextlib import suppress

import pytest
from harness.control import Workload
from harness.local_cluster import GATEWAYS
from harness.processes import run
from harness.scope import wait_for
from operating import Client, expect, signal_host
from test_compilers import prefix  # noqa: F401
from test_matcher import MATCHER, Engine

# One request a connection. It gives out an id and a random number for each.
SERVER = r"""
#include <netinet/in.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/sysinfo.h>
#include <unistd.h>

static void crash_unless_resized(void) {
  struct sysinfo machine;
  sysinfo(&machine);
  if (machine.totalram * machine.mem_unit > 100 << 20) return;
  fclose(fopen("last-words", "w"));
  abort();
}

int main(void) {
  struct sockaddr_in address = {AF_INET, htons(7000)};
  struct pollfd door = {socket(AF_INET, SOCK_STREAM, 0), POLLIN};
  if (bind(door.fd, (struct sockaddr*)&address, sizeof address) || listen(door.fd, 8)) return 1;
  for (int last_id = 0, is_doomed = 0;;) {
    char request[64] = "";
    unsigned long long token;
    const int client = accept(door.fd, NULL, NULL);
    read(client, request, sizeof request - 1);
    is_doomed |= strstr(request, "doom") != NULL;
    if (strstr(request, "silently")) continue;
    getrandom(&token, sizeof token, 0);
    dprintf(client, "%d %llx\n", ++last_id, token);
    close(client);
    if (!is_doomed) continue;
    poll(NULL, 0, 4000);
    crash_unless_resized();
    is_doomed = 0;
  }
}
"""


@pytest.fixture
def server(prefix, cluster, tmp_path):  # noqa: F811
    """The port of the workload `app`."""
    (tmp_path / "server.c").write_text(SERVER)
    run([prefix / "bin/ccr-cc", tmp_path / "server.c", "-o", tmp_path / "server"])
    port = cluster.workload_ports[0]
    expect(cluster, 0, "create", "app", "--memory=64MiB", f"--port={port}:7000", "--", tmp_path / "server")
    return port


@pytest.mark.parametrize("whose", ["its own", "another's"])
def test_a_crash_after_an_answer_halts_it_with_its_memory(scope, cluster, server, whose):
    """Bug 840. The other client's answer rests on the request too, so it cannot be undone either."""
    if whose == "another's":
        Client(scope, server).tell("doom silently")
    assert Client(scope, server).ask("doom" if whose == "its own" else "id").startswith("1 ")

    def is_halted():
        row = cluster.control.status()["app"]
        return row["state"] == "down" and "SIGABRT" in row["reason"]

    wait_for("the halt", is_halted, 60)
    expect(cluster, 0, "resize", "app", "--memory=128MiB")
    assert Client(scope, server).ask("id").startswith("2 ")
    assert "last-words" in expect(cluster, 1, "cp", "app:last-words", "-")  # undone with the crash


def test_going_back_warns_that_ids_repeat(scope, cluster, server, tmp_path):
    """Bug 288. tests/system/test_forced_restore.py has the forced recovery."""
    ports, url, warning = iter(cluster.workload_ports[1:]), tmp_path / "vault/app", "repeats the ids"
    expect(cluster, 0, "backup", "app", tmp_path / "backup")
    first_id, first_token = Client(scope, server).ask("id").split()

    port = next(ports)
    assert warning in expect(cluster, 0, "create", "a", f"--port={port}:7000", "--from", tmp_path / "backup")
    next_id, next_token = Client(scope, port).ask("id").split()
    assert next_id == first_id and next_token != first_token
    assert warning in expect(cluster, 0, "recover", "app", "--as", "b", f"--port={next(ports)}:7000")

    expect(cluster, 0, "archive", "app", "--to", url.parent, "--hand-over")
    port = next(ports)
    take_over = "create", "c", f"--port={port}:7000", "--from", url, "--take-over"
    assert warning not in expect(cluster, 0, *take_over)
    assert Client(scope, port).ask("id").startswith("2 ")


def test_an_order_that_passes_a_close_trades_like_any_other(scope, cluster):
    """Bug 672. The close waits in one gateway while the bid comes through the other."""
    port = cluster.workload_ports[0]
    cluster.control.create(Workload("book", port, "128MiB", [*MATCHER, "--cancel-on-disconnect"]))
    seller, buyer = Engine(scope, port), Engine(scope, port, firm="BUYER", gateway=GATEWAYS[1])
    for engine in seller, buyer:
        engine.log_on()
    assert seller.ask("D", "11=offer|55=S1|54=2|38=100|40=2|44=50|60=NOW")["150"] == "0"

    def bid(name):
        """The shares that it gets."""
        assert buyer.ask("D", f"11={name}|55=S1|54=1|38=30|40=2|44=50|59=3|60=NOW")["150"] == "0"
        return int(buyer.read()["14"])

    signal_host(cluster, "gateway1", signal.SIGSTOP)
    try:
        seller.close()
        sold = bid("early")
    finally:
        signal_host(cluster, "gateway1", signal.SIGCONT)

    def log_on_again():
        with suppress(AssertionError, ConnectionError):  # while its old connection counts as open
            (engine := Engine(scope, port, seller.sequence)).log_on()
            return engine

    seller = wait_for("the matcher to learn of the close", log_on_again, 60)
    offer = seller.ask("H", "11=offer|55=S1|54=2")
    while offer.get("150") != "I":
        offer = seller.read()
    assert (offer["39"], int(offer["14"]), bid("late")) == ("4", sold, 0)
