"""R12, R5: a take-back ends a claim, and a host that returns stops no workload.

West's forced take-over fails, and gives its claim back. East takes the workload back and serves, and gives
that archive up. Its hosts forget the take-back at their next sweep, after a restart, or with --wait after ten
minutes. Trigger: a spare host was down during the take-back. It returns, and becomes the standby. In the
control it heard of the take-back before it went down."""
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
    lab.create(memory="64MiB")
    running = archiver(lab, store)
    Kv()("INCR", "n")
    await_well(lab)
    running.terminate(), running.wait()
    with socket.create_server(("127.0.0.1", 9001)):  # so that the take-over fails
        take_over = "create", "kv", "--port", 9001, "--from", store / "kv", "--take-over", "--force"
        assert run(west, *take_over, must=False)[0] != 0
    west.kill(*west.processes)
    assert until(lambda: "handed over" in lab.status()["reason"], 20), lab.status()
    assert (lab.data("host4") / "archive-claims").exists()
    if trigger:
        lab.kill("host4")
    run(lab, "archive", "kv", "--to", store, "--take-back")
    lab.kill("host4")
    assert lab.get() == b"1" and lab.protected()
    run(lab, "archive", "kv", "--to", store, "--forget")
    shutil.rmtree(store)
    if "--wait" in sys.argv:
        time.sleep(610)
    else:
        for host in "host1", "host2", "host3":
            lab.kill(host), lab.start(host)
            time.sleep(4)
            assert lab.protected(seconds=60), lab.status()
    say([(lab.data(host) / "archive-claims").read_text() for host in lab.hosts])
    assert Kv()("INCR", "n") == 2
    lab.start("host4")
    time.sleep(3)
    run(lab, "drain", lab.status()["standby"], must=False)
    time.sleep(5)
    if lab.get(seconds=10) == b"2":
        return None
    reason = lab.status()["reason"]
    run(lab, "archive", "kv", "--to", store, "--take-back", must=False)
    run(lab, "recover", "kv", "--force", must=False)
    return f"it halts, though no site has claimed it: {reason}; after a take-back: {lab.get(seconds=5)}"


main(scenario, hosts=4)
