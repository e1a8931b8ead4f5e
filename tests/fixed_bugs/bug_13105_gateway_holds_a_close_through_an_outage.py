"""R7: after an outage the guest learns which connections have ended before any input that came later.

Every host loses power, and the gateways run on. Meanwhile one client writes and closes, and 2 s later another
asks at the same gateway how many have left. Trigger: the first has written 20 KB, which is more than its
ration. In the control it has written 100 bytes."""
import socket
import time

from lab import main, say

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
    lab.create(memory="64MiB", program=(lab.guest(GUEST),))
    leaver, asker = (socket.create_connection(("127.0.0.1", 9000), 90) for _ in range(2))
    assert ask(leaver) == ask(asker) == b"0"
    time.sleep(1)
    lab.kill(*lab.hosts)
    leaver.sendall(b"x" * (20_000 if trigger else 100))
    leaver.close()
    time.sleep(2)
    asker.sendall(b"?")
    lab.start(*lab.hosts)
    first = asker.recv(1)
    time.sleep(3)
    later = ask(asker)
    say("clients that had left:", first, "and 3 s later:", later)
    if first != b"1":
        return "a request was served before the close of a client that had left 2 s earlier, in the outage"


main(scenario, hosts=5)
