"""A request that crashes the guest costs only its own connection, also just after the witness's
machine was lost.

Trigger: the request sends 300 KiB, and writes next to nothing, before it crashes. In the control it sends
100 KiB. The primary's and the standby's hosts stay up throughout.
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
static uint64_t count;
static char report[300 << 10];
void ccr_on_data(ccr_conn c, const void* data, size_t) {
  const char what = *(const char*)data;
  if (what == 'L' || what == 'S') {
    ccr_send(c, report, what == 'L' ? 300 << 10 : 100 << 10);
    abort();
  }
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
    lab.create(program=(lab.guest(SOURCE),), memory="64MiB")
    good = socket.create_connection(("127.0.0.1", 9000), 10)
    lab.kill("host3")
    told = [ask(good, b"+") for _ in range(100)][-1]
    time.sleep(3)

    bad = socket.create_connection(("127.0.0.2", 9000), 10)
    bad.sendall(b"L" if trigger else b"S")
    time.sleep(1)
    got = until(read_count, 40)
    if got == [told]:
        return None
    status = lab.status()
    say(status["state"], status["reason"], status.get("crash"))
    say("recover --force:", lab.ccr("recover", "kv", "--force", timeout=15))
    return (
        f"the client was told {told}, and now gets {got[0] if got else 'no answer'}, though only the"
        " witness's host was lost"
    )


main(scenario)
