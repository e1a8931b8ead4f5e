"""L7, L8, docs/sizing.md: without `--overcommit`, a host takes no more than it can hold.

host2 sees a cgroup limit of 256 MiB. That is a mock, in a private /sys/fs/cgroup, so Linux kills nothing
and the script measures. Trigger: the host has no `--memory`. It is right to refuse the workload. The
control gives `--memory 256MiB`.
"""

import os
import time
from pathlib import Path

from lab import Kv, main, say

LIMIT = 256 << 20
CONTAINER = (
    "unshare",
    "--mount",
    "sh",
    "-ec",
    f"""mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
             echo {LIMIT} | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes
             exec "$@" """,
    "-",
)


def scenario(lab, trigger):
    lab.kill("host2")
    lab.processes["host2"]["argv"] = [
        word for word in lab.processes["host2"]["argv"] if word != "--overcommit"
    ]
    lab.start("host2", before=CONTAINER, after=("--memory", "256MiB") * (not trigger))
    time.sleep(8)
    lab.create("small", 9001, "32MiB")
    code, text = lab.ccr(
        "create",
        "kv",
        "--memory",
        "512MiB",
        "--port",
        9000,
        "--primary",
        "host1",
        "--standby",
        "host2",
        "--",
        "ccr-kv",
    )
    say("create:", code, text)
    if code:
        return None
    kv = Kv()
    for key in range(350):
        assert kv("SET", key, b"v" * 1000000) == b"+OK"
    assert lab.protected()
    files = [
        link.stat()
        for link in Path(f"/proc/{lab.processes['host2']['pid']}/fd").iterdir()
        if "memfd:" in os.path.realpath(link)
    ]
    held = sum({file.st_ino: file.st_blocks * 512 for file in files}.values())
    if held > LIMIT:
        return (
            f"a host whose cgroup allows 256 MiB took a standby of 512 MiB, and holds {held >> 20} MiB "
            "of images under `protected`"
        )


main(scenario)
