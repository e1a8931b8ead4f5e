"""A primary's death costs under a second, however long its guest had worked on the open epoch.

Trigger: the primary is killed 2 s into a callback of 3 s. Only the wait beyond those 3 s is counted. The
control kills it as the callback begins.
"""

import socket
import time

from lab import main, now, say

GUEST = r"""
#include <ccr/guest.h>
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  for (const uint64_t end = ccr_now_ns() + 3000000000; ccr_now_ns() < end;) continue;
  ccr_send(conn, data, size);
}
"""


def scenario(lab, trigger):
    lab.create(memory="16MiB", program=(lab.guest(GUEST),))
    client = socket.create_connection(("127.0.0.1", 9000), 30)
    assert lab.protected()
    began = now()
    client.sendall(b"x")
    time.sleep(2 if trigger else 0.05)
    lab.kill("host1")
    assert client.recv(1) == b"x"
    extra = now() - began - 3
    say(f"the failover added {extra:.2f} s")
    return extra > 1 and f"the failover made a client wait {extra:.1f} s longer"


main(scenario)
