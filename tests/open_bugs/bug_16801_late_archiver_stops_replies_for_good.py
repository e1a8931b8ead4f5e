"""Small disks fill with log for an absent archiver, which returns 12 s after replies began to wait for it.
In the control it returns at once."""
import os
import threading
import time
from contextlib import suppress

from disk_lib import rebuild
from lab import BIN, Kv, main, say, until


def scenario(lab, trigger):
    rebuild(lab, disks={host: "160M" for host in lab.hosts})
    lab.create(memory="64MiB")
    command = [BIN / "ccr", "archive", "kv", "--to", lab.dir / "vault"]
    archiver = lab.spawn(command, "archiver")
    assert until(lambda: "stored a base" in (lab.dir / "archiver").read_text(), 30)
    archiver.kill()
    kv, written = Kv(timeout=100), threading.Event()

    def write():
        with suppress(OSError):
            for step in range(400):
                kv("SET", step % 8, os.urandom(1 << 18))
            written.set()

    threading.Thread(target=write, daemon=True).start()
    assert until(lambda: "log that an archive" in lab.status().get("reason", ""), 30), lab.status()
    time.sleep(12 * trigger)
    lab.spawn(command, "successor")
    if not written.wait(25):
        say(lab.ccr("status", "kv")[1])
        return "25 s after the archiver's return, replies are still held"


main(scenario)
