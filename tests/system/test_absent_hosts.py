"""After etcd's loss, no empty workload takes the place of one that absent hosts hold (bug 616)."""

from contextlib import suppress

from harness.processes import program, run
from harness.scope import wait_for
from test_etcd import failing
from test_keeping import Counter
from test_restored_etcd import lose_etcd, restart_all


def test_create_waits_for_every_host_that_is_remembered(start_cluster):
    cluster = start_cluster(hosts=8)
    row = Counter(cluster).wait_until_protected()
    late = {row["primary"], row["standby"], *row["witnesses"], *row["notaries"]}
    present = set(cluster.hosts) - late

    def all_remember(hosts):
        with suppress(FileNotFoundError):
            files = [cluster.folder(host) / "known-hosts" for host in present]
            return all(set(file.read_text().split()) == hosts for file in files)

    wait_for("the hosts to meet", lambda: all_remember(set(cluster.hosts)), 60)
    restart_all(cluster, late=late)
    create = "create", "kv", "--memory=64MiB", "--port=9000"
    guest = "--", program(cluster.binaries, "ccr-kv")
    assert f"absent: {', '.join(sorted(late))}." in failing(cluster, *create, *guest)
    run(cluster.control.command(*create, "--forget-absent-hosts", *guest))

    # Bug 1276: the flag holds for one etcd, so the next loss misses them again.
    restart_all(cluster, late=late)
    create = "create", "next", "--memory=64MiB", "--port=9001"
    assert f"absent: {', '.join(sorted(late))}." in failing(cluster, *create, *guest)


def test_apply_takes_no_emptied_cluster_for_a_new_one(start_cluster, tmp_path):
    """Bug 10308. No host that is present remembers anything, and so they might be another set."""
    cluster = start_cluster()
    lose_etcd(cluster)
    fleet = tmp_path / "fleet.toml"
    fleet.write_text('[workloads.kv]\nprogram = "ccr-kv"\nmemory = "64MiB"\nport = 9000\n')
    assert "add --new-cluster" in failing(cluster, "apply", fleet)
    for flags in ["--new-cluster"], []:
        run(cluster.control.command("apply", fleet, *flags))
        run(cluster.control.command("delete", "kv", "--yes"))
