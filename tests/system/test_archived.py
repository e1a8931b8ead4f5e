"""Faults of disks and of etcd cost an archive no reply."""

import os
import re
import subprocess
import time

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import Process, run
from harness.scope import wait_for
from test_etcd import failing
from test_keeping import Counter
from test_restored_etcd import restart_all, start
from test_stored_copies import Counter as BusyCounter
from test_stored_copies import Value


def start_archiver(store, vault):
    cluster = store.cluster
    words = cluster.control.command("archive", "kv", "--to", vault)
    archiver = Process(cluster.scope, "archiver", words, cluster.logs)
    archiver.wait_for_output("stored a base")
    store.wait_for("its archive", lambda row: row["archives"])
    return archiver


def outcome(command):
    return subprocess.run(command, capture_output=True)


def assert_a_whole_trail(store, vault):
    run(store.cluster.control.command("archive", "kv", "--to", vault, "--hand-over"))
    assert len(run(store.cluster.control.command("replies", vault / "kv")).splitlines()) == store.told


def test_old_witnesses_outlast_a_restart_on_a_small_disk(start_cluster, tmp_path):
    cluster, vault = start_cluster(disks=True, disk_size="220M"), tmp_path / "vault"
    store, command = Counter(cluster), cluster.control.command
    start_archiver(store, vault).kill()
    store.count(5)
    hosts = store.wait_until_protected()["witnesses"]
    drains = [Process(cluster.scope, f"drain-{host}", command("drain", host), cluster.logs) for host in hosts]
    for drain in drains:
        assert drain.wait(120) == 1 and "an archive may lack" in drain.output()
    cluster.kill(*hosts)
    start(cluster, *hosts)
    store.count(5)
    assert "an archive may lack" in failing(cluster, "drain", hosts[0])
    assert_a_whole_trail(store, vault)


def test_want_of_room_deletes_no_log_that_the_archive_lacks(start_cluster, tmp_path):
    cluster, vault = start_cluster(hosts=3, disks=True, disk_size="220M"), tmp_path / "vault"
    store, command = Counter(cluster), cluster.control.command
    start_archiver(store, vault).kill()
    first = list(cluster.data.glob("*/ccr/witness/*"))
    for memory in "256MiB", "320MiB":  # more than a disk has free
        store.count(5)
        run(command("resize", "kv", "--memory", memory))
    assert all(folder.exists() for folder in first)
    store.wait_for("their room", lambda row: "replaced witnesses keep" in row["archives"][0]["problem"])
    assert_a_whole_trail(store, vault)
    wait_for("the old witnesses to go", lambda: not any(folder.exists() for folder in first), 60)


def test_each_era_gets_a_base_from_its_oldest_witness(start_cluster, tmp_path):
    """Bug 10502."""
    store, vault = Counter(cluster := start_cluster(hosts=3)), tmp_path / "vault"
    command = cluster.control.command
    start_archiver(store, vault).kill()
    run(command("resize", "kv", "--memory", "128MiB"))
    store.count(5)
    run(command("resize", "kv", "--memory", "192MiB"))
    store.count()
    assert_a_whole_trail(store, vault)
    moment = run(command("replies", vault / "kv")).splitlines()[-2].split()[0]
    run(command("create", "copy", "--port", 9100, "--from", vault / "kv", "--until", moment))


def test_a_replaced_witness_that_does_not_open_stays_for_the_archive(start_cluster, tmp_path):
    store, vault = Counter(cluster := start_cluster(hosts=3)), tmp_path / "vault"
    start_archiver(store, vault).kill()
    store.count(5)
    run(cluster.control.command("resize", "kv", "--memory", "128MiB"))
    cluster.kill(WITNESS)
    (store.folder / "manifest").write_bytes(b"")
    start(cluster, WITNESS)
    store.wait_for("its name", lambda row: row["state"] == "protected" and row["unusable"])
    time.sleep(3)  # its host judges it each second
    assert store.folder.exists()
    run(cluster.control.command("archive", "kv", "--to", vault, "--forget"))
    wait_for("it to go", lambda: not store.folder.exists(), 60)


def lose_both_witnesses(store, vault):
    """While no archiver runs. Returns the next, once that has noticed."""
    archiver = start_archiver(store, vault)
    archiver.kill()
    for host in WITNESS, PRIMARY:
        store.count(5)
        store.cluster.kill(host)
        store.wait_until_protected(without=host)
    archiver.restart()
    archiver.wait_for_output("it looks for log|has a gap")
    return archiver


def count_gaps(store, vault):
    run(store.cluster.control.command("archive", "kv", "--to", vault, "--hand-over"))
    return len(set(re.findall("a gap between .*", failing(store.cluster, "replies", vault / "kv"))))


def test_a_gap_is_filled_when_the_hosts_of_replaced_witnesses_return(start_cluster, tmp_path):
    """Bug 10503. Meanwhile the archive goes on."""
    store, vault = Counter(cluster := start_cluster()), tmp_path / "vault"
    lose_both_witnesses(store, vault)
    store.wait_for("their names", lambda row: PRIMARY in row["archives"][0]["problem"])
    store.wait_for("its times", lambda row: row["archives"][0]["lacks"])
    store.count()
    trail = outcome(cluster.control.command("replies", vault / "kv"))
    assert trail.returncode == 1 and b" :%d\\r" % store.told in trail.stdout
    time.sleep(35)  # as for a reboot
    start(cluster, WITNESS, PRIMARY)
    assert_a_whole_trail(store, vault)


