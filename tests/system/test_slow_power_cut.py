"""Bug 302: power fails host by host, replies flow meanwhile, and the last witness's disk does not return."""

import shutil

import pytest
from fault_run.damage import copy_live
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import Failure, wait_for
from test_keeping import Counter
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


@pytest.mark.parametrize("first,last", [(WITNESS, PRIMARY), (PRIMARY, WITNESS)])
def test_the_disk_of_the_last_witness_comes_back_empty(start_trial, finish, first, last):
    trial = start_trial(disks=True, hosts=3, flags={STANDBY: ["--disk=1MiB"]})  # it takes no witness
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


def test_a_log_that_stalled_catches_up_in_the_next_term(start_cluster):
    cluster = start_cluster(disks=True, hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count()
    cluster.disks[STANDBY].stall()
    store.count(5)
    kill_guests(cluster, PRIMARY)
    store.wait_for("one disk", lambda row: row["term"] > 1 and "only one disk keeps" in row["reason"])
    store.count(5)
    cluster.disks[STANDBY].resume()
    store.wait_for("the log", lambda row: row["state"] == "unprotected" and "one disk" not in row["reason"])
    store.count()
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.wipe(PRIMARY)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    assert "with nothing lost" in recover(cluster, "kv")
    store.count()


def test_a_log_goes_with_its_workload(start_cluster):
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count(3)
    assert stopgap_files(cluster, STANDBY)
    run(cluster.control.command("delete", "kv", "--yes"))
    wait_for("the log to go", lambda: not stopgap_files(cluster, STANDBY))
