"""D6, R7: after an outage the guest first learns which clients have left.

Every host loses power. Meanwhile one client of an address writes and closes, and 2 s later another asks how
many have left. Trigger: the first has written 300 KB, which is more than the window. In the control it has
written 100 KB."""
import socket
import time

from address_lib import SERVICE, create_at_address, machines, plug, unplug
from lab import main, say

SO_SNDBUFFORCE = 32
GUEST = r"""
#include <ccr/guest.h>
static char left = '0';
extern "C" void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  if (*static_cast<const char*>(data) == '?') ccr_send(conn, &left, 1);
}
extern "C" void ccr_on_close(ccr_conn) { ++left; }
"""


def ask(client):
    client.sendall(b"?")
    return client.recv(1)


def scenario(lab, trigger):
    machines(lab)
    create_at_address(lab, memory="64MiB", program=(lab.guest(GUEST),))
    leaver, asker = (socket.create_connection((SERVICE, 9000), 90) for _ in range(2))
    leaver.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
    assert ask(leaver) == ask(asker) == b"0"
    time.sleep(1)
    for host in lab.hosts:
        unplug(host)
    lab.kill(*lab.hosts)
    leaver.sendall(b"x" * (300_000 if trigger else 100_000))
    leaver.close()
    time.sleep(2)
    asker.sendall(b"?")
    for host in lab.hosts:
        plug(host)
    lab.start(*lab.hosts)
    first = asker.recv(1)
    time.sleep(3)
    later = ask(asker)
    say("clients that had left:", first, "and 3 s later:", later)
    if first != b"1":
        return "a request was served before the close of a client that had left 2 s earlier, in the outage"


main(scenario, hosts=0)
