"""A client that is 2 ms away reads a reply of 100 MB steadily, and the workload switches over. `--kill` kills
the primary's host instead."""
import sys
import threading
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, now, say
from far_client_lib import far_machine, socket_in


GUEST = r"""
#include <ccr/guest.h>
static char block[1000000];
void ccr_on_data(ccr_conn conn, const void*, size_t) {
  for (int i = 0; i < 100; ++i) ccr_send(conn, block, sizeof block);
}
"""
SIZE, RATE = 100_000_000, 6e6


def scenario(lab, trigger):
    machines(lab)
    create_at_address(lab, program=(lab.guest(GUEST),))
    s = socket_in(far_machine(lab))
    assert lab.protected()
    s.settimeout(20), s.connect((SERVICE, 9000)), s.sendall(b"?")

    def move():
        time.sleep(2)
        assert lab.protected()
        say("moving, with", SIZE - got, "bytes to go")
        lab.kill(lab.status()["primary"]) if "--kill" in sys.argv else say(*lab.ccr("switchover", "kv"))

    got, began = len(s.recv(1)), now()
    mover = threading.Thread(target=move if trigger else None)
    mover.start()
    try:
        while got < SIZE and (data := s.recv(1 << 16)):
            got += len(data)
            time.sleep(max(0, began + got / RATE - now()))
    except OSError as error:
        mover.join()
        why = [
            line for host in lab.hosts for line in lab.log(host, 200).splitlines() if "disconnected" in line
        ]
        return f"a client that never stopped reading got {error!r} after {got} of {SIZE} bytes. {why}"
    return got != SIZE and f"the reply ended after {got} of {SIZE} bytes"


main(scenario, hosts=0)