def test_an_operator_ends_the_wait_for_hosts_that_are_gone(start_cluster, tmp_path):
    store, vault = Counter(cluster := start_cluster()), tmp_path / "vault"
    lose_both_witnesses(store, vault)
    accept = cluster.control.command("archive", "kv", "--to", vault, "--accept-gap")
    assert "with a new gap" in run(accept)
    assert "with no new gap" in run(accept)
    store.wait_for("its archiver", lambda row: not row["archives"][0]["problem"])
    assert "it lacks the moments from " in run(cluster.control.command("status", "kv"))
    assert count_gaps(store, vault) == 1


def test_the_wait_for_absent_hosts_costs_no_later_log(start_cluster, tmp_path):
    store, vault = Counter(start_cluster()), tmp_path / "vault"
    archiver = lose_both_witnesses(store, vault)
    store.count()
    kept = store.told
    for _ in range(13):  # each takes most of a MiB of log, whose limit is 16
        assert store.ask(b"SET", b"noise", os.urandom(1 << 18)) == "+OK"
    wait_for("it to go on", lambda: "has a gap" in archiver.output(), 90)
    run(store.cluster.control.command("archive", "kv", "--to", vault, "--accept-gap"))
    assert count_gaps(store, vault) == 1
    trail = outcome(store.cluster.control.command("replies", vault / "kv"))
    assert b" :%d\\r" % kept in trail.stdout


@pytest.mark.parametrize("way", ["archiver", "--forget"])
def test_witnesses_kept_for_an_archive_go_though_a_successor_is_lost(start_cluster, tmp_path, way):
    store, vault = Counter(cluster := start_cluster(hosts=3)), tmp_path / "vault"
    archiver = start_archiver(store, vault)
    archiver.kill()
    store.count(5)
    old = store.folder_on(PRIMARY)
    run(cluster.control.command("resize", "kv", "--memory", "128MiB"))
    wait_for("it to be superseded", (old / "archived").read_bytes, 60)
    store.count(5)
    cluster.kill(STANDBY, WITNESS, PRIMARY)
    start(cluster, PRIMARY, WITNESS)
    store.count()
    cluster.kill(WITNESS)
    store.wait_for("it to wait", lambda row: row["state"] == "holding")
    assert old.exists()
    if way == "archiver":
        archiver.restart()
    else:
        run(cluster.control.command("archive", "kv", "--to", vault, "--forget"))
    wait_for("it to go", lambda: not old.exists(), 60)
    start(cluster, STANDBY, WITNESS)
    if way == "archiver":
        assert_a_whole_trail(store, vault)


def test_a_successors_first_archiver_reads_its_replaced_witnesses(start_cluster, tmp_path):
    store, vault = Counter(cluster := start_cluster(hosts=3)), tmp_path / "vault"
    command = cluster.control.command
    run(command("archive", "kv", "--to", vault, "--hand-over"))
    run(command("delete", "kv", "--yes"))
    run(command("create", "kv", "--port", store.port, "--from", vault / "kv", "--take-over"))
    store.count(5)
    run(command("resize", "kv", "--memory", "128MiB"))
    store.count(5)
    assert_a_whole_trail(store, vault)


def test_force_restores_a_page_that_differed_as_the_witness_had_it(start_cluster, tmp_path):
    cluster, url = start_cluster(hosts=3), tmp_path / "vault/kv"
    value, command = Value(counter := BusyCounter(cluster, "kv")), cluster.control.command
    archiver = Process(cluster.scope, "archiver", command("archive", "kv", "--to", url.parent), cluster.logs)
    archiver.wait_for_output("stored a base")
    first = set(url.glob("bases/*"))
    value.flip_on(PRIMARY)
    counter.count_for(0)
    run(command("replies", url))  # which waits for the archiver
    archiver.kill()
    for base in set(url.glob("bases/*")) - first:  # as if no standby had noticed
        base.unlink()

    told = counter.told
    assert "--force takes the witness's" in failing(cluster, "create", "copy", "--port", 9100, "--from", url)
    for name, flags in ("copy", []), ("next", ["--take-over"]):
        counter.port += 1
        words = command("create", name, "--port", counter.port, "--from", url, "--force", *flags)
        create = Process(cluster.scope, name, words, cluster.logs)
        assert create.wait(120) == 0 and re.search(r"warning: .* differed .* in pages? \d", create.output())
        assert value.is_sound() and counter.count_for(0) == told + 1


def test_delete_refuses_while_it_cannot_ask_for_the_archives(start_cluster, tmp_path):
    store = Counter(cluster := start_cluster(hosts=3))
    start_archiver(store, tmp_path / "vault").kill()
    restart_all(cluster)
    wait_for("its loss to show", lambda: "kv" in cluster.status(), 60)
    assert "--forget-archives" in failing(cluster, "delete", "kv", "--yes")
    run(cluster.control.command("delete", "kv", "--yes", "--forget-archives"))
