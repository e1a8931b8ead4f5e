"""Faults of disks and of etcd cost an archive no reply."""

from harness.processes import Process, run
from harness.scope import wait_for
from test_etcd import failing
from test_keeping import Counter
from test_restored_etcd import restart_all, start


def start_archiver(store, vault):
    cluster = store.cluster
    words = cluster.control.command("archive", "kv", "--to", vault)
    archiver = Process(cluster.scope, "archiver", words, cluster.logs)
    archiver.wait_for_output("stored a base")
    store.wait_for("its archive", lambda row: row["archives"])
    return archiver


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
    run(command("archive", "kv", "--to", vault, "--hand-over"))
    assert len(run(command("replies", vault / "kv")).splitlines()) == store.told


def test_delete_refuses_while_it_cannot_ask_for_the_archives(start_cluster, tmp_path):
    store = Counter(cluster := start_cluster(hosts=3))
    start_archiver(store, tmp_path / "vault").kill()
    restart_all(cluster)
    wait_for("its loss to show", lambda: "kv" in cluster.status(), 60)
    assert "--forget-archives" in failing(cluster, "delete", "kv", "--yes")
    run(cluster.control.command("delete", "kv", "--yes", "--forget-archives"))
