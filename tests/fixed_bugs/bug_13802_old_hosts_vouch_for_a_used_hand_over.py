"""R10, R11: a take-over without force loses no reply, and only one site serves.

East hands over, and its hosts stay in reach. West, with the same secret, takes over, serves and archives.
Trigger: the store is rolled back to the hand-over. East then takes the archive over without force, as for the
move back. The control leaves the store alone."""
import shutil
import time

from archive_lib import archiver, await_well, second_site
from lab import Kv, main, sh
from site_lib import run


def scenario(lab, trigger):
    store, west = lab.dir / "store", second_site(lab)
    west.kill(*(daemons := [name for name in west.processes if not name.startswith("etcd")]))
    shutil.copy(lab.env["CCR_SECRET_FILE"], west.env["CCR_SECRET_FILE"])
    west.start(*daemons)
    store.mkdir()
    lab.create(memory="64MiB")
    Kv()("INCR", "n")
    run(lab, "archive", "kv", "--to", store, "--hand-over")
    sh("cp", "-a", store, lab.dir / "snapshot", check=True)
    run(west, "create", "kv", "--port", 9001, "--from", store / "kv", "--take-over")
    running, kv = archiver(west, store), Kv(9001)
    told = [kv("INCR", "n") for _ in range(200)][-1]
    time.sleep(2)
    await_well(west)
    running.terminate(), running.wait()
    if trigger:
        shutil.rmtree(store)
        (lab.dir / "snapshot").rename(store)
    code, text = run(lab, "create", "back", "--port", 9002, "--from", store / "kv", "--take-over", must=False)
    assert code == 0 or "--force" in text, text
    if code == 0:
        return (
            f"west had confirmed and archived {told}; with all hosts in reach, east takes over without force"
            f"{'' if 'lost' in text else ' or warning'}, and answers {lab.get(port=9002)}, while west goes on"
            f" to {kv('INCR', 'n')}"
        )


main(scenario)
