"""A guest sends a snapshot of 1 MB to 1,000 subscribers by `ccr_send_many`, once. All read at once, and
nothing fails."""
import selectors
import socket
import threading
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
#include <vector>
static std::vector<ccr_conn> subscribers;
static char block[40000];
void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  const char request = *(const char*)data;
  if (request == 's') subscribers.push_back(conn);
  if (request != '!') return ccr_send(conn, "+\r\n", 3);
  for (int i = 0; i < ((const char*)data)[1]; ++i) ccr_send_many(subscribers.data(), subscribers.size(), block, sizeof block);
}
"""  # noqa: E501
COUNT = 1000


def scenario(lab, trigger):
    machines(lab, disk="2G")
    create_at_address(lab, program=(lab.guest(GUEST),), memory="256MiB")
    assert lab.protected()
    blocks, waiting, left, waits, lost = 25 if trigger else 1, selectors.DefaultSelector(), {}, [0], 0
    for _ in range(COUNT):
        s = socket.create_connection((SERVICE, 9000), 10)
        s.sendall(b"s"), s.recv(3), waiting.register(s, selectors.EVENT_READ)
        left[s] = blocks * 40000
    bystander, term, end = Kv(ip=SERVICE, timeout=60), lab.status()["term"], now() + 40

    def ping():
        while now() < end:
            began = now()
            bystander("PING"), waits.append(now() - began), time.sleep(0.01)

    threading.Thread(target=ping, daemon=True).start()
    s.sendall(b"!" + bytes([blocks]))
    while left and now() < end:
        for key, _ in waiting.select(1):
            try:
                left[key.fileobj] -= len(key.fileobj.recv(1 << 20))
            except OSError:
                left[key.fileobj], lost = 0, lost + 1
            if not left[key.fileobj]:
                waiting.unregister(key.fileobj), left.pop(key.fileobj)
    time.sleep(3)
    takeovers = [line for line in lab.ccr("events")[1].splitlines() if "became primary" in line][term:]
    say("\n".join(takeovers))
    say(
        text := (
            f"with no fault there were {len(takeovers)} takeovers, another client waited {max(waits):.1f} "
            f"s, {lost} subscribers were reset and {len(left)} lack their snapshot after 40 s"
        )
    )
    return (takeovers or lost or left) and text


main(scenario, hosts=0)
