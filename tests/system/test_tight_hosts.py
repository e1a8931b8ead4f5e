"""Hosts that have room for one copy of a workload, and whose own spare takes that room."""

import random

from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import program, run
from harness.scope import wait_for
from test_keeping import PATIENCE, Counter
from test_stored_copies import flip

ONE_COPY = ["--memory=96MiB"]


def start_tight(start_cluster, *witness_flags):
    flags = {PRIMARY: ONE_COPY, STANDBY: ONE_COPY, WITNESS: ["--roles=witness", *witness_flags]}
    return start_cluster(hosts=3, overcommit=False, flags=flags)


def depose_and_lose_the_successor(cluster, store):
    cluster.freeze(PRIMARY)
    store.count(20)
    cluster.kill(STANDBY)


def test_protection_returns_after_a_switchover_and_after_a_pause(start_cluster):
    cluster = start_tight(start_cluster)
    store = Counter(cluster)
    run(cluster.control.command("switchover", "kv", "--no-wait"))
    store.wait_for("protection", lambda row: row["state"] == "protected" and row["primary"] == STANDBY)
    cluster.freeze(PRIMARY)
    store.wait_for("the standby's loss", lambda row: not row["standby"])
    cluster.repair()
    store.wait_until_protected()
    store.count()


def test_a_witness_leaves_the_only_host_that_can_take_the_standby(start_cluster):
    cluster = start_cluster(hosts=4, flags={"host3": ["--roles=witness"]})
    store = Counter(cluster)
    cluster.kill(STANDBY)
    store.wait_for("the standby's loss", lambda row: not row["standby"])
    row = store.wait_until_protected()
    assert (row["standby"], row["witness"]) == (WITNESS, "host3")
    store.count()


def test_a_standby_leaves_the_only_host_with_room_for_the_far_witness(start_cluster):
    cluster = start_cluster(hosts=4, flags={"host3": ["--disk=1MiB"]})
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.wait_for("the witness's loss", lambda row: WITNESS not in row["witnesses"])
    row = store.wait_until_on_two_disks()
    assert (row["standby"], row["witness"]) == ("host3", STANDBY)
    store.count()


def test_a_dropped_witness_makes_room_for_its_successor(start_cluster):
    cluster = start_tight(start_cluster, "--disk=100MiB")
    store = Counter(cluster)
    noise = random.Random(1)
    for key in range(40):
        store.ask(b"SET", b"%d" % key, noise.randbytes(1 << 20))
    cluster.freeze(WITNESS)
    store.wait_for("the witness's loss", lambda row: WITNESS not in row["witnesses"])
    for _ in range(270):  # more than is kept for a laggard
        store.ask(b"SET", b"0", noise.randbytes(1 << 20))
    cluster.repair()
    assert store.wait_until_protected()["witness"] == WITNESS
    assert not store.folder.exists()
    store.count()


def test_a_deposed_copy_makes_room_for_a_restore(start_cluster):
    cluster = start_tight(start_cluster)
    store = Counter(cluster)
    depose_and_lose_the_successor(cluster, store)
    cluster.repair(PRIMARY)
    store.count()


def test_a_standby_that_cannot_catch_up_makes_room_for_a_restore(start_cluster):
    cluster = start_tight(start_cluster)
    store = Counter(cluster)
    cluster.freeze(STANDBY)
    store.count(20)
    cluster.kill(WITNESS)  # it forgets the entries that it kept for the standby
    cluster.repair(WITNESS)
    store.count(20)
    assert cluster.status()["kv"]["lagging"] == [STANDBY]
    cluster.kill(PRIMARY)
    cluster.repair(STANDBY)
    store.count()
    assert "a restore needs its memory" in cluster.processes[STANDBY].output()


def test_a_deposed_copy_makes_no_room_for_damaged_witnesses(start_cluster):
    flags = dict.fromkeys((PRIMARY, STANDBY), [*ONE_COPY, "--disk=1MiB"])
    flags |= dict.fromkeys(disks := {WITNESS, "host3", "host4"}, ["--roles=witness"])
    cluster = start_cluster(hosts=5, notaries=6, overcommit=False, flags=flags)
    store = Counter(cluster)
    witnesses = store.wait_until_protected()["witnesses"]
    (spare,) = disks - set(witnesses)
    cluster.kill(spare)
    store.wait_until_dismissed(spare)
    sound = store.told
    depose_and_lose_the_successor(cluster, store)
    store.wait_for("the obstacle to show", lambda row: "no host has room for a primary" in row["reason"])
    for host in witnesses:
        flip(store.folder_on(host) / "image", 40)
    cluster.repair(PRIMARY)
    for host in witnesses:
        cluster.processes[host].wait_for_output("cannot use the copy in", PATIENCE)
    store.wait_until_named(store.folder / "image")
    cluster.repair()
    assert f"from the copy on {PRIMARY}" in run(cluster.control.command("recover", "kv", "--force", "--yes"))
    assert int(store.ask(b"INCR", b"n")[1:]) > sound  # it may have run a request that waited for it


def test_a_restore_that_has_run_out_of_memory_evicts_though_hosts_overcommit(start_cluster):
    flags = {WITNESS: ["--roles=witness"], "host3": ["--memory=140MiB"], "host4": ["--memory=100MiB"]}
    cluster = start_cluster(hosts=5, notaries=7, flags=flags)
    program_and_size = "128MiB", [program(cluster.binaries, "ccr-kv")]
    cluster.control.create(Workload("big", 9001, *program_and_size), dict(zip(ROLES, cluster.hosts)))
    neighbours = "host4", "host3", WITNESS
    cluster.control.create(Workload("other", 9002, *program_and_size), dict(zip(ROLES, neighbours)))
    store = Counter(cluster)
    for store.port in 9002, 9001:
        for key in range(70):
            assert store.ask(b"SET", b"%d" % key, b"x" * (1 << 20)) == "+OK"
    run(cluster.control.command("delete", "kv", "--yes"))
    cluster.kill(PRIMARY, STANDBY)
    assert store.ask(b"EXISTS", b"69") == ":1"
    assert "it was evicted" in cluster.processes["host3"].output()


def test_a_restore_evicts_the_standby_that_took_the_spare_host(start_cluster):
    one_guest = ["--roles=primary,witness", *ONE_COPY]
    flags = {"host0": one_guest, "host1": ["--roles=standby"], "host3": one_guest, "host4": one_guest}
    flags["host2"] = ["--roles=witness"]
    cluster = start_cluster(hosts=5, notaries=7, overcommit=False, flags=flags)
    store = Counter(cluster)
    other = Workload("other", 9001, "64MiB", [program(cluster.binaries, "ccr-kv")])
    cluster.control.create(other, dict(zip(ROLES, ("host3", "host1", "host2"))))
    cluster.kill("host1")

    def holders():
        return [name for name, row in cluster.status().items() if row["standby"] == "host4"]

    (holder,) = wait_for("one of them to take the spare host", holders, PATIENCE)
    down = "other" if holder == "kv" else "kv"
    cluster.kill(cluster.status()[down]["primary"])
    wait_for("the restore", lambda: cluster.status()[down]["primary"] == "host4", PATIENCE)
    assert f"it was evicted: {down} is down" in cluster.processes["host4"].output()
    store.count()
