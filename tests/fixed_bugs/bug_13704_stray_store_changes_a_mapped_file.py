"""A server keeps a balance in a file, which it maps for each request. Trigger: a bad request stores through
the mapping after munmap, or with --read-only through a PROT_READ one. On Linux that crashes. In a guest it
changes the file. The control stores to an anonymous mapping after munmap."""
import sys

from lab import main, say
from posix_lib import Line, ask, build, on_linux


SOURCE = r"""
static int file;
static void setup(int argc, char** argv) {
  long balance = 100;
  file = open("balance", O_RDWR | O_CREAT, 0600);
  write(file, &balance, sizeof balance);
}
static void handle(int fd, char* line) {
  int is_read_only = !strcmp(line, "read-only");
  int flags = strcmp(line, "anonymous") ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS;
  volatile long* view = mmap(0, 4096, is_read_only ? PROT_READ : PROT_READ | PROT_WRITE, flags, file, 0);
  long balance = *view;
  if (is_read_only) *view = 666;
  munmap((void*)view, 4096);
  if (strcmp(line, "get")) *view = 666;
  reply(fd, "%ld", balance);
}
"""


def scenario(lab, trigger):
    request = "anonymous" if not trigger else "read-only" if "--read-only" in sys.argv else "unmapped"
    server = build(lab, SOURCE)
    assert on_linux(lab, server)(request) == "CLOSED"
    lab.create(memory="64MiB", program=(server, 9000))
    assert ask("get") == "100"
    bad, after = Line()(request), ask("get")
    say(bad, "|", after)
    return after != "100" and f"a request that crashes on Linux changed the file's 100 to {after}"


main(scenario)
