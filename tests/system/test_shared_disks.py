"""Hosts whose folders lie on one disk count as one (bug 606). A private tmpfs stands for a disk."""

import shutil
import subprocess

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.sandbox import Disk, mount_private_memory
from harness.scope import wait_for
from test_keeping import PATIENCE, Counter
from test_restored_etcd import restart_all, start


def remount(cluster, mounts):
    """Restarts each of those hosts on an empty folder, which its function makes."""
    cluster.kill(*mounts)
    for host, mount in mounts.items():
        cluster.wipe(host)
        mount(cluster.folder(host))
    start(cluster, *mounts)


def own_disk(cluster):
    return lambda folder: mount_private_memory(cluster.scope, folder)


def waits_for_a_disk(row):
    return row["state"] == "holding" and "shares its disk with" in row["reason"]


def test_nothing_makes_hosts_forget_the_disk_that_is_away(start_cluster):
    cluster = start_cluster(hosts=3)
    remount(cluster, {WITNESS: own_disk(cluster)})
    store = Counter(cluster)
    wait_for("the file", (cluster.folder(PRIMARY) / "known-disks").exists, PATIENCE)
    cluster.kill(WITNESS)
    store.wait_for("it to wait", lambda row: waits_for_a_disk(row) and row["witnesses"] == [PRIMARY])

    cluster.kill(STANDBY)
    (cluster.folder(STANDBY) / "known-disks").unlink(missing_ok=True)
    restart_all(cluster, late=[WITNESS])
    cluster.control.wait_for_nodes(4, 2)
    recovery = subprocess.Popen(cluster.control.command("recover", "--all"))
    cluster.scope.callback(recovery.kill)
    store.wait_for("it to wait again", waits_for_a_disk)
    store.assert_silent()
    wait_for("the other host to learn", (cluster.folder(STANDBY) / "known-disks").exists, PATIENCE)

    start(cluster, WITNESS)
    assert recovery.wait(PATIENCE) == 0
    store.count()


def test_a_folder_that_moved_to_the_other_disk_counts_so_before_its_host_is_listed(start_cluster):
    cluster = start_cluster(hosts=3)
    folder = cluster.folder(WITNESS)
    remount(cluster, {WITNESS: own_disk(cluster)})
    store = Counter(cluster)
    wait_for("the file", (cluster.folder(PRIMARY) / "known-disks").exists, PATIENCE)

    def boots():
        return {one["boot"] for one in cluster.record("kv")["replicas"] if one["host"] == WITNESS}

    before = boots()
    assert cluster.stop(WITNESS) == 0
    run(["cp", "-a", folder, cluster.data / "moved"])
    run(["mount", "--bind", cluster.data / "moved", folder])
    cluster.scope.callback(run, ["umount", "--lazy", folder])
    cluster.network.cut([WITNESS], cluster.etcd)
    cluster.processes[WITNESS].restart()
    wait_for("a record of its restart", lambda: boots() - before, PATIENCE)
    store.wait_for("it to wait", waits_for_a_disk)
    store.assert_silent()


@pytest.mark.parametrize("restarts", [True, False])
def test_a_witness_tells_of_its_move_though_etcd_has_its_old_disk(start_cluster, restarts):
    cluster = start_cluster(hosts=3)
    remount(cluster, {WITNESS: own_disk(cluster)})
    store = Counter(cluster)
    wait_for("the file", (cluster.folder(PRIMARY) / "known-disks").exists, PATIENCE)
    cluster.network.cut([WITNESS], cluster.etcd)
    logs, moved = cluster.folder(WITNESS) / "stopgaps", cluster.data / "moved"
    for folder in logs, moved:
        folder.mkdir(exist_ok=True)
    if restarts:
        cluster.kill(WITNESS)
    run(["mount", "--bind", moved, logs])
    cluster.scope.callback(run, ["umount", "--lazy", logs])
    if restarts:
        cluster.processes[WITNESS].restart()
    store.wait_for("it to wait", waits_for_a_disk)
    store.assert_silent()


def test_hosts_with_no_copy_learn_of_a_second_disk(start_cluster):
    cluster = start_cluster(hosts=4)
    remount(cluster, {"host3": own_disk(cluster)})
    for host in PRIMARY, STANDBY, WITNESS:
        wait_for(f"{host} to learn", (cluster.folder(host) / "known-disks").exists, PATIENCE)


def test_a_resize_puts_no_second_witness_on_the_first_ones_disk(start_cluster):
    cluster = start_cluster(hosts=3)
    remount(cluster, {STANDBY: own_disk(cluster)})
    store = Counter(cluster)
    assert set(store.wait_until_on_two_disks()["witnesses"]) == {STANDBY, WITNESS}
    run(["mount", "-o", f"remount,size={shutil.disk_usage(cluster.folder(STANDBY)).used + (8 << 20)}",
         cluster.folder(STANDBY)])
    refusal = subprocess.run(cluster.control.command("resize", "kv", "--memory=128MiB"), capture_output=True)
    assert refusal.returncode == 1, refusal
    store.count()


def test_one_disk_shows_through_binds_overlays_and_loop_devices(start_cluster):
    cluster = start_cluster(hosts=5)

    def bind(folder):
        for path in folder, folder.with_name("source"):
            path.mkdir()
        run(["mount", "--bind", folder.with_name("source"), folder])

    def overlay(folder):
        layers = {name: folder.with_name(name + " dir") for name in ("lower", "upper", "work")}
        for path in folder, *layers.values():
            path.mkdir()
        options = ",".join(f"{name}dir={path}" for name, path in layers.items())
        run(["mount", "-t", "overlay", "-o", options, "none", folder])

    def loop(folder):
        Disk(cluster.scope, folder, "256M")

    remount(cluster, {"host1": bind, "host2": overlay, "host3": loop, "host4": own_disk(cluster)})
    findings = subprocess.run(cluster.control.command("doctor"), capture_output=True, text=True).stdout
    assert "host0, host1, host2, host3 share a disk" in findings and "whose loss" not in findings
    assert "host4" in Counter(cluster).wait_until_on_two_disks()["witnesses"]
