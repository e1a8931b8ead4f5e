"""After etcd's loss, no empty workload takes the place of one that absent hosts hold (bug 616)."""

from contextlib import suppress

from harness.processes import program, run
from harness.scope import wait_for
from test_etcd import failing
from test_keeping import Counter
from test_restored_etcd import restart_all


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
