"""A client with a fixed source port uploads, reconnects, and stays quiet. Then the workload switches over."""
import socket
import struct
import time

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <map>
static std::map<ccr_conn, unsigned long> got;
static unsigned long total;
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {  // counts each x, and answers ? and !
  for (size_t i = 0; i < size; ++i) {
    const char c = static_cast<const char*>(data)[i];
    if (c == 'x') { ++total; ++got[conn]; continue; }
    char text[32];
    ccr_send(conn, text, snprintf(text, sizeof text, "%lu\n", c == '?' ? got[conn] : total));
  }
}
void ccr_on_close(ccr_conn conn) { got.erase(conn); }
"""
CLIENTS, SIZE = 4, 1_000_000


def dial(port):
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # or TIME-WAIT would keep its port
    s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    s.settimeout(4)
    s.bind((ETCD, port))
    s.connect((SERVICE, 9000))
    return s


def ask(s, request):
    s.sendall(request)
    return int(s.recv(32))


def scenario(lab, trigger):
    machines(lab)
    create_at_address(lab, program=(lab.guest(GUEST),))
    sent = resets = rounds = 0
    end = now() + 140
    while now() < end and rounds < 130:
        assert lab.protected(), lab.status()
        rounds += 1
        quiet = []
        for port in range(20000 + 100 * rounds, 20000 + 100 * rounds + CLIENTS):
            with dial(port) as s:
                assert ask(s, b"x" * SIZE + b"?") == SIZE
                sent += SIZE
            quiet.append(dial(port if trigger else port + 50))
        time.sleep(0.05)
        code, text = lab.ccr("switchover", "kv", "--no-wait")
        assert code == 0, text
        time.sleep(0.15)
        with dial(0) as s:
            total = ask(s, b"!")
        lost = 0
        for s in quiet:
            try:
                assert ask(s, b"?") == 0
            except ConnectionError:
                lost += 1
            except TimeoutError:
                say("no answer on", s.getsockname())
            s.close()
        resets += lost
        say(
            f"switchover {rounds}: {lost} of {CLIENTS} reset; clients sent {sent} bytes, and the guest got"
            f" {total}"
        )
        if total != sent:
            return (
                f"after {rounds} switchovers the guest has got {total - sent} bytes twice, the second time on"
                f" a connection that never sent them, and {resets} of {rounds * CLIENTS} connections were"
                " reset"
            )
    return resets and f"{resets} of {rounds * CLIENTS} connections were reset by a switchover"


main(scenario, hosts=0)
