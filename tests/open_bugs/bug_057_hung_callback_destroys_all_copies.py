"""A guest that hangs restarts from its last epoch, and no confirmed reply is lost to that.

Trigger: one request sends the guest into an endless loop that keeps rewriting a table of 64 MiB. No node
is killed, paused or cut off. Each host has a disk of 256 MiB or more for this one workload of 128 MiB. In
the control the endless loop writes nothing.
"""

import socket
import time
from contextlib import suppress

from lab import main, say, until


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
static const size_t kWords = (64 << 20) / 8;
static uint64_t count, *table, seed = 1;
void ccr_on_start(int, char**) { table = (uint64_t*)calloc(kWords, 8); }
void ccr_on_data(ccr_conn c, const void* data, size_t) {
  const char what = *(const char*)data;
  for (volatile bool again = what == 'W' || what == 'H'; again;)
    for (size_t i = 0; what == 'W' && i < kWords; ++i)
      table[i] = seed = seed * 6364136223846793005 + 1442695040888963407;
  char line[32];
  ccr_send(c, line, snprintf(line, sizeof line, "%lu\n", what == '+' ? ++count : count));
}
"""


def ask(link, letter):
    link.sendall(letter)
    return int(link.recv(32))


def read_count():
    with suppress(OSError, ValueError):
        return [ask(socket.create_connection(("127.0.0.1", 9000), 3), b"?")]


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    for host, size in zip(lab.hosts, ("256M", "768M", "256M")):
        lab.mount(lab.data(host), size)
    lab.start(*lab.hosts)
    time.sleep(2)
    lab.create(program=(lab.guest(SOURCE),), memory="128MiB")
    good = socket.create_connection(("127.0.0.1", 9000), 10)
    told = [ask(good, b"+") for _ in range(100)][-1]

    bad = socket.create_connection(("127.0.0.2", 9000), 10)
    bad.sendall(b"W" if trigger else b"H")
    time.sleep(1)
    got = until(read_count, 70)
    if got == [told]:
        return None
    say("status:", lab.status())
    say(
        "files on the hosts:",
        [
            str(p.relative_to(lab.dir))
            for h in lab.hosts
            for kind in ("witness", "bridges")
            for p in lab.data(h).glob(kind + "/*")
        ],
    )
    say("recover --force:", lab.ccr("recover", "kv", "--force", timeout=15))
    return f"the client was told {told}; 70 s after one hung request it gets {got[0] if got else 'no answer'}"


main(scenario)
