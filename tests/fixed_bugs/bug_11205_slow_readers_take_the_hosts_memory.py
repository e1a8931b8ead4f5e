"""Six clients of an address are 50 MiB behind each, under --client-buffer. No fault. --control: they read."""
import time
from pathlib import Path

from address_lib import create_at_address, machines
from lab import main, say
from load_lib import fall_behind, memory_mib


MEMORY, BEYOND = 256, 256 + 64 + 128  # MiB: --memory, and what docs/sizing.md allows on top


def scenario(lab, trigger):
    machines(lab, disk="1500M", flags=("--memory", f"{MEMORY}MiB"))
    create_at_address(lab, memory="128MiB")
    behind = fall_behind(6, 50, reads=not trigger, may_be_reset=True)  # if the hosts have no room
    time.sleep(25)
    peaks = {
        host: (
            int(Path(f"/proc/{lab.processes[host]['pid']}/status").read_text().split("VmHWM:")[1].split()[0])
            >> 10
        )
        for host in lab.hosts
    }
    say(
        "peaks in MiB:",
        peaks,
        "now:",
        {host: memory_mib(lab, host) for host in lab.hosts},
        lab.status()["state"],
        len(behind),
    )
    over = {host: peak for host, peak in peaks.items() if peak > MEMORY + BEYOND}
    if over:
        return (
            f"with 300 MiB unread, hosts of --memory {MEMORY}MiB took {over} MiB, where {MEMORY + BEYOND} are"
            " allowed"
        )


main(scenario, hosts=0)
