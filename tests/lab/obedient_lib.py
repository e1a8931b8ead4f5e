"""A small unchanged server that does what its client asks, and a client for it."""
import socket
from contextlib import suppress

from lab import BIN, sh


PROBE = r"""
// An ordinary server. Lines: "dial IP PORT", "udp IP PORT", "env KEY", "cat PATH", "crash", "say TEXT", else counts.
#include <arpa/inet.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <assert.h>
static _Atomic unsigned long n;
static void* serve(void* c) {
  char line[4096], a[2048]; int port, fd = fileno(c);
  while (fgets(line, sizeof line, c)) {
    struct sockaddr_in to = {.sin_family = AF_INET};
    if (sscanf(line, "dial %s %d", a, &port) == 2) { inet_pton(AF_INET, a, &to.sin_addr); to.sin_port = htons(port); int s = socket(AF_INET, SOCK_STREAM, 0); int r = connect(s, (void*)&to, sizeof to); dprintf(fd, "%s\n", r ? strerror(errno) : "ok"); close(s); }
    else if (sscanf(line, "udp %s %d", a, &port) == 2) { inet_pton(AF_INET, a, &to.sin_addr); to.sin_port = htons(port); int s = socket(AF_INET, SOCK_DGRAM, 0); int r = sendto(s, "hi", 2, 0, (void*)&to, sizeof to); dprintf(fd, "%s\n", r < 0 ? strerror(errno) : "ok"); close(s); }
    else if (sscanf(line, "env %s", a) == 1) dprintf(fd, "%s\n", getenv(a) ? getenv(a) : "(none)");
    else if (sscanf(line, "cat %s", a) == 1) { FILE* f = fopen(a, "r"); char b[200] = ""; if (f) { fgets(b, sizeof b, f); fclose(f); } b[strcspn(b, "\n")] = 0; dprintf(fd, "%s\n", f ? b : strerror(errno)); }
    else if (!strncmp(line, "crash", 5)) { fprintf(stderr, "fatal: token %s\n", getenv("TOKEN")); abort(); }
    else if (!strncmp(line, "quit", 4)) { fprintf(stderr, "fatal: token %s\n", getenv("TOKEN")); exit(1); }
    else dprintf(fd, "%lu\n", ++n);
  }
  fclose(c); return 0;
}
static void* door(void* p) {
  int l = socket(AF_INET, SOCK_STREAM, 0); struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons((long)p)};
  if (bind(l, (void*)&at, sizeof at) || listen(l, 100)) exit(1);
  for (int c; (c = accept(l, 0, 0)) >= 0;) { pthread_t t; pthread_create(&t, 0, serve, fdopen(c, "r")); pthread_detach(t); }
  return 0;
}
static void term(int s) { FILE* f = fopen("/saved", "w"); fprintf(f, "%lu\n", n); fclose(f); _exit(0); }
int main(int argc, char** argv) {
  fprintf(stderr, "starting with token %s\n", getenv("TOKEN"));
  if (argc > 1 && !strcmp(argv[1], "bad")) return 1;
  signal(SIGTERM, term);
  pthread_t t; pthread_create(&t, 0, door, (void*)7001); door((void*)7000);
}
"""  # noqa: E501


def build_probe(lab):
    (lab.dir / "probe.c").write_text(PROBE)
    built = sh(BIN / "ccr-cc", "-O2", "-w", lab.dir / "probe.c", "-o", lab.dir / "probe")
    assert built.returncode == 0, built.stderr
    return lab.dir / "probe"


def ask(port, line, ip="127.0.0.1", timeout=3):
    """The answer on a new connection, or None."""
    with suppress(OSError), socket.create_connection((ip, port), timeout) as client:
        client.sendall(line.encode() + b"\n")
        return client.makefile().readline().strip() or None
