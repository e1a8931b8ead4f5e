"""Only the end of its host, its power or its memory destroys a standby's copy.

Trigger: the disk of the standby's host is full, and one callback writes 64 MiB. The control leaves room
on that disk.
"""

import socket
import time

from lab import main, say, sh


SOURCE = r"""
#include <ccr/guest.h>
#include <stdint.h>
static uint64_t table[8 << 20], state = 1;
extern "C" void ccr_on_data(ccr_conn conn, const void*, size_t) {
  for (uint64_t& word : table) word = state = state * 6364136223846793005 + 1442695040888963407;
  ccr_send(conn, &table[state >> 41], 1);
}
"""


def scenario(lab, trigger):
    disk = lab.data("host2")
    lab.kill("host2")
    lab.mount(disk, "256M")
    lab.start("host2")
    time.sleep(2)
    lab.create(program=(lab.guest(SOURCE),))
    if trigger:
        sh("dd", "if=/dev/zero", f"of={disk}/other", "bs=1M")
    time.sleep(2)
    if not lab.protected(seconds=5):
        return say("it does not claim to be protected:", lab.status()["reason"])
    before = lab.ccr("events", "kv")[1]
    client = socket.create_connection(("127.0.0.1", 9000), 30)
    client.sendall(b"x")
    client.recv(1)
    time.sleep(2)
    events = lab.ccr("events", "kv")[1][len(before):]
    say(events)
    return (
        "No space left" in events
        and "resync" in events
        and "a full disk ended the standby's copy, and it had to be filled anew"
    )


main(scenario)
