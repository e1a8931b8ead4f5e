"""--publish: a datagram leaves only once its epoch is released, and only if the workload was told to."""

import signal
import socket

import pytest
from harness.processes import run
from harness.scope import wait_for
from operating import Client, cut_power, expect, fail_over, signal_host
from test_compilers import prefix  # noqa: F401

SERVER = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int feed;
static void end(int signal) { send(feed, "ending", 6, 0), write(creat("save", 0644), "x", 1), _exit(0); }
int main(int argc, char** argv) {
  struct sockaddr_in to = {AF_INET, htons(atoi(argv[1])), {inet_addr("127.0.0.1")}};
  struct sockaddr_in own = {AF_INET, htons(7000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  connect(feed = socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr*)&to, sizeof to);
  signal(SIGTERM, end);
  send(feed, argv[2], strlen(argv[2]), 0);
  bind(listener, (struct sockaddr*)&own, sizeof own), listen(listener, 1);
  for (;;) close(accept(listener, 0, 0));
}
"""


def listen(scope):
    feed = scope.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    feed.bind(("127.0.0.1", 0))
    feed.settimeout(60)
    return feed, f"127.0.0.1:{feed.getsockname()[1]}"


def test_a_feed_tells_only_of_what_is_safe(scope, cluster, binaries, tmp_path):
    (feed, address), port, program = listen(scope), cluster.workload_ports[0], binaries / "desk"
    (tmp_path / "limit").write_text("100")
    flags = ["--memory=64MiB", f"--port={port}:7000", f"--file={tmp_path}/limit:/etc/desk/"]
    expect(cluster, 0, "create", "app", *flags, f"--env=FEED={address}", "--", program)
    client = Client(scope, port)
    assert client.ask("BUY 1 1").startswith("OK 1 ")
    wait_for("an event", lambda: f"datagrams to {address}, which" in expect(cluster, 0, "events", "app"))
    assert "takes no name" in expect(cluster, 2, "set", "app", "--publish=localhost:9")
    expect(cluster, 0, "set", "app", "--publish", address)

    def trade(client):
        client.tell("\n".join(["BUY 1 1"] * 100))
        replies = [client.hear() for _ in range(100)]
        assert ["OK " + feed.recv(200).decode().strip() for _ in replies] == replies

    trade(client)
    primary = cluster.control.wait_until_protected(120)["app"]["primary"]
    others = [f"host{number}" for number in range(1, 5) if f"host{number}" != primary]
    for host in others:
        signal_host(cluster, host, signal.SIGSTOP)
    client.tell("SELL 2 2")
    feed.settimeout(0.3)
    with pytest.raises(TimeoutError):
        feed.recv(200)
    for host in others:
        signal_host(cluster, host, signal.SIGCONT)
    assert client.hear().endswith("SELL 2 2")
    feed.settimeout(60)
    client.tell("SELL 3 3")
    while not feed.recv(200).endswith(b"SELL 3 3\n"):
        continue
    client.hear()
    fail_over(scope, cluster, tmp_path)
    trade(client)
    cut_power(scope, cluster, tmp_path)
    trade(Client(scope, port))

    expect(cluster, 0, "backup", "app", tmp_path / "backup")
    said = expect(cluster, 0, "create", "copy", f"--port={port + 1}:7000", "--from", tmp_path / "backup")
    assert "only with --publish" in said
    assert Client(scope, port + 1).ask("SELL 4 4").startswith("OK")
    expect(cluster, 0, "upgrade", "app", "--restart", "--", program)
    trade(Client(scope, port))
    expect(cluster, 0, "set", "app", "--unset=publish")
    assert cluster.control.status()["app"]["publish"] == []
    expect(cluster, 0, "delete", "app", "--yes")


def test_a_programs_first_and_last_datagrams_arrive(scope, cluster, prefix, tmp_path):  # noqa: F811
    (feed, address), port = listen(scope), cluster.workload_ports[0]
    (tmp_path / "server.c").write_text(SERVER)
    run([prefix / "bin/ccr-cc", tmp_path / "server.c", "-o", tmp_path / "server"])
    program = ["--", tmp_path / "server", str(feed.getsockname()[1])]
    expect(cluster, 0, "create", "app", "--memory=64MiB", f"--port={port}:7000", "--publish", address,
           *program, "first")
    expect(cluster, 0, "upgrade", "app", "--restart", "--check", *program, "rehearsal")
    expect(cluster, 0, "upgrade", "app", "--restart", *program, "second")
    expect(cluster, 0, "backup", "app", tmp_path / "backup")
    expect(cluster, 0, "signal", "app", "TERM")
    assert [feed.recv(20) for _ in range(4)] == [b"first", b"ending", b"second", b"ending"]
    expect(cluster, 0, "create", "copy", f"--port={port + 1}:7000", "--publish", address,
           "--from", tmp_path / "backup", *program, "third")
    assert feed.recv(20) == b"third"
