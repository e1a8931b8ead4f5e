"""A witness whose disk holds only log that it no longer needs serves again without an operator.

The primary's disk is full of other files, so the far witness is the only one. Trigger: a slow backup keeps
merged log until that disk is full too, and then ends. The control takes no backup.
"""

from disk_lib import SlowBackup, Writer, churn, describe, fill_disk, free_mib, notaries, rebuild
from lab import Kv, main, say, until


def scenario(lab, trigger):
    flags = {"host2": ("--disk", "1MiB"), "host3": ("--log-limit", "32MiB"), **notaries("host4", "host5")}
    rebuild(lab, flags, {"host1": "400M", "host2": "100M", "host3": "600M"})
    lab.create(memory="128MiB")
    fill_disk(lab, "host1", leave=10 << 20)
    churn(Kv(), 40, keys=160)
    say(describe(lab))
    backup = trigger and SlowBackup(lab)
    writer = Writer(keys=160, pace=0.012)
    until(lambda: writer.mib >= 700 or writer.silence() > 3, 70)
    say(f"{writer.mib} MiB written; the backup exits with", backup and backup.finish())
    before = writer.mib
    if not until(lambda: writer.mib > before + 1, 45):
        bug = (
            f"no reply 45 s after the backup ended; host3 has {free_mib(lab, 'host3')} MiB free; "
            f"{describe(lab)}"
        )
        lab.kill("host3")
        lab.start("host3")
        say(
            "after a restart of host3, replies flow:",
            until(lambda: writer.mib > before + 1, 15),
            "| MiB free:",
            free_mib(lab, "host3"),
        )
        return bug


main(scenario, hosts=5)
