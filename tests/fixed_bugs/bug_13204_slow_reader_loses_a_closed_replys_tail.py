"""A guest's close sends all the rest before the end of file, to a client that goes on reading.

Trigger: the workload has an address. The guest sends a report and closes, and its client reads that in small
steps, with Linux's default buffers, for over two minutes. In the control a gateway serves it."""
import socket
import time

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import BIN, main, now, say

GUEST = r"""
#include <ccr/guest.h>
static char report[30000000];
void ccr_on_data(ccr_conn conn, const void*, size_t) { ccr_send(conn, report, sizeof report); ccr_close(conn); }
"""  # noqa: E501
SIZE, QUICK = 30_000_000, 10_000_000


def scenario(lab, trigger):
    machines(lab)
    program = (lab.guest(GUEST),)
    if trigger:
        create_at_address(lab, program=program)
    else:
        lab.spawn([BIN / "ccr", "gateway", "--name", "gateway1", "--bind", ETCD], "c/gateway1.log")
        time.sleep(1)
        lab.create(program=program)
    client = socket.create_connection((SERVICE if trigger else ETCD, 9000), 10)
    client.sendall(b"?")
    got = 0
    try:
        while got < QUICK:
            got += len(client.recv(1 << 20))
        end = now() + 135
        while now() < end:  # it stores a record of 100 bytes five times a second
            got += len(client.recv(100))
            time.sleep(0.2)
        while more := client.recv(1 << 20):
            got += len(more)
    except ConnectionResetError:
        say("the primary's log ends with:", lab.log("host1", 2))
        return f"a client that never stopped reading for over 0.2 s was reset after {got} of {SIZE} bytes"
    assert got == SIZE


main(scenario, hosts=0)
