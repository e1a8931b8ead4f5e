"""One workload's crashing request must not take failover away from all the others.

Trigger: one client of another workload reconnects and repeats a request that crashes its guest, as a
client that retries does. etcd has a quota of 16 MiB here, 1/128 of its default, so that a minute stands
for two hours, the most history that the manual's compaction keeps. In the control the request is
harmless.
"""

import socket
import time
from contextlib import suppress

from lab import Counter, main, now, say, sh


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdlib>
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  if (*static_cast<const char*>(data) == 'x') abort();
  ccr_send(conn, data, size);
}
"""


def scenario(lab, trigger):
    for name in ("etcd1", "etcd2", "etcd3"):
        lab.kill(name)
        lab.start(name, after=("--quota-backend-bytes", 16 << 20))
        time.sleep(1)
    lab.create()
    lab.create("other", 9001, "64MiB", program=[lab.guest(SOURCE)])
    counter, began, requests = Counter(), now(), 0

    def is_full():
        return (
            "NOSPACE"
            in sh(
                "etcdctl",
                "--endpoints",
                lab.env["CCR_ETCD"],
                "alarm",
                "list",
                env={**lab.env, "ETCDCTL_API": "3"},
            ).stdout
        )

    while now() - began < 85 and not (requests % 10 == 0 and is_full()):
        requests += 1
        with suppress(OSError), socket.create_connection(("127.0.0.1", 9001), 1) as link:
            link.sendall(b"x" if trigger else b"y")
            link.recv(1)
        time.sleep(0 if trigger else 0.1)
    took, full = now() - began, is_full()
    counter.worst()
    lab.kill("host1")
    time.sleep(10)
    wait = counter.worst()
    say(
        f"{requests} requests in {took:.0f} s; etcd full: {full}; the innocent workload then waited"
        f" {wait:.1f} s"
    )
    return (
        full
        and f"etcd was full after {requests} requests in {took:.0f} s, "
        f"and another workload had no reply for {wait:.0f} s after a kill"
    )


main(scenario, hosts=4)
