"""A backup never pauses the guest. It is right for the backup to fail instead.

The witnesses' disks have over twice what docs/sizing.md asks for, and a client keeps overwriting 40 MiB.
Trigger: a backup goes into a slow pipe. No witness may then run out of disk. The control takes no backup.
"""

import time

from disk_lib import SlowBackup, Writer, churn, describe, free_mib, rebuild
from lab import Kv, main, say


def scenario(lab, trigger):
    rebuild(lab, {host: ("--log-limit", "32MiB") for host in lab.hosts}, {host: "700M" for host in lab.hosts})
    lab.create(memory="128MiB")
    churn(Kv(), 40, keys=160)
    backup = trigger and SlowBackup(lab)
    writer, least = Writer(keys=160, pace=0.012), 700
    while writer.mib < 700 and writer.silence() < 20 and least >= 4:
        least = min(least, *(free_mib(lab, host) for host in lab.hosts))
        time.sleep(0.02)
    time.sleep(3)
    failures = [line for line in lab.ccr("events", "kv")[1].splitlines() if "No space" in line]
    say(f"{writer.mib} MiB written; least free: {least} MiB; {describe(lab)}", *failures[:3])
    say("the backup exits with", backup and backup.finish())
    if least < 4 or writer.silence() >= 20:
        return (
            f"a witness's disk of 700 MiB was full after {writer.mib:.0f} MiB of writes to 40 MiB, "
            f"with --log-limit 32MiB: {failures[:1]}"
        )


main(scenario)
