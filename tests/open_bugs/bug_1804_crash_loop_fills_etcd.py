#!/usr/bin/env python3
"""Bug 1804: one workload's crashing request takes no failover from the others.

Trigger: a client repeats a request that crashes its guest. etcd has 1/128 of its default quota here, so a
minute stands for two hours. It shows on fast machines only.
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
    return full and f"etcd was full after {requests} requests, and another workload then waited {wait:.0f} s"


main(scenario, hosts=4)
