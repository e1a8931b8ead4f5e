"""A callback that never returns is a crash of its guest, and must not take its host down.

Trigger: one request sends a guest of 64 MiB into an endless loop of ccr_send. Each host has `--memory
512MiB` and a disk of 512 MiB. The script stops as soon as a host has 2 GiB of private memory, where a
real one would go on until the kernel kills it. In the control the endless loop sends nothing.
"""

import socket
import time
from contextlib import suppress
from pathlib import Path

from lab import main, now


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdint>
#include <cstdio>
static uint64_t count;
static char page[4096];
void ccr_on_data(ccr_conn c, const void* data, size_t) {
  const char what = *(const char*)data;
  for (volatile bool again = what == 'S' || what == 'H'; again;)
    if (what == 'S') ccr_send(c, page, sizeof page);
  char line[32];
  ccr_send(c, line, snprintf(line, sizeof line, "%lu\n", what == '+' ? ++count : count));
}
"""


def ask(link, letter):
    link.sendall(letter)
    return int(link.recv(32))


def private_mib(pid):
    """Nothing if the process has ended."""
    with suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("RssAnon"):
                return int(line.split()[1]) >> 10


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        lab.mount(lab.data(host), "512M")
    lab.start(*lab.hosts, after=("--memory", "512MiB"))
    time.sleep(2)
    lab.create(program=(lab.guest(SOURCE),), memory="64MiB")
    good = socket.create_connection(("127.0.0.1", 9000), 10)
    told = [ask(good, b"+") for _ in range(100)][-1]

    bad = socket.create_connection(("127.0.0.2", 9000), 10)
    bad.sendall(b"S" if trigger else b"H")
    began = now()
    time.sleep(1)
    good.sendall(b"?")
    good.settimeout(0.1)
    while now() - began < 90:
        for host in lab.hosts:
            size = private_mib(lab.processes[host]["pid"])
            if size is None:
                return f"{host} has died"
            if size > 2048:
                status = lab.status()
                return (
                    f"after {now() - began:.0f} s {host} has {size} MiB of private memory and still grows;"
                    f" state {status['state']}, crash {status.get('crash')}"
                )
        with suppress(TimeoutError):
            got = good.recv(32)
            return got != b"%d\n" % told and f"the client was told {told}, and now gets {got}"
    return "another client has had no answer for 90 s"


main(scenario)
