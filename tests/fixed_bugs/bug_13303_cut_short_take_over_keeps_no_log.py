"""R13, R17, R4: a site that has taken over keeps its log for the archive, until an archiver has stored it.

Trigger: `create --take-over` is interrupted once it has served a client, so the workload stays. Before its
archiver starts, it is resized. With --delete it is deleted instead, as the command advises. The control lets
`create` end."""
import re
import signal
import sys
import time
from contextlib import suppress

from archive_lib import archiver, await_well, second_site, stamp
from lab import BIN, Kv, main, say, sh


def first_client(port):
    while True:
        with suppress(OSError):
            return Kv(port)
        time.sleep(0.001)


def scenario(lab, trigger):
    store, west = lab.dir / "store", second_site(lab)
    store.mkdir()
    lab.create(memory="64MiB")
    assert Kv()("INCR", "n") == 1
    assert (done := lab.ccr("archive", "kv", "--to", store, "--hand-over"))[0] == 0, done
    argv = [BIN / "ccr", "create", "kv", "--port", 9001, "--from", store / "kv", "--take-over"]
    command, client = west.spawn(argv, "create"), first_client(9001)
    told = [client("INCR", "n")]
    if trigger:
        command.send_signal(signal.SIGINT)
    say("take-over:", command.wait(60), (west.dir / "create").read_text().strip())
    assert command.returncode == int(trigger) and west.protected()
    told += [client("INCR", "n") for _ in range(100)]
    deletes = "--delete" in sys.argv
    step = ("delete", "kv", "--yes") if deletes else ("resize", "kv", "--memory", "128MiB")
    code, text = west.ccr(*step)
    say(step[0], code, text)
    if not deletes or code != 0:
        time.sleep(5)
        archiver(west, store)
        await_well(west)
    trail = sh(BIN / "ccr", "replies", store / "kv", "--until", stamp())
    say("replies:", trail.returncode, trail.stderr)
    if missing := set(told) - set(map(int, re.findall(r" :(\d+)\\r", trail.stdout))):
        return f"`{step[0]}` exited {code}, and the archive lacks {len(missing)} of the new site's replies"


main(scenario)
