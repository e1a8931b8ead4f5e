"""Power fails, and etcd comes back empty or from a snapshot."""

import random
import re
import time
from contextlib import suppress

import pytest
from fault_run.cluster import ETCD_PORT
from fault_run.damage import flip
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.etcd import member_command
from harness.processes import program, run
from harness.scope import Failure, wait_for
from test_etcd import failing
from test_keeping import Counter, stop_all

ETCDCTL = ("env", "ETCDCTL_API=3", "etcdctl")


def back_up(cluster):
    backup = cluster.data / "etcd.db"
    run([*ETCDCTL, "--endpoints", cluster.control.etcd.split(",")[0], "snapshot", "save", backup])
    return backup


def notes_on(cluster, host):
    return [path.name for path in cluster.folder(host).glob("records/" + "?" * 16)]


def start(cluster, *names):
    def count_starts():
        return sum(cluster.processes[host].output().count("is listening on") for host in cluster.hosts)

    expected = count_starts() + len(set(names) & set(cluster.hosts))
    cluster.repair(*names)
    wait_for("the hosts to start", lambda: count_starts() >= expected)


def restart_all(cluster, backup=None, late=()):
    cluster.kill(*cluster.processes)
    for name in cluster.etcd:
        cluster.wipe(name)
        if backup:
            addresses = [cluster.address(member) for member in cluster.etcd]
            words = member_command(addresses, ETCD_PORT, cluster.etcd.index(name), cluster.data)
            flags = ("--name=", "--data-dir=", "--initial-cluster=", "--initial-advertise-peer-urls=")
            run([*ETCDCTL, "snapshot", "restore", backup, *(w for w in words if w.startswith(flags))])
    start(cluster, *(name for name in cluster.processes if name not in late))


def test_plain_recover_needs_only_whole_disks(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster)
    wait_for("a note", lambda: notes_on(cluster, STANDBY))
    restart_all(cluster)
    assert "with nothing lost" in run(cluster.control.command("recover", "--all"))
    counter.count()


@pytest.mark.parametrize("returns", ["at once", "after another recovery", "damaged"])
def test_a_witness_that_recover_could_not_know_of_halts_the_workload(start_cluster, returns):
    cluster = start_cluster(hosts=4, disks=True)
    counter = Counter(cluster)
    for host in (PRIMARY, STANDBY):
        wait_for("a note", lambda: notes_on(cluster, host))
    run(["sync", "--file-system", cluster.folder(PRIMARY)])
    cluster.disks[PRIMARY].lose_power()
    cluster.freeze(STANDBY, WITNESS)
    cluster.kill(STANDBY, WITNESS)
    counter.count(20)
    cluster.cut_power(PRIMARY)
    restart_all(cluster, late=["host3"])
    run(cluster.control.command("recover", "--all"))  # bug 168
    counter.wait_until_protected()
    if returns == "after another recovery":  # which drops the digests of earlier records
        cluster.kill(*cluster.etcd)
        for name in cluster.etcd:
            cluster.wipe(name)
        start(cluster, *cluster.etcd)
        counter.wait_for("etcd to answer", lambda row: "etcd has lost" in row["reason"])
        run(cluster.control.command("recover", "--all"), timeout=60)
        counter.wait_until_protected()
    images = list(cluster.folder("host3").glob("witness/*/image")) if returns == "damaged" else []
    for image in images:
        flip(image, 40)
    start(cluster, "host3")
    for image in images:
        time.sleep(3)  # its host has judged it by then
        if image.exists():
            flip(image, 40)
    counter.wait_for("a halt", lambda row: "etcd has gone back" in row["reason"])
    run(cluster.control.command("recover", "kv", "--force", "--yes", "--from", "host3"), timeout=60)
    counter.count()


