"""A7, D6: replies resume at most 2 s after etcd is back, and the guest waits only for input that is missing.

A client of an address outlives a switchover. Later a request crashes the guest while etcd is away for 3 s,
which counts as an outage. Trigger: the client has sent over 2 GiB since the switchover. In the control it has
sent 100 MiB. It is idle in both, and all its input is answered."""
import signal
import socket
import time
from contextlib import suppress

from address_lib import SERVICE, create_at_address, machines
from lab import main, now, say

GUEST = r"""
#include <ccr/guest.h>
extern "C" void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const char last = static_cast<const char*>(data)[size - 1];
  if (last == '!') __builtin_trap();
  if (last == '?') ccr_send(conn, "+", 1);
}
"""


def ask(client):
    client.sendall(b"?")
    return client.recv(1)


def scenario(lab, trigger):
    machines(lab, flags=("--no-move-back",))
    create_at_address(lab, memory="64MiB", program=(lab.guest(GUEST),))
    feed, other, culprit = (socket.create_connection((SERVICE, 9000), 30) for _ in range(3))
    assert ask(feed) == ask(other) == ask(culprit) == b"+"
    assert lab.ccr("switchover", "kv")[0] == 0
    for _ in range(2100 if trigger else 100):
        feed.sendall(bytes(1 << 20))
    assert ask(feed) == b"+" and lab.protected()
    say("term", lab.status()["term"])
    lab.signal("etcd1", signal.SIGSTOP)
    culprit.sendall(b"!")
    time.sleep(3)
    lab.signal("etcd1", signal.SIGCONT)
    began = now()
    other.settimeout(20)
    with suppress(TimeoutError):
        ask(other)
    waited, row = now() - began, lab.status()
    say(f"waited {waited:.1f} s", lab.ccr("events", "kv", "-n", 12)[1])
    if waited > 10:
        return f"{waited:.0f} s after etcd's return nobody is served: {row['state']}, {row['reason']}"


main(scenario, hosts=0)
