"""The primary's host freezes. Before the takeover a client sends a last request and dies, so its kernel
resets the connection."""
import signal
import socket
import struct
import time

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import main, now, say, until


GUEST = r"""
#include <ccr/guest.h>
static char open_now = '0';
void ccr_on_open(ccr_conn) { ++open_now; }
void ccr_on_close(ccr_conn) { --open_now; }
void ccr_on_data(ccr_conn conn, const void* data, size_t) { if (*(const char*)data == '?') ccr_send(conn, &open_now, 1); }
"""  # noqa: E501


def dial(port, patience):
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # as when a process dies with unread input
    s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    s.settimeout(patience), s.bind((ETCD, port)), s.connect((SERVICE, 9000))
    return s


def count(s):
    s.sendall(b"?")
    return int(s.recv(1))


def scenario(lab, trigger):
    machines(lab)
    create_at_address(lab, program=(lab.guest(GUEST),))
    assert lab.protected()
    watcher, leaver = dial(0, 10), dial(20000, 10)
    assert count(leaver) == 2
    time.sleep(1.5)
    lab.signal(lab.status()["primary"], signal.SIGSTOP)
    time.sleep(0.01)
    if trigger:
        leaver.sendall(b"order")
    leaver.close()
    left = now()
    heard = until(lambda: count(watcher) == 1, 5)
    if heard:
        return say(f"the guest heard of the end after {now() - left:.1f} s")
    say(lab.status()["state"], "and the guest still takes the connection for open")
    try:
        dial(20000, 15).close()
        again = "can connect"
    except OSError as error:
        again = f"cannot connect in 15 s ({error!r})"
    until(lambda: count(watcher) == 1, 90)
    return (
        f"the guest heard of the client's reset after {now() - left:.0f} s, and meanwhile the client"
        f" {again} from its port"
    )


main(scenario, hosts=0)
