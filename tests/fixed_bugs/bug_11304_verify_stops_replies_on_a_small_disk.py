"""`ccr verify` of a guest of 16 GiB under load, on disks of its image plus 130 MiB. `--control` has the same
load, and no verify."""
import threading
import time
from contextlib import suppress

from disk_lib import describe, free_mib, rebuild
from lab import Kv, main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
uint64_t *table, seed = 1, fresh[1 << 16];  // the table is sparse only to spare this machine's memory
extern "C" void ccr_on_start(int, char**) {
  table = (uint64_t*)calloc(16ull << 30, 1);
  for (uint64_t mib = 0; mib < 16384; ++mib) table[mib << 17] = mib + 1;
}
extern "C" void ccr_on_data(ccr_conn conn, const void*, size_t) {
  for (uint64_t& word : fresh) word = (seed = seed * 6364136223846793005 + 1442695040888963407) ^ seed >> 29;
  ccr_send(conn, "+OK\r\n", 5);
}
"""


def scenario(lab, trigger):
    rebuild(lab, disks={host: "200M" for host in lab.hosts}, overcommit=True)
    lab.create(memory="17GiB", program=(lab.guest(GUEST),))
    say(describe(lab), "free MiB:", [free_mib(lab, host) for host in lab.hosts])
    kv, heard = Kv(timeout=100), [now()]

    def load():  # about 50 MB a second
        with suppress(OSError):
            while kv("X"):
                heard[0] = now()
                time.sleep(0.008)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(5)
    verify = threading.Thread(
        target=lambda: (
            say("verify:", str(lab.ccr("verify", "kv", timeout=90))[-150:]) if trigger else time.sleep(20)
        ),
        daemon=True,
    )
    verify.start()
    worst, said = 0, ""
    while verify.is_alive() and worst < 8:
        if now() - heard[0] > worst:
            worst, said = now() - heard[0], lab.ccr("status", "kv")[1]
        time.sleep(0.2)
    say(f"longest wait {worst:.1f} s;", said)
    if worst > 2:
        return f"no reply came for {worst:.1f} s while `ccr verify` ran"


main(scenario)
