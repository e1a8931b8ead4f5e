"""Two witnesses, and replicas that lag, as commands and hosts meet them."""

import shutil
import subprocess

import pytest
from fault_run.damage import copy_live
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.sandbox import mount_private_memory
from harness.scope import Failure, wait_for
from test_keeping import PATIENCE, Counter


def backed_up_count(store, tmp_path):
    """Returns a function that restores the backup, and reads its count."""
    command = store.cluster.control.command
    run(command("backup", store.name, tmp_path / "kv.ccr"))

    def read():
        run(command("create", "twin", "--port", 9001, "--from", tmp_path / "kv.ccr"))
        store.port = 9001
        return int(store.ask(b"INCR", b"n")[1:]) - 1

    return read


def test_a_workload_is_refused_unless_three_disks_have_room(start_cluster):
    cluster = start_cluster(hosts=3, overcommit=False, flags={STANDBY: ["--disk=512KiB"]})
    with pytest.raises(Failure, match="checks failed"):
        run(cluster.control.command("doctor"))
    with pytest.raises(Failure, match=f"three hosts' disks.* only {WITNESS} and {PRIMARY} have room .*free"):
        Counter(cluster)
    assert cluster.status() == {}


def test_a_disk_that_two_hosts_share_is_lost(start_cluster):
    cluster = start_cluster(hosts=3)

    def doctor_says(text):
        return text.encode() in subprocess.run(cluster.control.command("doctor"), capture_output=True).stdout

    assert doctor_says("share a disk, whose loss")
    cluster.kill(STANDBY)
    cluster.processes[STANDBY].kill()
    shutil.rmtree(cluster.folder(STANDBY))
    mount_private_memory(cluster.scope, cluster.folder(STANDBY))
    cluster.repair()
    wait_for("the new disk", lambda: doctor_says(f"{PRIMARY}, {WITNESS} share a disk"), PATIENCE)
    wait_for("its host", lambda: doctor_says("all answer"), PATIENCE)
    store = Counter(cluster)
    store.wait_for("two disks", lambda row: set(row["witnesses"]) == {STANDBY, WITNESS})
    assert not store.wait_until_on_two_disks()["shares_disk"]
    store.count(20)
    cluster.cut_power(PRIMARY, WITNESS)
    for host in (PRIMARY, WITNESS):
        cluster.wipe(host)
    cluster.repair()
    store.count()


def test_a_witness_that_is_moved_beside_the_other_is_no_second_disk(start_cluster):
    flags = {STANDBY: ["--disk=1MiB"], WITNESS: ["--roles=witness"]}
    cluster = start_cluster(hosts=3, flags=flags)
    store = Counter(cluster)
    home = store.folder_on(PRIMARY)
    cluster.cut_power(*cluster.hosts)
    shutil.copytree(home, store.folder.parent / home.name)
    cluster.repair(STANDBY, WITNESS)
    store.count(20)
    store.wait_for("one witness", lambda row: row["witnesses"] == [WITNESS])


def test_a_second_witness_that_cannot_be_at_home_is_drained_and_resized_like_any(start_cluster):
    cluster = start_cluster(hosts=5, flags={PRIMARY: ["--disk=1MiB"]})
    store = Counter(cluster)
    (second,) = set(store.wait_until_protected()["witnesses"]) - {WITNESS}
    assert second != PRIMARY
    run(cluster.control.command("drain", second))
    for _ in range(2):
        witnesses = set(store.wait_until_protected()["witnesses"])
        assert len(witnesses) == 2 and WITNESS in witnesses and not witnesses & {PRIMARY, second}
        store.count()
        run(cluster.control.command("resize", "kv", "--memory", "128MiB"))
    assert "all 4 copies" in run(cluster.control.command("verify", "kv"))


@pytest.mark.parametrize("fault", ["fill", "stall"])
def test_an_idle_workload_is_not_protected_once_only_one_disk_works(start_cluster, fault):
    cluster = start_cluster(hosts=3, disks=True, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    getattr(cluster.disks[PRIMARY], fault)()
    store.wait_for("the loss", lambda row: row["state"] == "unprotected" and "only one disk" in row["reason"])


def test_the_home_witness_follows_a_drained_primary(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Counter(cluster)
    run(cluster.control.command("drain", PRIMARY))
    assert PRIMARY not in cluster.status()["kv"]["witnesses"]
    row = store.wait_for("a home witness", lambda row: STANDBY in row["witnesses"])
    assert (row["primary"], row["witness"], row["lagging"]) == (STANDBY, WITNESS, [])
    wait_for("its folder to go", lambda: not list(cluster.folder(PRIMARY).glob("witness/*")), PATIENCE)
    store.count()


@pytest.mark.parametrize("host", [STANDBY, WITNESS])
def test_a_laggard_catches_up_without_a_resync_and_gives_no_backup(start_cluster, tmp_path, host):
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)

    def ids_there():
        return {copy["id"] for copy in cluster.record("kv")["replicas"] if copy["host"] == host}

    (laggard,) = ids_there()
    cluster.isolate(host)  # commands still reach it
    store.wait_for("it to lag", lambda row: host in row["lagging"])
    store.count(20)
    read_backup = backed_up_count(store, tmp_path)
    cluster.repair()
    assert store.wait_until_protected()["lagging"] == []
    assert laggard in ids_there()
    cluster.control.verify("kv")
    assert read_backup() == store.told


def test_a_lagging_standby_takes_over_with_the_witnesss_entries(start_cluster):
    cluster = start_cluster(hosts=3, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    cluster.freeze(STANDBY)
    store.count(20)
    cluster.kill(PRIMARY)
    cluster.repair(STANDBY)
    store.count()
    assert "restoring" not in cluster.processes[STANDBY].output()


def test_a_backup_does_not_trust_a_restarted_witness_by_itself(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)
    old = copy_live(store.folder, tmp_path / "old")
    store.count(20)
    cluster.freeze(*cluster.hosts)
    cluster.kill(*cluster.hosts)
    cluster.processes[WITNESS].kill()
    shutil.rmtree(store.folder)
    shutil.copytree(old, store.folder)
    cluster.repair(STANDBY, WITNESS)
    store.wait_for("it to wait for the other witness", lambda row: row["awaited"] == [PRIMARY])
    with pytest.raises(Failure, match=f"has restarted, so it waits for the one on {PRIMARY}"):
        backed_up_count(store, tmp_path)
    cluster.repair()
    store.count()
