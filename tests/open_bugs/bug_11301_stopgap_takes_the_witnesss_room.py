"""The far witness's host dies under load. The standby's disk has the room that `protected` asks for.
`--control` pauses the load meanwhile."""
import os
import time

from disk_lib import Writer, describe, free_mib, rebuild
from lab import Kv, main, say


def scenario(lab, trigger):
    rebuild(lab, disks={"host1": "1200M", "host2": "320M", "host3": "1200M"})
    lab.create(memory="256MiB")
    kv = Kv()
    for key in range(800):
        assert kv("SET", key, os.urandom(1 << 18)) == b"+OK"
    writer = Writer(keys=800, pace=0.008)
    time.sleep(3)
    if not lab.protected(seconds=10):
        say(describe(lab))
        assert trigger
        return None  # to ask for more room is a right answer
    say("protected; host2 has", free_mib(lab, "host2"), "MiB free")
    writer.stop = not trigger
    lab.kill("host3")
    if not trigger:
        time.sleep(10)
        writer = Writer(keys=800, pace=0.008)
    time.sleep(15)
    if lab.get(seconds=45) == "NO ANSWER":
        return (
            f"one host of a protected workload died, and no reply has come for {writer.silence():.0f} s;"
            f" {describe(lab)}"
        )


main(scenario)
