"""A server listens, one thread asks a --connect peer for a limit and gives it 2 s, and another loads the
state. Trigger: that load takes 2.5 s. A restart holds the dial back meanwhile, but the clock runs, so the
server takes a healthy peer for dead. In the control the load takes 0.2 s."""
import socket
import threading
import time
from contextlib import suppress

from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static int store, load_ms;
static _Atomic long count, limit = -1;
static long milliseconds(void) { return clock() / (CLOCKS_PER_SEC / 1000); }
static void end(int number) { _exit(0); }
static void* engine(void* unused) {
  long saved = 0;
  read(store, &saved, sizeof saved);
  for (long began = milliseconds(); milliseconds() < began + load_ms;) compute(50);
  count = saved;
  return 0;
}
static void* ask_peer(void* unused) {
  struct sockaddr_in address = {AF_INET, htons(7000), {inet_addr("127.0.0.1")}};
  struct pollfd peer = {socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLIN};
  char line[64] = "";
  connect(peer.fd, (struct sockaddr*)&address, sizeof address);
  if (poll(&peer, 1, 2000) == 1 && read(peer.fd, line, sizeof line - 1) > 0) limit = atol(line);
  close(peer.fd);
  return 0;
}
static void start_threads(void) {
  pthread_t thread;
  pthread_create(&thread, 0, ask_peer, 0);
  pthread_create(&thread, 0, engine, 0);
}
static void setup(int argc, char** argv) {
  store = open("store", O_RDWR | O_CREAT, 0600);
  load_ms = atoi(argv[2]), after_listen = start_threads;
  signal(SIGTERM, end);
}
static void handle(int fd, char* line) {
  long next = ++count;
  pwrite(store, &next, sizeof next, 0);
  reply(fd, "order %ld, limit %ld", next, limit);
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
    lab.create(memory="128MiB", program=(server, 9000, 0), flags=("--connect", "127.0.0.1:7000"))
    time.sleep(2)
    assert ask("next") == "order 1, limit 500"
    code, text = lab.ccr("upgrade", "kv", "--restart", "--", server, 9000, 2500 if trigger else 200)
    time.sleep(3)
    answer = ask("next")
    say(code, text, answer)
    return not answer.endswith("limit 500") and (
        f"its peer answers at once, but the restart exited with {code}, and the server says: {answer}"
    )


main(scenario)
