"""A guest has sent a reply of 5 MB and closed, and its client is still reading. Then `ccr set --address`, or
with `--delete` `ccr delete`."""
import socket
import sys
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, say


GUEST = r"""
#include <ccr/guest.h>
static char block[5000000];
void ccr_on_save() {}
void ccr_on_load(int, char**) {}
void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  ccr_send(conn, block, sizeof block);
  if (*(const char*)data == 'c') ccr_close(conn);
}
"""


def scenario(lab, trigger):
    machines(lab)
    create_at_address(lab, program=(lab.guest(GUEST),))
    assert lab.protected()
    s, got = socket.create_connection((SERVICE, 9000), 40), 0
    s.sendall(b"c" if trigger else b"k")
    time.sleep(1)
    code, text = (
        lab.ccr("delete", "kv")
        if "--delete" in sys.argv
        else lab.ccr("set", "kv", "--address", "10.98.0.201/24")
    )
    assert code == 0, text
    try:
        while data := s.recv(1 << 16):
            got += len(data)
    except ConnectionResetError:
        return say("the client was reset")
    except TimeoutError:
        return (
            f"the client got {got} of 5000000 bytes, and then neither more, nor an end, nor a reset in 40 s"
        )
    return got != 5_000_000 and f"a clean end after {got} bytes"


main(scenario, hosts=0)