def test_a_bridge_that_replaces_its_witness_leaves_no_note_of_the_old_record(start_cluster):
    cluster = start_cluster(hosts=3, disks=True)
    counter = Counter(cluster)
    [name] = wait_for("a note", lambda: notes_on(cluster, PRIMARY))
    # Or a stall of the primary's disk would put a witness there, in the bridge's place.
    cluster.disks[STANDBY].fill()
    counter.wait_for("the first witness", lambda row: row["witness"] == WITNESS)
    cluster.disks[WITNESS].fill()
    assert counter.ask(b"SET", b"v", random.randbytes(2 << 20)) == "+OK"
    counter.count()
    stop_all(cluster)
    note = cluster.folder(PRIMARY) / "records" / name
    old = note.read_bytes()
    (cluster.disks[STANDBY].folder / "filler").unlink()
    cluster.repair()

    def has_heir():
        log = cluster.processes[PRIMARY].output()
        return re.search(f"handing the bridge back to witness (?!{WITNESS})", log)

    wait_for("an heir", has_heir, 60)
    with suppress(FileNotFoundError):
        assert note.read_bytes() != old
    counter.count()


@pytest.mark.parametrize("witness_returns", [True, False])
def test_plain_recover_goes_on_from_a_primary_that_writes_a_bridge(start_cluster, witness_returns):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster)
    wait_for("a note", lambda: notes_on(cluster, STANDBY))
    cluster.kill(WITNESS)
    counter.count(20)
    cluster.kill(*cluster.etcd)
    cluster.kill(STANDBY)
    for name in cluster.etcd:
        cluster.wipe(name)
    start(cluster, *cluster.etcd, STANDBY, *[WITNESS] * witness_returns)
    assert "with nothing lost" in run(cluster.control.command("recover", "--all"), timeout=60)
    counter.count()


def test_an_old_witness_waits_for_the_hosts_that_know_better(start_cluster):
    cluster = start_cluster(hosts=4)
    counter = Counter(cluster)
    backup = back_up(cluster)
    cluster.kill(WITNESS)
    counter.wait_for("a new witness", lambda row: row["state"] == "protected" and row["witness"] == "host3")
    counter.count(20)

    restart_all(cluster, backup, late=[PRIMARY, STANDBY, "host3"])
    counter.wait_for("the restore to be seen", lambda row: "etcd was restored" in row["reason"])
    assert "is missing, and may have gone on" in failing(cluster, "recover", "--all")
    assert "etcd has gone back" in failing(cluster, "backup", "kv", cluster.data / "kv.ccr")
    start(cluster, PRIMARY, STANDBY)
    assert "the witness on host3 is missing" in failing(cluster, "recover", "--all")
    start(cluster, "host3")
    run(cluster.control.command("backup", "kv", cluster.data / "kv.ccr"))
    assert "from the witness on host3, with nothing lost" in run(cluster.control.command("recover", "--all"))
    counter.count()


@pytest.mark.parametrize("name, restores", [("kv", True), ("old", False)])
def test_a_deleted_workload_does_not_get_its_port_back(start_cluster, name, restores):
    cluster = start_cluster(hosts=4)
    workload = Workload(name, 9000, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(workload, dict(zip(ROLES, (PRIMARY, STANDBY, "host3"))))
    backup = back_up(cluster) if restores else None
    deleted = wait_for("a note", lambda: notes_on(cluster, PRIMARY))
    cluster.kill("host3")
    run(cluster.control.command("delete", name, "--yes"))
    counter = Counter(cluster)
    for host in (PRIMARY, STANDBY):
        wait_for("only the new note", lambda: len(notes := notes_on(cluster, host)) == 1 and notes != deleted)

    restart_all(cluster, backup)
    outcome = run(cluster.control.command("recover", "--all"))
    assert "looks deleted" in outcome and "with nothing lost" in outcome
    counter.count()
    with pytest.raises(Failure, match="is deleted in etcd, but etcd had gone back"):
        run(cluster.control.command("delete", outcome.partition("`ccr delete ")[2][:16], "--yes"))
    counter.count()
