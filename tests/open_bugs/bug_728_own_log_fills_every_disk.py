"""With little free disk, merges come sooner and replies come late. They do not stop, unless `create` has
refused.

Trigger: three hosts have an empty disk of 600 MiB each. In each of three workloads of 64 MiB, a client
keeps overwriting 2 MiB. In the control the hosts also have --log-limit 32MiB.
"""

from disk_lib import Writer, describe, free_mib, rebuild
from lab import main, say, until


def scenario(lab, trigger):
    flags = {host: () if trigger else ("--log-limit", "32MiB") for host in lab.hosts}
    rebuild(lab, flags, {host: "600M" for host in lab.hosts})
    for n in range(3):
        code, text = lab.ccr("create", f"kv{n}", "--memory", "64MiB", "--port", 9000 + n, "--", "ccr-kv")
        if code != 0:
            assert "disk" in text, text
            return say("refused:", text)
    writers = [Writer(port=9000 + n, pace=0.015) for n in range(3)]

    def stuck():
        return [n for n, writer in enumerate(writers) if writer.silence() > 30]

    until(lambda: min(writer.mib for writer in writers) >= 800 or stuck(), 110)
    say(
        "MiB written:",
        [writer.mib for writer in writers],
        "free:",
        [free_mib(lab, host) for host in lab.hosts],
    )
    say(lab.ccr("status")[1])
    for n in stuck():
        return (
            f"no reply for 30 s after {writers[n].mib:.0f} MiB of writes to 2 MiB of data; "
            f"{describe(lab, f'kv{n}')}"
        )


main(scenario)
