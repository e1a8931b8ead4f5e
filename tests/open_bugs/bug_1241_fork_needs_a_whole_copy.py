"""A server may fork, though neither it nor its child then writes anything.

Trigger: its data takes over half of --memory. In the control it takes an eighth.
"""

from lab import main
from posix_lib import Line, build

SERVER = r"""
static void* volatile data;
static void setup(int argc, char** argv) {}

static void handle(int fd, char* mebibytes) {
  data = malloc(atol(mebibytes) << 20);
  memset(data, 1, atol(mebibytes) << 20);
  const int child = fork();
  if (child == 0) _exit(0);
  reply(fd, "%s", child > 0 ? "forked" : strerrorname_np(errno));
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER), 9000])
    assert (answer := Line()("40" if trigger else "8")) in ("forked", "ENOMEM")
    return answer == "ENOMEM" and "fork failed with a third of the heap free"


main(scenario)
