"""`ccr recover` does what its dry run says or nothing, and force never leaves two histories."""

import os
import random
import shutil
import signal
import socket

from fault_run.damage import copy_live, flip
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import Process, run
from harness.scope import wait_for
from test_etcd import failing
from test_keeping import PATIENCE, Counter, force, stop_with_one_witness
from test_restored_etcd import start
from test_slow_power_cut import recover, stopgap_files

FORCE = "recover", "kv", "--force", "--yes"


def leave_only_a_stopgap_log(start_cluster, write, **options):
    """Returns a store whose last replies are only in the log on the standby's disk. All hosts are off."""
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]}, **options)
    store = Counter(cluster)
    cluster.kill(WITNESS)
    write(store)
    store.count(5)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.wipe(PRIMARY)
    return cluster, store


def count_in_rescued_copy(store):
    said = recover(store.cluster, "kv", "--as", "other", "--port", "9001")
    with socket.create_connection((store.cluster.address("gateway1"), 9001), PATIENCE) as connection:
        connection.sendall(b"INCRBY n 0\r\n")
        count = connection.makefile().readline()
    run(store.cluster.control.command("delete", "other", "--yes"))
    return said, int(count[1:])


def test_a_power_cut_that_costs_the_last_witness_needs_no_operator(start_cluster):
    """Bug 1207."""
    cluster, store = leave_only_a_stopgap_log(start_cluster, Counter.count)
    start(cluster, *cluster.hosts)
    cluster.processes[WITNESS].wait_for_output("with nothing lost", 3 * PATIENCE)
    store.count()


def test_a_full_disk_costs_no_log_and_a_log_may_be_longer_than_the_room(start_cluster):
    """Bugs 603 and 604."""

    def write(store):
        for seed in range(120):  # no merge makes 24 MiB of values fit in 18
            key = b"ballast%d" % (seed % 24)
            assert store.ask(b"SET", key, random.Random(seed).randbytes(1 << 20)) == "+OK"

    cluster, store = leave_only_a_stopgap_log(start_cluster, write, disks=True, log_limit=None)
    assert sum(path.stat().st_size for path in stopgap_files(cluster, STANDBY)) > 120 << 20
    filler = cluster.data / WITNESS / "filler"
    size = shutil.disk_usage(filler.parent).free - (18 << 20)
    run(["fallocate", "--length", size, filler])
    start(cluster, *cluster.hosts)
    assert "No space left" in failing(cluster, *FORCE)
    os.truncate(filler, size - (80 << 20))
    store.wait_for("the witness", lambda row: "No space" not in str(row))
    assert "with nothing lost" in force(cluster)
    store.count()


def test_recoveries_that_meet_take_turns_with_the_log(start_cluster):
    def write(store):
        for seed in range(30):
            assert store.ask(b"SET", b"ballast", random.Random(seed).randbytes(1 << 20)) == "+OK"

    cluster, store = leave_only_a_stopgap_log(start_cluster, write)
    start(cluster, *cluster.hosts)
    command = cluster.control.command("recover", "kv")
    recoveries = [Process(cluster.scope, f"recover{number}", command, cluster.logs) for number in range(3)]
    for each in recoveries:
        each.wait(3 * PATIENCE)
    assert not [each.output() for each in recoveries if "does not fit" in each.output()]
    store.count()


def test_a_log_that_cannot_be_fetched_or_read_stops_both_runs(start_cluster):
    """Bugs 609 and 820."""
    cluster, store = leave_only_a_stopgap_log(start_cluster, Counter.count)
    (log,) = stopgap_files(cluster, STANDBY)
    aside = log.rename(cluster.data / "log")
    log.symlink_to(log)  # so that it does not open
    start(cluster, *cluster.hosts)
    assert f"cannot read the stopgap log {log}" in failing(cluster, *FORCE)
    assert str(log) in run(cluster.control.command("status", "--hosts"))
    aside.rename(log)
    wait_for("the log", lambda: str(log) not in run(cluster.control.command("status", "--hosts")), PATIENCE)
    cluster.network.cut([WITNESS], [STANDBY])
    assert "cannot fetch the log" in failing(cluster, *FORCE, "--dry-run")
    cluster.network.heal()
    assert count_in_rescued_copy(store)[1] == store.told
    assert "with nothing lost" in force(cluster)
    store.count()


def test_force_takes_the_entries_before_a_damaged_one(start_cluster):
    """Bugs 822 and 824."""
    marks = []

    def write(store):
        store.count(5)
        marks.append(store.mark_log())

    cluster, store = leave_only_a_stopgap_log(start_cluster, write)
    start(cluster, *cluster.hosts)
    assert "with nothing lost" in recover(cluster, "kv", "--dry-run")
    (log,) = stopgap_files(cluster, STANDBY)
    flip(log, log.read_bytes().index(marks[0]))
    for flags in FORCE[2:], ("--as", "other", "--port", "9001"):
        assert "a better copy was in reach" in failing(cluster, "recover", "kv", *flags)
    assert "lacks changes that were confirmed" in force(cluster, "kv", "--dry-run")
    assert "lacks changes that were confirmed" in force(cluster)
    store.told -= 5
    store.count()


