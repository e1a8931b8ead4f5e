"""L8, A12, docs/sizing.md: a host stays within its --memory and the stated buffers, also while it restores
after a power cut.

Twenty workloads of 16 MiB run on hosts with --memory 512MiB, and the power fails. Trigger: each has been
sent 32 MiB, which is still in its witnesses' logs. The script allows 256 MiB on top of --memory, and does
not count images.
"""

import os
import time

from lab import Kv, main, say, sh
from ops_lib import Peaks, all_protected, apply_many


def scenario(lab, trigger):
    def power_cut():
        lab.kill(*lab.hosts)
        lab.start(*lab.hosts, after=("--memory", "512MiB"))

    power_cut()
    time.sleep(7)  # until etcd lists the new processes
    ports = apply_many(lab, 20, "ccr-kv", "16MiB")
    serving = Peaks(lab)
    for port in ports:
        kv = Kv(port)
        for _ in range(128 if trigger else 1):
            assert kv("SET", "noise", os.urandom(256 << 10)) == b"+OK"
        assert kv("INCR", "n") == 1
    assert all_protected(lab)
    say(
        "MiB at the most while serving:",
        serving.mib,
        sh("du", "-sm", lab.data("host3")).stdout.split()[0],
        "MiB on a witness's disk",
    )
    power_cut()
    peaks = Peaks(lab)
    assert all(lab.get(port=port, seconds=90) == b"1" for port in ports)
    say("MiB at the most while restoring:", peaks.mib)
    if max(peaks.mib.values()) > 512 + 256:
        return (
            "hosts with --memory 512MiB took these MiB beside their images, to restore twenty guests "
            f"of 16 MiB: {peaks.mib}"
        )


main(scenario)
