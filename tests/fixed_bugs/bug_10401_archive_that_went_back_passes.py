"""R10, R11, R3: a take-over without force loses no reply, and only one site serves.

East hands over, takes back, and serves on, and its archiver then stops. Trigger: the store is rolled back to
a snapshot from the hand-over. West takes over without force. The control leaves the store alone. The sites
have one secret, so it must be refused."""
import shutil
import time

from archive_lib import archiver, await_well, second_site
from lab import Kv, main, say, sh


def scenario(lab, trigger):
    store = lab.dir / "store"
    store.mkdir()
    lab.create(memory="64MiB")
    kv = Kv()
    kv("INCR", "n")
    assert lab.ccr("archive", "kv", "--to", store, "--hand-over")[0] == 0
    sh("cp", "-a", store, lab.dir / "snapshot", check=True)
    assert lab.ccr("archive", "kv", "--to", store, "--take-back")[0] == 0
    running = archiver(lab, store)
    told = [kv("INCR", "n") for _ in range(200)][-1]
    time.sleep(2)
    await_well(lab)
    running.terminate(), running.wait()
    if trigger:
        shutil.rmtree(store)
        (lab.dir / "snapshot").rename(store)
    west = second_site(lab)
    west.kill(*(daemons := [name for name in west.processes if not name.startswith("etcd")]))
    shutil.copy(lab.env["CCR_SECRET_FILE"], west.env["CCR_SECRET_FILE"])
    west.start(*daemons)
    time.sleep(3)
    code, text = west.ccr("create", "kv", "--port", 9001, "--from", store / "kv", "--take-over")
    say("take-over:", code, text)
    assert code == 0 or "--force" in text, text
    if code == 0:
        got, east = west.get(port=9001), kv("INCR", "n")
        return (
            f"east had confirmed and archived {told}; west takes over without force and answers"
            f" {got}, while east goes on to {east}"
        )


main(scenario)
