"""A server loads its file, asks a --connect peer for a limit, and then listens. Trigger: it gives the peer
2 s, and otherwise keeps its default, or with --exit ends. A restart lets that time pass and holds the dial
back, so the server takes a healthy peer for dead. In the control it waits with no timeout."""
import socket
import sys
import threading
from contextlib import suppress

from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static int store;
static long count, limit = -1;
static void end(int number) { _exit(0); }
static void setup(int argc, char** argv) {
  store = open("store", O_RDWR | O_CREAT, 0600);
  read(store, &count, sizeof count);
  signal(SIGTERM, end);
  struct sockaddr_in address = {AF_INET, htons(7000), {inet_addr("127.0.0.1")}};
  struct pollfd peer = {socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLIN};
  char line[64] = "";
  connect(peer.fd, (struct sockaddr*)&address, sizeof address);
  if (poll(&peer, 1, atoi(argv[2])) == 1 && read(peer.fd, line, sizeof line - 1) > 0) limit = atol(line);
  else if (argc > 3) exit(1);
  close(peer.fd);
}
static void handle(int fd, char* line) {
  ++count;
  pwrite(store, &count, sizeof count, 0);
  reply(fd, "order %ld, limit %ld", count, limit);
}
"""


def tell_limits(listener):
    while True:
        with suppress(OSError), listener.accept()[0] as link:
            link.sendall(b"500\n")
            link.recv(1)


def scenario(lab, trigger):
    listener = socket.create_server(("127.0.0.1", 7000))
    threading.Thread(target=tell_limits, args=(listener,), daemon=True).start()
    server = build(lab, SOURCE)
    lab.create(memory="128MiB", program=(server, 9000, -1), flags=("--connect", "127.0.0.1:7000"))
    assert ask("next") == "order 1, limit 500"
    arguments = (9000, 2000 if trigger else -1, *["exit"] * ("--exit" in sys.argv))
    code, text = lab.ccr("upgrade", "kv", "--restart", "--", server, *arguments)
    if code != 0 and "before its start was over" in text:  # the doubt of bug 13315
        code, text = lab.ccr("upgrade", "kv", "--restart", "--force", "--", server, *arguments)
    answer = ask("next")
    say(code, text, answer)
    return (code != 0 or answer != "order 2, limit 500") and (
        f"its peer answers at once, but the restart exited with {code}, and the server says: {answer}"
    )


main(scenario)
