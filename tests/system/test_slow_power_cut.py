"""Bug 302: power fails host by host, replies flow meanwhile, and the last witness's disk does not return."""

import random
import re
import shutil
import time

import pytest
from fault_run.cluster import succeeds
from fault_run.damage import copy_live, flip
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import Failure, wait_for
from test_keeping import PATIENCE, Counter
from test_restores import kill_guests

MAGIC = b"ccwG"
PROBE_BYTES = 64  # a batch without entries is smaller


def recover(cluster, *arguments):
    return run(cluster.control.command("recover", *arguments))


def stopgap_files(cluster, host):
    def has_entries(path):
        try:
            head = path.read_bytes()[:16]
        except FileNotFoundError:
            return False
        return head.startswith(MAGIC) and int.from_bytes(head[8:], "little") > PROBE_BYTES

    return [path for path in cluster.folder(host).glob("stopgaps/*") if has_entries(path)]


def lose_the_primarys_disk(store):
    cluster = store.cluster
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.wipe(PRIMARY)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    assert "with nothing lost" in recover(cluster, "kv")
    store.count()


@pytest.mark.parametrize("first,last", [(WITNESS, PRIMARY), (PRIMARY, WITNESS)])
def test_the_disk_of_the_last_witness_comes_back_empty(start_trial, finish, first, last):
    trial = start_trial(disks=True, hosts=3, flags={STANDBY: ["--disk=1MiB"]})  # it takes no witness
    trial.has_two_disks = True
    cluster = trial.cluster
    cluster.cut_power(first)
    trial.serve_for(0.2)
    cluster.cut_power(STANDBY, last, *cluster.notaries)
    cluster.wipe(last)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    assert recover(cluster, "--all").count(f"from the witness on {first}, with nothing lost") == 2
    finish(trial)


