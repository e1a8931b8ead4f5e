"""4,500 clients of an address offer more than the guest takes, each with at most 300 kB under way. All read
their replies. --control: 50 clients offer as much."""
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, say
from load_lib import Swarm, memory_mib


MEMORY, BEYOND = 256, 256 + 64 + 128  # MiB: --memory, and what docs/sizing.md allows on top


def scenario(lab, trigger):
    machines(lab, disk="1200M", flags=("--memory", f"{MEMORY}MiB"))
    create_at_address(lab, memory=f"{MEMORY}MiB")
    swarm = Swarm(lab, SERVICE, 4500 if trigger else 50, 60000, padding=15000, depth=20)
    peaks = dict.fromkeys(lab.hosts, 0)
    for _ in range(200):
        time.sleep(0.2)
        peaks = {host: max(peak, memory_mib(lab, host)) for host, peak in peaks.items()}
    status = lab.status()
    say(
        "peaks in MiB, without the images:",
        peaks,
        swarm.take(),
        status["state"],
        "term",
        status["term"],
        status["clients"],
    )
    peaks["host1"] += status["heap_used_bytes"] >> 20
    over = {host: peak for host, peak in peaks.items() if peak > MEMORY + BEYOND}
    if over:
        return (
            f"under overload, hosts of --memory {MEMORY}MiB took {over} MiB, where {MEMORY + BEYOND} are"
            " allowed"
        )


main(scenario, hosts=0)
