"""A timer that crashes the guest twice leaves the workload `down`, with its copies kept, until
`recover`.

Trigger: the timer rewrites 200 MiB and then aborts. Hosts have links of 80 Mbit/s, so it waits for the
link for about 20 s on the way. In the control the links are fast.
"""

import socket
import time

from lab import main, say, until


SOURCE = r"""
#include <ccr/guest.h>
#include <stdlib.h>
static unsigned long* volatile table;
extern "C" void ccr_on_timer() {
  const size_t words = (200 << 20) / 8;
  volatile unsigned long* filled = table = static_cast<unsigned long*>(malloc(words * 8));
  for (unsigned long i = 0, x = 1; i < words; ++i) x ^= x << 13, x ^= x >> 7, x ^= x << 17, filled[i] = x;
  abort();
}
extern "C" void ccr_on_data(ccr_conn conn, const void*, size_t) {
  ccr_set_timer(300'000'000);
  ccr_send(conn, "ok", 2);
}
"""


def scenario(lab, trigger):
    if trigger:
        lab.kill(*lab.hosts)
        lab.start(*lab.hosts, after=("--uplink", "80Mbit"))
        time.sleep(1)
    lab.create(memory="256MiB", program=(lab.guest(SOURCE),))
    link = socket.create_connection(("127.0.0.1", 9000), 20)
    link.sendall(b"x")
    assert link.recv(2) == b"ok"

    def crashes():
        return (lab.status().get("crash") or {}).get("count", 0)

    until(lambda: crashes() >= 4, 100 if trigger else 30)
    status = lab.status()
    say(crashes(), "crashes;", status["state"], status["reason"])
    return (
        crashes() > 2
        and f"the timer has crashed the guest {crashes()} times, "
        f"and it is {status['state']} in term {status['term']}"
    )


main(scenario)
