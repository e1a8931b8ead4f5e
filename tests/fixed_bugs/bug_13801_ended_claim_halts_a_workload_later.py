"""R12, R5: a take-back ends a claim, and giving an archive up, or adding one, stops no workload.

Two sites with one secret reach one store. West's forced take-over fails, and gives its claim back, and east
takes the workload back and serves. Later it gives that archive up, or with --second adds one. Trigger: west
has the store under another path, as with two mounts of one share. In the control both use one path."""
import shutil
import socket
import sys
import time

from archive_lib import archiver, await_well, second_site
from lab import Kv, main, say, until
from site_lib import run


def scenario(lab, trigger):
    store, west = lab.dir / "store", second_site(lab)
    west.kill(*(daemons := [name for name in west.processes if not name.startswith("etcd")]))
    shutil.copy(lab.env["CCR_SECRET_FILE"], west.env["CCR_SECRET_FILE"])
    west.start(*daemons)
    store.mkdir()
    (lab.dir / "mount").symlink_to(store)
    lab.create(memory="64MiB")
    running = archiver(lab, store)
    Kv()("INCR", "n")
    await_well(lab)
    running.terminate(), running.wait()
    with socket.create_server(("127.0.0.1", 9001)):  # so that the take-over fails
        url = (lab.dir / "mount" if trigger else store) / "kv"
        take_over = "create", "kv", "--port", 9001, "--from", url, "--take-over", "--force"
        assert run(west, *take_over, must=False)[0] != 0
    assert until(lambda: "handed over" in lab.status()["reason"], 20), lab.status()
    run(lab, "archive", "kv", "--to", store, "--take-back")
    assert lab.get() == b"1" and lab.protected()
    time.sleep(3)
    assert Kv()("INCR", "n") == 2
    if "--second" in sys.argv:
        archiver(lab, lab.dir / "second")
    else:
        run(lab, "archive", "kv", "--to", store, "--forget")
    time.sleep(5)
    if lab.get(seconds=10) == b"2":
        return None
    reason = lab.status()["reason"]
    run(lab, "archive", "kv", "--to", store, "--take-back", must=False)
    run(lab, "recover", "kv", "--force", must=False)
    say(lab.status()["reason"])
    return f"it halts, though no site has claimed it: {reason}; after a take-back: {lab.get(seconds=5)}"


main(scenario)
