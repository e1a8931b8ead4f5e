"""A workload publishes to two receivers on its subnet, and the machine of one is off. The other must get
every datagram, and a switchover may cost it only those of the last few epochs. In the control both machines
are on."""
import socket
import threading
import time

from address_lib import ETCD, SERVICE, add_namespace, create_at_address, ip, machines
from lab import Kv, main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
static unsigned long count;
void ccr_on_data(ccr_conn conn, const void*, size_t size) {
  for (char text[32]; size > 0; --size) {
    const int length = snprintf(text, sizeof text, "%lu\n", ++count);
    ccr_publish(nullptr, text, length);
    ccr_send(conn, text, length);
  }
}
"""


def scenario(lab, trigger):
    machines(lab)
    add_namespace(lab, "receiver", "10.98.0.50")
    receiver, got = socket.socket(type=socket.SOCK_DGRAM), {}
    receiver.setsockopt(socket.SOL_SOCKET, 33, 1 << 24), receiver.bind((ETCD, 4000))  # SO_RCVBUFFORCE
    threading.Thread(
        target=lambda: [got.setdefault(int(receiver.recv(99)), now()) for _ in range(1 << 20)], daemon=True
    ).start()
    if trigger:
        ip("link del receiver")
    create_at_address(
        lab,
        memory="64MiB",
        flags=("--publish", f"{ETCD}:4000", "--publish", "10.98.0.50:4000"),
        program=(lab.guest(GUEST),),
    )
    client, told, end = Kv(ip=SERVICE), {}, now() + 15
    while now() < end:
        client.socket.sendall(b"x"), told.setdefault(int(client.file.readline()), now()), time.sleep(0.001)
    time.sleep(1)
    late = max(got.get(n, now()) - when for n, when in told.items())
    say(
        f"{len(told)} replies, each of its own epoch; {len(got)} datagrams, up to {late:.1f} s late;",
        lab.status()["state"],
        "and --check gives",
        lab.ccr("status", "--check")[0],
    )
    assert lab.ccr("switchover", "kv")[0] == 0
    time.sleep(5)
    lost = [n for n in told if n not in got]
    say(lab.ccr("events", "kv")[1])
    if len(lost) > 20 or late > 2:
        return (
            f"the sound receiver got datagrams up to {late:.1f} s after their replies, and a switchover a"
            f" second after the last reply dropped those of {len(lost)} of {len(told)} epochs"
        )


main(scenario, hosts=0)
