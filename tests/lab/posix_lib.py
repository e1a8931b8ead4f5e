"""What the scripts about servers with a `main` share: a small line server in C, its build, and its client."""
import socket
import tempfile
from contextlib import suppress

from lab import BIN, sh, until


HEADERS = r"""
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void reply(int fd, const char* format, ...) {
  char text[4000];
  va_list values;
  va_start(values, format);
  int size = vsnprintf(text, sizeof text - 1, format, values);
  va_end(values);
  text[size] = '\n';
  send(fd, text, size + 1, MSG_NOSIGNAL);
}

static int listen_on(const char* ip, int port) {
  struct sockaddr_in address = {AF_INET, htons(port), {inet_addr(ip)}};
  int fd = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  if (bind(fd, (struct sockaddr*)&address, sizeof address) || listen(fd, 128)) exit(9);
  return fd;
}

/* Work that takes the CPU for about that long, and calls nothing. */
static void compute(long milliseconds) {
  uint64_t x = 1;
  for (long step = 0; step < milliseconds * 750000; ++step) {
    x = x * 6364136223846793005u + 1;
    __asm__ volatile("" : "+r"(x));
  }
}
"""

# The script defines setup(argc, argv), which runs before it listens, and handle(fd, line). The first argument
# is the port.
# If it sets `at_term`, SIGTERM calls that from the loop.
LOOP = r"""
static void setup(int argc, char** argv);
static void handle(int fd, char* line);
static void (*at_term)(void), (*after_listen)(void);
static volatile sig_atomic_t got_term;
static void note_term(int number) { got_term = number; }

int main(int argc, char** argv) {
  static struct pollfd all[256];
  static char lines[256][256];
  static int sizes[256];
  int count = 1;
  setup(argc, argv);
  if (at_term) signal(SIGTERM, note_term);
  all[0].fd = listen_on("0.0.0.0", atoi(argv[1]));
  all[0].events = POLLIN;
  if (after_listen) after_listen();
  for (;;) {
    if (got_term) got_term = 0, at_term();
    if (poll(all, count, -1) <= 0) continue;
    for (int at = 1; at < count; ++at) {
      if (!all[at].revents) continue;
      char bytes[256];
      long got = read(all[at].fd, bytes, sizeof bytes);
      if (got <= 0) close(all[at].fd), all[at].fd = -1;
      for (long next = 0; next < got; ++next) {
        if (bytes[next] != '\n') lines[at][sizes[at]++ % 255] = bytes[next];
        else lines[at][sizes[at] % 255] = 0, sizes[at] = 0, handle(all[at].fd, lines[at]);
      }
    }
    if (!all[0].revents) continue;
    int at = 1;
    while (at < count && all[at].fd >= 0) ++at;
    all[at].fd = accept(all[0].fd, 0, 0);
    all[at].events = POLLIN;
    sizes[at] = 0;
    count += at == count;
  }
}
"""


def build(lab, source, *flags, name="server", loop=True, cxx=False):
    """Builds it with ccr-cc or ccr-c++, and returns the program's path."""
    path = lab.dir / (name + (".cpp" if cxx else ".c"))
    path.write_text(HEADERS + LOOP * loop + source)
    built = sh(
        BIN / ("ccr-c++" if cxx else "ccr-cc"), "-O2", "-w", "-pthread", path, "-o", lab.dir / name, *flags
    )
    assert built.returncode == 0, built.stderr
    return lab.dir / name


class Line:
    """One connection: `Line()("get")` gives the answer, or says in capitals why there is none."""

    def __init__(self, port=9000, timeout=15):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.rest = b""

    def send(self, line):
        self.socket.sendall(line.encode() + b"\n")

    def read(self):
        try:
            while b"\n" not in self.rest:
                if not (more := self.socket.recv(65536)):
                    return "CLOSED"
                self.rest += more
        except OSError as error:
            return "SILENT" if isinstance(error, TimeoutError) else "CLOSED"
        line, self.rest = self.rest.split(b"\n", 1)
        return line.decode(errors="replace")

    def __call__(self, line):
        with suppress(OSError):
            self.send(line)
        return self.read()


def ask(line, port=9000, seconds=10, timeout=3):
    """Asks on new connections until one answers. Returns "NO ANSWER" if none does."""

    def once():
        with suppress(OSError):
            answer = Line(port, timeout)(line)
            return answer not in ("CLOSED", "SILENT") and answer

    return until(once, seconds) or "NO ANSWER"


def on_linux(lab, program, *arguments, port=9100):
    """Runs the same file by itself, in a folder of its own, and returns a connection to it."""
    folder = tempfile.mkdtemp(dir=lab.dir)
    lab.spawn(["env", "-C", folder, program, port, *arguments], "native.log")

    def connect():
        with suppress(OSError):
            return Line(port)

    line = until(connect, 10)
    assert line, (lab.dir / "native.log").read_text()
    return line


def fail_over(lab, name="kv"):
    """Kills host1, where Lab.create puts the primary."""
    assert lab.protected(name, 40), lab.status(name)
    lab.kill("host1")


def state(lab, name="kv"):
    status = lab.status(name)
    return f"{status['state']} ({status.get('reason') or 'no reason'})"
