"""The primary's host has exactly its guest's `--memory`, and the far witness stalls for 0.6 s. `--control`
gives the host 512 MiB more."""
import signal
import time

from disk_lib import Writer, copies, describe, rebuild
from lab import main, say


def scenario(lab, trigger):
    rebuild(lab, {"host1": ("--memory", "256MiB" if trigger else "768MiB")})
    lab.create(memory="256MiB")
    assert lab.protected()
    writer, refills = Writer(pace=0.02), 0  # about 10 MB a second
    for _ in range(3):
        time.sleep(3)
        assert lab.protected(seconds=40), describe(lab)
        host = lab.status()["witness"]
        before, written = copies(lab, host), writer.mib
        lab.signal(host, signal.SIGSTOP), time.sleep(0.6), lab.signal(host, signal.SIGCONT)
        missed = writer.mib - written
        time.sleep(3)
        assert lab.protected(seconds=40), describe(lab)
        is_kept = host in lab.status()["witnesses"] and copies(lab, host) == before
        say(f"{host} missed {missed} MiB of values, and", "caught up" if is_kept else "was replaced")
        refills += not is_kept
    if refills > 1:
        say(lab.log("host1"))
        return (
            f"{refills} of 3 stalls of 0.6 s, each about {missed:.0f} MiB of values behind, cost a whole new"
            " witness"
        )


main(scenario, hosts=5)
