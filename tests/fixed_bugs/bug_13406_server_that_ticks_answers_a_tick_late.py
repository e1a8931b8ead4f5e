"""A server sleeps for 50 ms, reads all its clients, and answers them. Trigger: several clients send in one
tick. The first one's input holds the epoch open until the tick, and keeps the others' out, so they are
answered a tick later. In the control there is one client."""
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from lab import main, now, say
from posix_lib import Line, build


SOURCE = r"""
int main(int argc, char** argv) {
  int listener = listen_on("0.0.0.0", atoi(argv[1])), clients[64], count = 0;
  fcntl(listener, F_SETFL, O_NONBLOCK);
  for (long tick = 0;; ++tick, usleep(50000)) {
    for (int fd; (fd = accept4(listener, 0, 0, SOCK_NONBLOCK)) >= 0;) clients[count++] = fd;
    char line[64];
    for (int at = 0; at < count; ++at)
      if (read(clients[at], line, sizeof line) > 0) reply(clients[at], "%ld", tick);
  }
}
"""


def play(_):
    """For how long each move waited."""
    client, waits = Line(), []
    client("hello")
    for _ in range(50):
        time.sleep(random.uniform(0, 0.05))
        began = now()
        assert client("move").isdigit()
        waits.append(now() - began)
    return waits


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE, loop=False), 9000))
    with ThreadPoolExecutor(8) as pool:
        typical = statistics.median(sum(pool.map(play, range(8 if trigger else 1)), []))
    say(f"the typical move waits for {typical * 1000:.0f} ms")
    return typical > 0.07 and f"the typical move waits for {typical * 1000:.0f} ms, at a tick of 50"


main(scenario)
