"""Released datagrams that still wait for a slow link when their workload stops."""

import socket
from contextlib import suppress

import pytest
from fault_run.clients import PATIENCE_SECONDS
from harness.network import Segment, ip_of
from harness.processes import run
from harness.scope import wait_for
from test_address import ADDRESS, PORT, ask, ccr, cluster, connect, protected  # noqa: F401

COUNT = 6000
IN_THE_KERNEL = 1000  # at most
SO_RCVBUFFORCE = 33
SERVER = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static volatile int is_doomed;
static void* crash_between_requests(void* unused) {
  while (!is_doomed) usleep(100000);
  sleep(2), abort();
}
int main(int argc, char** argv) {
  struct sockaddr_in to = {AF_INET, htons(4000), {inet_addr(argv[1])}}, own = {AF_INET, htons(7000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0), feed = socket(AF_INET, SOCK_DGRAM, 0);
  pthread_t thread;
  pthread_create(&thread, 0, crash_between_requests, 0);
  connect(feed, (struct sockaddr*)&to, sizeof to);
  bind(listener, (struct sockaddr*)&own, sizeof own), listen(listener, 1);
  for (char line[40];;) {
    const int client = accept(listener, 0, 0);
    read(client, line, sizeof line);
    is_doomed = line[0] == 'c';
    for (int count = 0; !is_doomed && count < COUNT; ++count) send(feed, line, sizeof line, 0);
    write(client, "done\n", 5), close(client);
  }
}
"""


@pytest.fixture
def feed(cluster, tmp_path):  # noqa: F811
    """A receiver, for which most of COUNT datagrams have yet to leave."""
    receiver = cluster.scope.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    receiver.bind(("", 4000))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((ip_of(ADDRESS), 4000))
        own_ip = probe.getsockname()[0]
    (tmp_path / "server.c").write_text(SERVER)
    run([cluster.binaries / "ccr-cc", f"-DCOUNT={COUNT}", tmp_path / "server.c", "-o", tmp_path / "server"])
    flags = "--memory=64MiB", f"--address={ADDRESS}", f"--port={PORT}:7000", f"--publish={own_ip}:4000"
    ccr(cluster, "create", "app", *flags, "--", tmp_path / "server", own_ip)
    node, device = cluster.network.nodes[protected(cluster)["primary"]], f"dev {Segment.DEVICE}"
    node.run(f"tc qdisc add {device} root handle 1: htb")
    node.run(f"tc class add {device} parent 1: classid 1:1 htb rate 600kbit")
    node.run(f"tc filter add {device} parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1")
    assert ask(connect(cluster), "publish") == "done"
    receiver.setblocking(False)
    return receiver


def count_arrived(feed):
    count = 0
    with suppress(BlockingIOError):
        while feed.recv(200):
            count += 1
    return count


def test_a_hand_over_lets_them_leave_first(cluster, feed, tmp_path):  # noqa: F811
    ccr(cluster, "archive", "app", "--to", tmp_path / "vault", "--hand-over")
    assert count_arrived(feed) > COUNT - IN_THE_KERNEL


def test_a_halt_counts_those_that_it_drops(cluster, feed):  # noqa: F811
    assert ask(connect(cluster), "crash later") == "done"
    wait_for("a halt", lambda: cluster.status()["app"]["state"] == "down", PATIENCE_SECONDS)
    arrived = 0

    def is_accounted_for():
        nonlocal arrived
        arrived += count_arrived(feed)
        return arrived == COUNT or "of its datagrams" in ccr(cluster, "events", "app")

    wait_for("all to arrive, or an event", is_accounted_for, PATIENCE_SECONDS)
