"""The far witness's host dies under load. The spare has the room that `protected` asks for, behind 1 Gbit/s.
`--control` pauses the load meanwhile."""
import os
import time

from disk_lib import Writer, describe, free_mib, rebuild
from lab import Kv, main, until


def scenario(lab, trigger):
    rebuild(
        lab,
        {"host2": ("--disk", "1MiB"), "host4": ("--roles", "witness", "--uplink", "1Gbit")},
        {"host1": "1200M", "host3": "1200M", "host4": "320M"},
    )
    lab.create(memory="256MiB")
    kv = Kv()
    for key in range(800):
        assert kv("SET", key, os.urandom(1 << 18)) == b"+OK"
    writer = Writer(keys=800, pace=0.008)
    time.sleep(3)
    if not lab.protected(seconds=10):
        assert trigger
        return None  # to ask for more room is a right answer
    writer.stop = not trigger
    lab.kill("host3")
    time.sleep(15)
    writer.stop = True
    if not until(lambda: len(lab.status()["witnesses"]) == 2, 45):
        return (
            f"the load ended 45 s ago, and host4 has no witness in sync and {free_mib(lab, 'host4')} MiB"
            f" free; {describe(lab)}"
        )


main(scenario, hosts=4)