def test_it_comes_back_old_and_the_log_comes_back_last(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    home = store.folder_on(PRIMARY)
    old = copy_live(home, tmp_path / "old")
    cluster.kill(WITNESS)
    store.count(20)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.processes[PRIMARY].kill()
    shutil.rmtree(home)
    shutil.copytree(old, home)
    cluster.repair(PRIMARY, WITNESS)
    store.wait_for("the halt", lambda row: "rolled back" in row["reason"])
    with pytest.raises(Failure, match=f"{STANDBY} may have a stopgap log"):
        recover(cluster, "kv")
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    assert "with nothing lost" in recover(cluster, "kv", "--dry-run")
    assert "with nothing lost" in recover(cluster, "kv")
    store.count()
    wait_for("the log to go", lambda: not stopgap_files(cluster, STANDBY))


@pytest.mark.parametrize("fault", ["old", "damaged"])
def test_force_lays_the_log_on_the_only_witness_that_is_left(start_cluster, tmp_path, fault):
    """Bug 1201."""
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    home = store.folder_on(PRIMARY)
    cluster.kill(WITNESS)
    store.count()
    old = copy_live(home, tmp_path / "old")
    store.count(20)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.processes[PRIMARY].kill()
    cluster.wipe(WITNESS)
    if fault == "old":
        shutil.rmtree(home)
        shutil.copytree(old, home)
    else:
        logs = sorted(home.glob("log-*"))
        batches = [(log, found.start()) for log in logs for found in re.finditer(b"ccwB", log.read_bytes())]
        log, offset = batches[-10]
        flip(log, offset + 30)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    cause = "rolled back" if fault == "old" else str(home)
    store.wait_for("the cause", lambda row: cause in row["reason"])
    recover(cluster, "kv", "--force", "--yes")
    store.count()


def test_force_refuses_until_a_log_that_joins_no_copy_is_moved_away(start_cluster, tmp_path):
    """Bug 1201."""
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    home = store.folder_on(PRIMARY)
    old, told = copy_live(home, tmp_path / "old"), store.told
    store.count(20)
    cluster.kill(WITNESS)
    store.count(20)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.processes[PRIMARY].kill()
    cluster.wipe(WITNESS)
    shutil.rmtree(home)
    shutil.copytree(old, home)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    store.wait_for("the cause", lambda row: "rolled back" in row["reason"])
    (log,) = stopgap_files(cluster, STANDBY)
    with pytest.raises(Failure, match=f"move the log away; at {cluster.address(STANDBY)}:.* that is {log}"):
        recover(cluster, "kv", "--force", "--yes")
    shutil.move(log, tmp_path)
    wait_for("force to go on", lambda: succeeds(recover, cluster, "kv", "--force", "--yes"), PATIENCE)
    store.told = told
    store.count()


def test_a_log_that_stalled_catches_up_in_the_next_term(start_cluster):
    cluster = start_cluster(disks=True, hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count()
    cluster.disks[STANDBY].stall()
    store.assert_silent()
    kill_guests(cluster, PRIMARY)
    store.wait_for("the reason", lambda row: row["term"] > 1 and "a second disk" in row["reason"])
    store.assert_silent()
    cluster.disks[STANDBY].resume()
    store.count()
    lose_the_primarys_disk(store)


def test_replies_wait_for_a_standby_that_cannot_log(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    folder = cluster.folder(STANDBY) / "stopgaps"
    cluster.freeze(STANDBY)
    shutil.rmtree(folder, ignore_errors=True)
    folder.touch()
    cluster.repair()
    store.wait_for("the reason", lambda row: f"standby {STANDBY} cannot keep a stopgap log" in row["reason"])
    cluster.kill(WITNESS)
    store.wait_for("the reason", lambda row: "a second disk" in row["reason"])
    store.assert_silent()
    folder.unlink()
    store.count()
    lose_the_primarys_disk(store)


def drop_the_far_witness(store):
    store.cluster.kill(WITNESS)
    noise = random.Random(1)
    for _ in range(270):  # more than is kept for a laggard
        store.ask(b"SET", b"0", noise.randbytes(1 << 20))
    store.wait_for("it to be dropped", lambda row: not row["lagging"])


def test_a_dropped_witness_stays_though_it_is_in_the_way(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"], WITNESS: ["--disk=20MiB"]})
    store = Counter(cluster)
    store.ask(b"SET", b"ballast", random.Random(2).randbytes(8 << 20))
    drop_the_far_witness(store)
    # An old copy does not count against its successor, so only a smaller limit keeps that out.
    host = cluster.processes[WITNESS]
    host.command[host.command.index("--disk=20MiB")] = "--disk=1MiB"
    cluster.repair()
    store.wait_for("the obstacle", lambda row: re.search(f"{WITNESS}[^;]*: its disk is full", row["reason"]))
    store.count()
    lose_the_primarys_disk(store)


def test_a_dropped_witness_stays_though_it_does_not_open(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    store.ask(b"SET", b"ballast", random.Random(2).randbytes(8 << 20))
    drop_the_far_witness(store)
    image = (store.folder / "image").rename(cluster.folder(WITNESS) / "image")
    cluster.network.limit(WITNESS, 2e6)  # so that its successor is not filled
    cluster.repair()
    cluster.processes[WITNESS].wait_for_output("cannot use the copy in")
    time.sleep(4)  # its host judges it every second
    image.rename(store.folder / "image")
    cluster.processes[WITNESS].wait_for_output("reopened witness copy")
    cluster.freeze(PRIMARY, STANDBY)
    cluster.network.unlimit(WITNESS)
    lose_the_primarys_disk(store)


def test_a_log_that_a_forced_recovery_missed_is_kept_and_named(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count(20)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.wipe(PRIMARY)
    logs = {path: path.read_bytes() for path in stopgap_files(cluster, STANDBY)}
    shutil.rmtree(cluster.folder(STANDBY) / "stopgaps")
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    recover(cluster, "kv", "--force", "--yes")
    cluster.kill(STANDBY)
    for path, contents in logs.items():
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(contents)
    cluster.repair()
    store.wait_until_on_two_disks()
    store.wait_for("the log to be named", lambda row: str(min(logs)) in str(row["unusable"]))
    assert all(path.read_bytes() == contents for path, contents in logs.items())
    for path in logs:
        path.unlink()
    store.wait_for("that to end", lambda row: not row["unusable"])


def test_a_log_goes_with_its_workload(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count(3)
    assert stopgap_files(cluster, STANDBY)
    run(cluster.control.command("delete", "kv", "--yes"))
    wait_for("the log to go", lambda: not stopgap_files(cluster, STANDBY))
