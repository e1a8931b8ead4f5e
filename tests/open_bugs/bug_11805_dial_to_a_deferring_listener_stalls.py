"""A guest dials a server whose listener has TCP_DEFER_ACCEPT, as Apache's has by default, and sends a
request."""
import socket
import threading

from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
#include <string>
static ccr_conn client, peer;
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  if (conn == peer) return ccr_send(client, data, size);
  client = conn;
  peer = ccr_connect(("10.98.0.1:" + std::string(static_cast<const char*>(data), size)).c_str());
  ccr_send(peer, "request\n", 8);
}
void ccr_on_close(ccr_conn conn) { if (conn == peer) ccr_send(client, "closed\n", 7); }
"""


def serve(listener):
    while True:
        s = listener.accept()[0]
        s.sendall(b"answer to " + s.recv(100))


def scenario(lab, trigger):
    machines(lab)
    create_at_address(
        lab, program=(lab.guest(GUEST),), flags=("--connect", f"{ETCD}:4030", "--connect", f"{ETCD}:4060")
    )
    assert lab.protected()
    found = []
    for seconds in (30, 60):
        listener = socket.create_server((ETCD, 4000 + seconds))
        if trigger:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, seconds)
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        began, plain = now(), socket.create_connection(listener.getsockname(), 5)
        plain.sendall(b"request\n")
        say(f"an ordinary client: {plain.recv(100)} after {now() - began:.3f} s")
        began, s = now(), socket.create_connection((SERVICE, 9000), 75)
        s.sendall(b"%d" % (4000 + seconds))
        answer = s.recv(100)
        say(
            text := f"with TCP_DEFER_ACCEPT of {seconds} s the guest got {answer} after {now() - began:.1f} s"
        )
        if answer != b"answer to request\n" or now() - began > 3:
            found.append(text)
    return "; ".join(found)


main(scenario, hosts=0)
