"""A full heap never costs a server its memory.

After `ccr signal TERM` a server's child finds no memory for its save, and the server exits with 0.
Trigger: it first sleeps for four seconds, by when the signal is committed.
"""

import time

from lab import main, say, until
from server_lib import ask, build

SERVER = r"""
#include <sys/wait.h>

static int count, seconds;

static void save_and_end(int number) {
  sleep(seconds);
  if (fork() == 0) {
    void* volatile buffer = malloc(64 << 20);
    _exit(buffer == NULL);
  }
  wait(NULL);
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
    lab.create(memory="64MiB", program=[build(lab, SERVER), 4 if trigger else 0])
    assert ask("+") == "1"
    say(*lab.ccr("signal", "kv", "TERM"))
    time.sleep(6)
    if not until(lambda: ask("?") == "1", 5):
        return f"its save was refused, and its count is gone: {lab.status()['reason']}"


main(scenario)
