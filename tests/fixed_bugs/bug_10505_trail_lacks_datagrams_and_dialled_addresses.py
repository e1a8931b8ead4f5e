"""R7: `replies` prints all released output, with its address.

Trigger: the guest sends to a peer that it has just dialled, and publishes a datagram. The control sends once
it is connected, and publishes nothing."""
import socket
import time

from archive_lib import archiver, await_well, stamp
from lab import main
from site_lib import ask, run


GUEST = r"""
#include <ccr/guest.h>
static ccr_conn peer;
void ccr_on_open(ccr_conn conn) { if (conn == peer && !AT_ONCE) ccr_send(peer, "ORDER", 5); }
void ccr_on_data(ccr_conn conn, const void*, size_t) {
  peer = ccr_connect("127.0.0.1:5555");
  if (AT_ONCE) ccr_send(peer, "ORDER", 5), ccr_publish(nullptr, "QUOTE", 5);
  ccr_send(conn, "OK\n", 3);
}
"""


def scenario(lab, trigger):
    url, peer, feed = (
        lab.dir / "vault/kv",
        socket.create_server(("127.0.0.1", 5555)),
        socket.socket(type=socket.SOCK_DGRAM),
    )
    feed.bind(("127.0.0.1", 4000)), feed.settimeout(10), peer.settimeout(10)
    lab.create(
        memory="32MiB",
        flags=["--connect", "127.0.0.1:5555", "--publish", "127.0.0.1:4000"],
        program=[lab.guest(GUEST, f"-DAT_ONCE={int(trigger)}")],
    )
    archiver(lab, url.parent)
    await_well(lab)
    ask(9000, "127.0.0.1")
    assert peer.accept()[0].recv(5) == b"ORDER" and (not trigger or feed.recv(5) == b"QUOTE")
    time.sleep(1)
    code, text = run(lab, "replies", url, "--until", stamp(), must=False)
    faults = ["the order's line has no address"] * ("127.0.0.1:5555 ORDER" not in text)
    faults += ["the datagram is not in it, and nothing says so"] * (
        trigger and "QUOTE" not in text and "datagram" not in text
    )
    return code == 0 and faults and f"`replies` exits 0, but {', and '.join(faults)}"


main(scenario, hosts=5)