def test_force_does_not_give_up_a_copy_that_only_fails_to_open(start_cluster):
    """Bug 825."""
    cluster = start_cluster(hosts=3)
    image = Counter(cluster).folder / "image"
    stop_with_one_witness(cluster)
    image.unlink()
    image.symlink_to(image)
    start(cluster, *cluster.hosts)
    assert f"{WITNESS} could not check" in failing(cluster, *FORCE)


def test_a_host_serves_before_it_has_read_its_logs(start_cluster):
    """Bug 470."""
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)
    cluster.cut_power(*cluster.hosts)
    folder = cluster.folder(WITNESS) / "stopgaps"
    folder.mkdir(exist_ok=True)
    (folder / "log").write_bytes(bytes(16 << 20))
    for number in range(1, 50_000):  # together they take minutes to read
        os.link(folder / "log", folder / f"{number:016x}")
    start(cluster, *cluster.hosts)
    store.count()


def test_the_right_disk_is_kept_if_it_turns_up_after_force_took_its_snapshot(start_cluster, tmp_path):
    """Bug 1205."""
    cluster = start_cluster(hosts=3, flags={STANDBY: ["--disk=1MiB"]})
    store = Counter(cluster)
    snapshot = copy_live(store.folder, tmp_path / "snapshot")
    store.count(20)
    cluster.cut_power(*cluster.hosts)
    cluster.wipe(PRIMARY)
    cluster.processes[WITNESS].kill()
    right = shutil.move(store.folder, tmp_path / "right")
    shutil.move(snapshot, store.folder)
    start(cluster, *cluster.hosts)
    store.wait_for("the halt", lambda row: "rolled back" in row["reason"])
    force(cluster)
    store.told -= 20
    store.count()
    assert WITNESS in store.wait_until_on_two_disks()["witnesses"]

    cluster.cut_power(*cluster.hosts)
    cluster.processes[WITNESS].kill()
    shutil.rmtree(store.folder)
    shutil.move(right, store.folder)
    logs = {path: path.read_bytes().rstrip(b"\0") for path in store.folder.glob("log-*")}
    start(cluster, *cluster.hosts)
    store.wait_for("it to be set aside", lambda row: f"{store.folder}: a forced" in str(row["unusable"]))
    store.count()
    assert all(path.read_bytes().startswith(kept) for path, kept in logs.items() if b"ccwB" in kept)


def test_a_gateway_that_takes_over_stores_the_forced_recovery(start_cluster, scope, tmp_path):
    """Bugs 607 and 824."""
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)
    assert "needs no recovery" in force(cluster, "kv", "--dry-run")
    store.count()
    cluster.cut_power(PRIMARY, STANDBY, *cluster.notaries)
    start(cluster, *cluster.notaries)
    with cluster.stand_ins(PRIMARY, STANDBY):
        for host in PRIMARY, STANDBY:
            run(cluster.control.command("drain", host, "--undo"))
        assert "a better copy was in reach" in failing(cluster, *FORCE)
        force(cluster, "kv", "--dry-run")
        assert "by force" in force(cluster)
        store.count(20)
        cluster.cut_power(WITNESS, PRIMARY, STANDBY)

    folder = cluster.folder("gateway0")
    flags = "--name=gateway0", f"--bind={cluster.address('gateway0')}", f"--data={folder}", "--take-over"
    command = [*cluster.network.nodes["gateway0"].enter, *cluster.control.command("gateway", *flags)]
    Process(scope, "successor", command, tmp_path)
    cluster.processes["gateway0"].wait(PATIENCE)
    assert list(folder.glob("served-by-gateway0/*"))


def test_force_starts_no_primary_beside_one_that_is_cut_off(start_cluster):
    """Bug 611. A former standby's state can serve elsewhere."""
    cluster = start_cluster(hosts=6)
    store = Counter(cluster)
    cluster.freeze(STANDBY)
    row = store.wait_until_protected(without=STANDBY)
    inside = [row["primary"], row["standby"], *row["witnesses"], "gateway0"]
    cluster.isolate(*set(inside))
    cluster.processes[STANDBY].signal(signal.SIGCONT)
    with cluster.network.hidden(*set(inside) - {"gateway0"}):
        assert "so the old history might still serve" in failing(cluster, *FORCE)
        said, count = count_in_rescued_copy(store)
        assert f"on {STANDBY}" in said and count == 20
        store.count()
    cluster.repair()
    store.wait_until_protected()
    store.count()
