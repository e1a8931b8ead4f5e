"""A request that crashes a server costs only its own connection.

Trigger: its only thread answers, and crashes once it has waited a second for more input. In the control it
crashes at once.
"""

import time

from lab import main, until
from server_lib import ask, build

SERVER = r"""
#include <poll.h>

int main(void) {
  int count = 0;
  for (struct pollfd door = {listen_on(9000), POLLIN};;) {
    const int fd = accept(door.fd, NULL, NULL);
    char verb = 0;
    read(fd, &verb, 1);
    dprintf(fd, "%d", count += verb == '+');
    if (verb == 'l') poll(&door, 1, 1000);
    if (verb == 'l' || verb == 'x') abort();
    close(fd);
  }
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER)])
    assert ask("+") == "1"
    ask("l" if trigger else "x")
    time.sleep(2)
    if not until(lambda: ask("?") == "1", 5):
        return f"one request left the workload {lab.status()['state']}, and its count cannot be read"


main(scenario)
