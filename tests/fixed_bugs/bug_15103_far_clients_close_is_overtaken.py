"""D6, R7: after an outage the guest first learns which clients have left, if they wrote under 256 KiB.

Every host loses power. Meanwhile a client of an address, with a round trip of 250 ms, writes 40 kB and
closes, and 2 s later a near one asks how many have left. Trigger: the address also has 1,000 idle
connections, so that a standing window is 4 kB. The control has none."""
import socket
import time

from address_lib import SERVICE, create_at_address, machines, plug, unplug
from far_client_lib import far_machine, socket_in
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
    machines(lab, disk="1G")
    create_at_address(lab, memory="64MiB", program=(lab.guest(GUEST),))
    asker, *idle = (socket.create_connection((SERVICE, 9000), 90) for _ in range(1 + 1000 * trigger))
    leaver = socket_in(far_machine(lab, delay=0.125))
    leaver.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
    leaver.connect((SERVICE, 9000))
    assert ask(leaver) == ask(asker) == b"0"
    time.sleep(1)
    for host in lab.hosts:
        unplug(host)
    lab.kill(*lab.hosts)
    leaver.sendall(b"x" * 40_000)
    leaver.close()
    time.sleep(2)
    asker.sendall(b"?")
    for host in lab.hosts:
        plug(host)
    lab.start(*lab.hosts)
    first = asker.recv(1)
    time.sleep(4)
    later = ask(asker)
    say(f"beside {len(idle)} idle ones, clients that had left:", first, "and 4 s later:", later)
    assert later == b"1"
    if first != b"1":
        return "a request was served before the close of a client that had left 2 s earlier, in the outage"


main(scenario, hosts=0)
