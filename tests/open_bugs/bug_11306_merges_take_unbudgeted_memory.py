"""Twenty witnesses on a host with `--memory 64MiB` get a short disk. `--control` leaves the disk its room."""
import re
import time
from pathlib import Path

from disk_lib import fill_disk, free_mib, rebuild
from lab import Kv, main, now, say, until


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
uint64_t *table, seed = 1;  // 256 MiB, of which every eighth page is in use
extern "C" void ccr_on_start(int, char**) { table = (uint64_t*)calloc(256 << 20, 1); }
extern "C" void ccr_on_data(ccr_conn, const void*, size_t) { ccr_set_timer(1000000); }
extern "C" void ccr_on_timer() {
  for (int i = 0; i < 1500; ++i) {
    seed = seed * 6364136223846793005 + 1442695040888963407;
    table[(seed >> 51) * 4096 + (seed >> 30) % 128] = seed;
  }
  ccr_set_timer(20000000);
}
"""
ALLOWED = 64 + 256 + 64 + 128  # docs/sizing.md: --memory, a burst, witnesses, and the rest


def mib(lab, host):
    return (
        int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{lab.processes[host]['pid']}/status").read_text())[1])
        >> 10
    )


def scenario(lab, trigger):
    rebuild(lab, {"host3": ("--roles", "witness", "--memory", "64MiB")}, {"host3": "3G"}, overcommit=True)
    guest = lab.guest(GUEST)
    for n in range(20):
        lab.create(f"w{n}", 9000 + n, "300MiB", program=(guest,))
    clients = [Kv(9000 + n) for n in range(20)]
    for client in clients:
        client.send("go")
    until(lambda: free_mib(lab, "host3") < 2000, 60)
    say("host3 holds", mib(lab, "host3"), "MiB, and has", free_mib(lab, "host3"), "of disk free")
    if trigger:
        fill_disk(lab, "host3", leave=400 << 20)
    most, end = 0, now() + 20
    while now() < end:
        most = max(most, mib(lab, "host3"))
        time.sleep(0.05)
    say("at most", most, "MiB;", lab.ccr("status")[1].splitlines()[-1])
    if most > ALLOWED:
        return (
            f"a host with --memory 64MiB and no primary or standby held {most} MiB, where docs/sizing.md"
            f" allows {ALLOWED}"
        )


main(scenario, hosts=5)
