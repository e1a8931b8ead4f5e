"""L8, docs/sizing.md: a host stays within its --memory and the stated buffers, also while it takes over
from another.

Twelve workloads of 16 MiB run one program, on hosts with --memory 512MiB, and their primaries' host dies.
Trigger: the program has 256 MiB of debugging information. The script allows 256 MiB on top of --memory,
and does not count images.
"""

import os
import time

from lab import main, now, say, sh
from ops_lib import Peaks, all_protected, apply_many, ask, build


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts, after=("--memory", "512MiB"))
    program = build(lab, 1)
    (lab.dir / "padding").write_bytes(os.urandom(256 << 20 if trigger else 1))
    sh("objcopy", "--add-section", f".debug_padding={lab.dir}/padding", program, check=True)
    time.sleep(7)  # until etcd lists the new processes
    ports = apply_many(lab, 12, program, "16MiB")
    assert all_protected(lab) and all(ask(port) for port in ports)
    peaks = Peaks(lab)
    time.sleep(1)
    say("MiB before:", peaks.mib)
    began = now()
    lab.kill("host1")
    assert all_protected(lab) and all(ask(port)[1] == "2" for port in ports)
    say(f"protected after {(took := now() - began):.1f} s; MiB at the most:", peaks.mib)
    if max(peaks.mib.values()) > 512 + 256:
        return (
            "hosts with --memory 512MiB took these MiB beside their images, and protection took "
            f"{took:.1f} s: {peaks.mib}"
        )


main(scenario, hosts=5)
