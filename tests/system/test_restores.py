"""A whole witness restores, and protection returns, whatever is wrong with other disks."""

import json
import os
import random
import shutil
import signal
import socket
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import Process, run
from harness.scope import wait_for
from test_keeping import PATIENCE, Counter, stop_all


def large_request():
    value = random.randbytes(2 << 20)
    return b"*3\r\n$3\r\nSET\r\n$1\r\nv\r\n$%d\r\n%s\r\n" % (len(value), value)


def kill_guests(cluster, host):
    for children in Path(f"/proc/{cluster.processes[host].pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for guest in children.read_text().split():
                os.kill(int(guest), signal.SIGKILL)


def forbid_programs(cluster, host, forbidden=True):
    run(["mount", "-o", "remount,noexec" if forbidden else "remount,exec", cluster.disks[host].folder])


def overflow_last_witness(start_cluster):
    """Leaves a primary whose only replica has failed on a full disk."""
    cluster = start_cluster(hosts=3, disks=True, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    cluster.kill(STANDBY)
    cluster.processes[PRIMARY].wait_for_output(f"kv: dropped standby {STANDBY}", PATIENCE)
    store.count()
    cluster.disks[WITNESS].fill()
    connection = socket.create_connection((cluster.address("gateway0"), store.port))

    def send():
        with connection, suppress(OSError):
            connection.sendall(large_request())  # more than the segments that a young log has ready
            connection.recv(1)

    threading.Thread(target=send, daemon=True).start()
    cluster.processes[WITNESS].wait_for_output("this witness has failed.*No space left", PATIENCE)
    return cluster, store


def test_a_restore_passes_over_a_host_whose_disk_is_stalled(start_cluster):
    flags = {WITNESS: ["--roles=witness"], "host4": ["--roles=standby"]}  # so host3 is the first choice
    cluster = start_cluster(hosts=5, notaries=6, disks=True, flags=flags)
    store = Counter(cluster)
    cluster.disks["host3"].stall()
    store.wait_until_dismissed("host3")
    cluster.freeze(PRIMARY, STANDBY)
    cluster.kill(PRIMARY, STANDBY)
    store.count()
    assert cluster.status()["kv"]["primary"] == "host4"


def test_a_long_log_is_restored_from_a_full_disk(start_cluster):
    cluster = start_cluster(hosts=3, disks=True, log_limit="1GiB")
    store = Counter(cluster)
    with socket.create_connection((cluster.address("gateway0"), store.port), PATIENCE) as connection:
        replies = connection.makefile("rb")
        for _ in range(36):  # more than a restore sorts in memory and in the segment that reopening frees
            connection.sendall(large_request())
            assert replies.readline() == b"+OK\r\n"
    store.count()
    folder = store.folder_on(store.wait_until_protected()["witness"])
    stop_all(cluster)
    cluster.disks[folder.parents[2].name].fill()
    cluster.repair()
    store.count()


def test_a_witness_that_has_failed_on_a_full_disk_still_restores(start_cluster):
    cluster, store = overflow_last_witness(start_cluster)
    cluster.kill(PRIMARY)
    cluster.repair()
    store.count()


def test_the_witness_beside_the_primary_restores_what_a_full_one_lacks(start_cluster):
    cluster = start_cluster(hosts=3, disks=True)
    store = Counter(cluster)
    cluster.disks[WITNESS].fill()
    value = random.randbytes(2 << 20)
    assert store.ask(b"SET", b"v", value) == "+OK"
    store.count()
    stop_all(cluster)
    cluster.repair()
    store.count()
    address = (cluster.address("gateway0"), store.port)
    with socket.create_connection(address, PATIENCE) as connection:
        connection.sendall(b"GET v\r\n")
        replies = connection.makefile("rb")
        assert replies.read(int(replies.readline()[1:])) == value


def test_a_restore_does_not_wait_for_a_witness_that_opens_but_cannot_write(start_cluster):
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)
    command = Path(f"/proc/{cluster.processes[PRIMARY].pid}/cmdline").read_text().split("\0")[:-1]
    stop_all(cluster)
    cluster.processes[PRIMARY].kill()
    limit = [*cluster.network.nodes[PRIMARY].enter, "env", "--ignore-signal=XFSZ", "prlimit", "--fsize=0"]
    Process(cluster.scope, "unwritable", [*limit, *command], cluster.logs)
    cluster.repair(STANDBY, WITNESS)
    store.count()


def test_the_last_witness_goes_on_once_its_disk_has_a_little_room(start_cluster):
    cluster, store = overflow_last_witness(start_cluster)
    term = store.wait_for("held output", lambda row: row["state"] == "holding")["term"]
    run(["chattr", "+i", store.folder.parent])  # so that it takes no second copy

    def counts_no_resync():  # an entry may still show the first fill
        hosts = json.loads(run(cluster.control.command("status", "--hosts", "--json")))["hosts"]
        return not any(host["resyncs"] for host in hosts)

    wait_for("no resync to count, since four would keep standbys away", counts_no_resync, PATIENCE)
    filler = cluster.disks[WITNESS].folder / "filler"
    os.truncate(filler, filler.stat().st_size - (32 << 20))
    store.count()
    assert cluster.status()["kv"]["term"] == term


def test_a_standby_whose_disk_has_died_takes_over_and_fills_new_replicas(start_cluster):
    cluster = start_cluster(hosts=5, notaries=8, disks=True)
    spares = "host3", "host4"
    for host in spares:  # or the standby would move there before its host has checked its program again
        run(cluster.control.command("drain", host))
    store = Counter(cluster)
    cluster.disks[STANDBY].lose_power()
    store.wait_until_dismissed(STANDBY)
    store.wait_for("status to name its program", lambda row: "Input/output" in str(row.get("unusable")))
    kill_guests(cluster, STANDBY)  # so it must start the program again too
    cluster.processes[STANDBY].wait_for_output("the parked guest ended", PATIENCE)
    cluster.freeze(PRIMARY, WITNESS)
    cluster.kill(PRIMARY, WITNESS)
    for host in spares:
        run(cluster.control.command("drain", host, "--undo"))
    store.count()
    row = store.wait_until_on_two_disks()
    assert (row["primary"], set(row["witnesses"])) == (STANDBY, set(spares)) and row["standby"]


@pytest.mark.parametrize("fault", ["lose_power", "stall"])
def test_an_idle_witness_whose_disk_fails_is_replaced(start_cluster, fault):
    cluster = start_cluster(hosts=4, disks=True)
    store = Counter(cluster)
    getattr(cluster.disks[WITNESS], fault)()
    store.wait_for("another witness", lambda row: row["state"] == "protected" and row["witness"] != WITNESS)
    cluster.kill(PRIMARY)
    store.count()


@pytest.mark.parametrize("resumes", ["too early", "in time"])
def test_a_standby_that_cannot_start_its_guest_keeps_the_last_image(start_cluster, resumes):
    cluster = start_cluster(hosts=3, disks=True)
    store = Counter(cluster)
    cluster.kill(*cluster.etcd)  # so that it stays in the record: a frozen etcd may take the swap as it thaws
    forbid_programs(cluster, STANDBY)
    kill_guests(cluster, STANDBY)
    cluster.processes[STANDBY].wait_for_output("Permission denied", PATIENCE)
    cluster.freeze(PRIMARY, WITNESS)
    cluster.kill(PRIMARY, WITNESS)
    cluster.wipe(PRIMARY)
    cluster.wipe(WITNESS)
    forbid_programs(cluster, STANDBY, resumes == "too early")
    cluster.repair()
    if resumes == "too early":
        cluster.processes[STANDBY].wait_for_output("could not be resumed", PATIENCE)
        forbid_programs(cluster, STANDBY, False)
        run(cluster.control.command("recover", "kv", "--force", "--yes"))
    store.count()


@pytest.mark.parametrize("hosts", [3, 4])
def test_an_idle_witness_whose_disk_fills_ends_protection(start_cluster, hosts):
    cluster = start_cluster(hosts=hosts, disks=True, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    cluster.disks[WITNESS].fill()
    if hosts == 3:
        store.wait_for("the reason", lambda row: f"{WITNESS} has a full disk" in row["reason"])
        assert cluster.status()["kv"]["state"] == "unprotected"
        (cluster.disks[WITNESS].folder / "filler").unlink()
        store.wait_until_protected()
    else:
        store.wait_for("a new witness", lambda row: row["state"] == "protected" and row["witness"] != WITNESS)
    cluster.kill(PRIMARY)
    store.count()


def test_a_witness_whose_disk_runs_out_of_inodes_ends_protection(start_cluster):
    cluster = start_cluster(hosts=3, disks=True, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    hoard = cluster.disks[WITNESS].take_inodes(but=4)  # for the host's own notes, which come and go
    store.wait_for("the reason", lambda row: f"{WITNESS} has a full disk" in row["reason"])
    shutil.rmtree(hoard)
    store.wait_until_protected()
    cluster.kill(PRIMARY)
    store.count()
