"""Clients of `--port 9000` reach only the program's port 9000, if it has one.

Trigger: a new workload opens its admin port first, on all addresses, and port 9000 only after 12 seconds.
In the control it opens both at once.
"""

from lab import main, until
from server_lib import ask, build

SERVER = r"""
static void* greet(void* port) {
  for (const int listener = listen_on((long)port);;) dprintf(accept(listener, NULL, NULL), "%ld", (long)port);
}

int main(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, NULL, greet, (void*)9901);
  if (argc > 1) sleep(12);
  greet((void*)9000);
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER), *["late"] * trigger])
    assert (port := until(lambda: ask("?"), 20))
    return port != "9000" and f"a client of port 9000 was given the admin port {port}"


main(scenario)
