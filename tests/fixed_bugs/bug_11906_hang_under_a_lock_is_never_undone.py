"""A server with a thread for each client and one mutex. One request loops for ever while it holds that.
Within a few times --hang-limit the others must be served again, or the state must say that they are not. The
control sends no such request."""
import socket
import time
from contextlib import suppress

from lab import BIN, main, now, sh


SERVER = r"""
#include <arpa/inet.h>
#include <cstdio>
#include <mutex>
#include <thread>
#include <unistd.h>
static std::mutex book;
static long count;
static void serve(int client) {
  for (char verb; read(client, &verb, 1) == 1;) {
    std::lock_guard guard(book);
    for (volatile unsigned long i = 1; verb == 'h' && i != 0;) i = i * 3;
    dprintf(client, "%ld\n", ++count);
  }
  close(client);
}
int main() {
  const sockaddr_in address{AF_INET, htons(9000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const sockaddr*)&address, sizeof address) || listen(listener, 64)) return 1;
  for (;;) std::thread(serve, accept(listener, nullptr, nullptr)).detach();
}
"""


def ask(client):
    with suppress(OSError):
        return client.sendall(b"w") or client.recv(99)


def scenario(lab, trigger):
    (lab.dir / "server.cpp").write_text(SERVER)
    sh(
        BIN / "ccr-c++",
        "-std=c++17",
        "-O2",
        "-pthread",
        lab.dir / "server.cpp",
        "-o",
        lab.dir / "server",
        check=True,
    )
    lab.create(flags=("--hang-limit", "2s"), program=(lab.dir / "server",))
    bad, *others = [socket.create_connection(("127.0.0.1", 9000), 3) for _ in range(3)]
    assert all(ask(client) for client in (bad, *others))
    bad.sendall(b"h" if trigger else b"w"), time.sleep(0.1)
    for client in others:
        client.sendall(b"w")
    seen, end = set(), now() + 30
    while now() < end:
        others.append(socket.create_connection(("127.0.0.1", 9000), 2))
        if ask(others[-1]):
            return None
        if end - now() < 15:
            seen |= {(lab.status()["state"], lab.ccr("status", "--check")[0]) for _ in range(3)}
    if any(state in ("protected", "unprotected") for state, _ in seen):
        return (
            "no client was answered for 30 s with --hang-limit 2s, and in the last 15 the state and the exit"
            f" code of --check were {seen}"
        )


main(scenario, hosts=5)
