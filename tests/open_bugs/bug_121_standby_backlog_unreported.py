"""While status says `protected`, the primary's death costs under 1 s.

Trigger: the guest updates one byte on each of many pages, which compresses very well. For 60 s the
standby's host is short of CPU: it runs about 1 ms in 11, so no pause is near the 25 ms of a stall (B8).
It then runs freely, and the primary is killed, if the state is `protected`. Slowing the guest, replacing
the standby or reporting another state is right. The control has the same load, and a standby that runs
freely throughout.
"""

import signal
import threading
import time

from lab import Counter, main, now, say, until


SOURCE = r"""
#include <ccr/guest.h>
#include <algorithm>
#include <cstdio>
#include <cstdlib>
constexpr size_t kPages = 16384, kPagesInStep = 256;
static char* table;
static size_t next;
static long count;
void ccr_on_start(int, char**) {
  table = (char*)malloc(kPages * 4096);
  ccr_set_timer(0);
}
void ccr_on_timer() {
  const char round = 1 + next / kPages;
  for (size_t n = 0; n < kPagesInStep; ++n) ccr_store(table + next++ % kPages * 4096, &round, 1);
  ccr_set_timer(0);
}
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[32];
  for (auto n = std::count((const char*)data, (const char*)data + size, '*'); n > 0; --n)
    ccr_send(conn, line, sprintf(line, ":%ld\r\n", ++count));
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(lab.guest(SOURCE),))
    client, end, states = Counter(), now() + 60, []

    def starve():
        while now() < end:
            lab.signal("host2", signal.SIGSTOP)
            time.sleep(0.010)
            lab.signal("host2", signal.SIGCONT)
            time.sleep(0.001)

    if trigger:
        threading.Thread(target=starve, daemon=True).start()
    while now() < end:
        time.sleep(1)
        states.append(lab.status()["state"])
    time.sleep(0.1)
    status = lab.status()
    say(
        (
            f"{states.count('protected')} of {len(states)} looks said protected; longest wait"
            f" {client.worst():.2f} s;"
        ),
        "now",
        status["state"],
        status["reason"],
        f"throttled: {status['throttled']!r}",
    )
    if status["state"] != "protected":
        return None
    lab.signal("host1", signal.SIGKILL)
    time.sleep(0.1)
    stuck_at = client.last
    until(lambda: client.last != stuck_at, 40)
    pause = client.worst()
    say(f"pause {pause:.2f} s", client.error or "")
    if pause >= 1 or client.error:
        return f"`protected`, but the primary's death cost {pause:.1f} s {client.error or ''}"


main(scenario)
