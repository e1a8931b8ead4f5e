"""Disks with little room: ccr's own files never stop a workload."""

import os
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import Process, run
from harness.scope import wait_for
from test_archived import start_archiver
from test_keeping import PATIENCE, Counter

VALUE_BYTES = 1 << 18


def overwrite(store, mib, keys):
    address = (store.cluster.address("gateway0"), store.port)
    with socket.create_connection(address, PATIENCE) as link, link.makefile("rb") as replies:
        for step in range((mib << 20) // VALUE_BYTES):
            head = b"*3\r\n$3\r\nSET\r\n$3\r\n%03d\r\n$%d\r\n" % (step % keys, VALUE_BYTES)
            link.sendall(head + os.urandom(VALUE_BYTES) + b"\r\n")
            assert replies.readline() == b"+OK\r\n"


def assert_no_write_failed(cluster):
    for host in cluster.hosts:
        lines = cluster.processes[host].output().splitlines()
        assert [line for line in lines if "No space left" in line and "put off" not in line] == []


def test_a_log_whose_limit_is_beyond_the_disk_does_not_fill_it(start_cluster):
    cluster = start_cluster(hosts=3, disks=True, disk_size="160M", log_limit=None)
    store = Counter(cluster)
    overwrite(store, 80, keys=8)
    store.count()
    assert_no_write_failed(cluster)


def test_replies_that_no_disk_can_take_cost_only_their_client(start_cluster):
    """Bug 11204."""
    cluster = start_cluster(hosts=3, disks=True, disk_size="160M", log_limit=None)
    store = Counter(cluster)
    assert store.ask(b"SET", b"v", os.urandom(4 << 20)) == "+OK"
    with socket.create_connection((cluster.address("gateway0"), store.port), PATIENCE) as link:
        link.sendall(b"GET v\r\n" * 70)
        with pytest.raises(ConnectionResetError):
            while link.recv(1 << 20):
                pass
    store.count()
    assert_no_write_failed(cluster)


@pytest.mark.parametrize("size, is_short", [("400M", True), ("800M", False)])
def test_create_and_doctor_name_a_disk_below_the_manuals_rule(start_cluster, size, is_short):
    cluster = start_cluster(hosts=3, disks=True, disk_size=size)
    guest = cluster.control.program.with_name("ccr-kv")
    create = "create", "kv", "--memory=64MiB", "--port=9000", "--", guest
    for words in create, ["doctor"]:
        command = [str(word) for word in cluster.control.command(*words)]
        said = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        assert len(re.findall(r"the disk of host\d lacks 1\d\d\S*MiB", said)) == 2 * is_short, said
    assert cluster.control.status()["kv"]["state"] == "protected"


def test_a_backup_that_stands_still_does_not_fill_the_disk(scope, start_cluster):
    cluster = start_cluster(hosts=3, disks=True, disk_size="200M")
    store = Counter(cluster)
    overwrite(store, 30, keys=120)
    command = [str(word) for word in cluster.control.command("backup", "kv", "-")]
    backup = scope.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    scope.callback(backup.kill)
    assert backup.stdout.read(1)
    overwrite(store, 120, keys=8)
    store.count()
    assert_no_write_failed(cluster)


def test_an_absent_archiver_is_named_when_it_holds_replies_and_gets_no_gap(start_cluster, tmp_path):
    cluster, vault = start_cluster(hosts=3, disks=True, disk_size="160M", log_limit=None), tmp_path / "vault"
    store = Counter(cluster)
    start_archiver(store, vault).kill()
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(overwrite, store, 100, keys=8)
        store.wait_for("the archive to be named", lambda row: "log that an archive" in row["reason"])
        archiver = Process(
            cluster.scope, "successor", cluster.control.command("archive", "kv", "--to", vault), cluster.logs
        )
        writing.result()
    store.count()
    archiver.kill()
    run(cluster.control.command("archive", "kv", "--to", vault, "--hand-over"))
    assert len(run(cluster.control.command("replies", vault / "kv")).splitlines()) == store.told + 400
    assert_no_write_failed(cluster)


def test_it_is_protected_only_while_a_new_witness_would_fit(start_cluster):
    """Bug 6306. The standby's disk always has room for a short stopgap log."""
    cluster = start_cluster(hosts=4, disks=True, disk_size="300M")
    store = Counter(cluster)
    overwrite(store, 40, keys=160)
    ballasts = {host: cluster.disks[host].folder / "ballast" for host in (STANDBY, "host3")}
    for ballast in ballasts.values():
        run(["fallocate", "-l", shutil.disk_usage(ballast.parent).free - (40 << 20), ballast])
    assert "would soon wait for a new witness" in store.wait_until_on_two_disks()["reason"]
    ballasts["host3"].unlink()
    store.wait_until_protected()
    cluster.kill(WITNESS)
    overwrite(store, 80, keys=160)
    store.count()


def test_an_old_copy_does_not_keep_its_successor_out(start_cluster):
    flags = {PRIMARY: ["--memory=72MiB"], STANDBY: ["--disk=1MiB"], WITNESS: ["--disk=24MiB"]}
    cluster = start_cluster(hosts=3, flags=flags)  # the primary can keep little for a laggard
    store = Counter(cluster)
    overwrite(store, 10, keys=40)
    cluster.kill(WITNESS)
    store.wait_for("its loss", lambda row: row["witnesses"] == [PRIMARY])

    def is_dropped():
        overwrite(store, 1, keys=4)
        return "dropped witness" in cluster.processes[PRIMARY].output()

    assert any(is_dropped() for _ in range(200))  # it keeps half of those 72 MiB and of 128 more
    cluster.repair()
    store.wait_until_on_two_disks()
    wait_for("the old copy to go", lambda: not store.folder.exists(), PATIENCE)
    store.count()
