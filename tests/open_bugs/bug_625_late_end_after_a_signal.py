"""A full heap never costs a server its memory.

After `ccr signal TERM` a server finds no room for its save, and exits with 0.
Trigger: it first sleeps for two seconds, by when the signal is committed.
"""

import time

from lab import main, say, until
from server_lib import ask, build

SERVER = r"""
static int count, seconds;

static void save_and_end(int number) {
  sleep(seconds);
  if (posix_fallocate(creat("dump", 0600), 0, 48 << 20) != 0) fputs("Error saving\n", stderr);
  exit(0);
}

int main(int argc, char** argv) {
  seconds = atoi(argv[1]);
  signal(SIGTERM, save_and_end);
  for (const int listener = listen_on(9000);;) {
    const int fd = accept(listener, NULL, NULL);
    char verb = 0;
    read(fd, &verb, 1);
    dprintf(fd, "%d", count += verb == '+');
    close(fd);
  }
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER), 2 if trigger else 0])
    assert ask("+") == "1"
    say(*lab.ccr("signal", "kv", "TERM"))
    time.sleep(3)
    if not until(lambda: ask("?") == "1", 5):
        return f"its save was refused, and its count is gone: {lab.status()['reason']}"


main(scenario)
