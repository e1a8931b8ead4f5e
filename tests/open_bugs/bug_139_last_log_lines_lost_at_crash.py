"""What a guest writes to standard error reaches `ccr logs`.

Trigger: a callback prints 600 lines (60 KB), then its reason for giving up, and aborts. In the control it
does not abort.
"""

import socket
from contextlib import suppress

from lab import main, until


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <cstdlib>

void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  for (int line = 0; line < 600; ++line) fprintf(stderr, "state %04d %088d\n", line, 0);
  fputs("FATAL: the books do not balance\n", stderr);
  if (*static_cast<const char*>(data) == 'a') abort();
  ccr_send(conn, "ok", 2);
}
"""


def scenario(lab, trigger):
    lab.create("noisy", memory="64MiB", program=(lab.guest(SOURCE),))
    client = socket.create_connection(("127.0.0.1", 9000), 20)
    client.sendall(b"a" if trigger else b"-")
    with suppress(ConnectionError):
        client.recv(16)
    if until(lambda: "FATAL" in lab.ccr("logs", "noisy")[1], 5):
        return None
    return (
        "the guest's last line is not in `ccr logs`, which ends with: "
        + lab.ccr("logs", "noisy")[1].splitlines()[-1][:20]
    )


main(scenario)
