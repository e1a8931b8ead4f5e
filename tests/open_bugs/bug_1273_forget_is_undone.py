"""After `--forget`, nothing waits for an archive whose store is gone.

The store's disk is unmounted, and its mount point cannot be written.
Trigger: `archive --all` still runs. In the control it has been stopped.
"""

import time

from archive_lib import archiver, await_well
from lab import Counter, main, say, sh


def scenario(lab, trigger):
    vault = lab.dir / "vault"
    vault.mkdir()
    lab.mount(vault, "1M")
    sh("mount", "-o", "remount,ro", vault, check=True)
    lab.mount(vault, "256M")
    lab.create(memory="64MiB")
    running = archiver(lab, vault, names=("--all",))
    Counter(pace=0.05)
    await_well(lab)
    sh("umount", "-l", lab.mounts.pop(), check=True)
    if not trigger:
        running.kill()
    time.sleep(6)
    code, text = lab.ccr("archive", "kv", "--to", vault, "--forget")
    assert code == 0, text
    time.sleep(12)
    say(lab.status().get("archives"))
    code, text = lab.ccr("drain", "host3", timeout=60)
    say(code, text)
    return code != 0 and "it was forgotten, but: " + text


main(scenario, hosts=4)
