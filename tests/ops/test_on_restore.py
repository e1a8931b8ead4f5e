"""`ccr_on_restore` after `create --from`. The guest notes a letter for each callback: R is that one."""

import json
import lzma

from harness.processes import run
from harness.scope import wait_for
from operating import ROOT, Client, create, signal_host

CALLS_ON_RESTORE = 1 << 30  # among the features that hosts publish. One of 0.4.0 lacks it


def restore(cluster, name, file, *program):
    port = cluster.workload_ports[len(cluster.control.status())]
    run(cluster.control.command("create", name, "--port", port, "--from", file, *program))
    return port


def test_it_comes_first_and_once_for_each_restore(scope, cluster, binaries, tmp_path):
    guest, command = binaries / "ccr-diary-guest", cluster.control.command
    original = Client(scope, create(cluster, "diary", guest))
    assert original.ask("?") == "o"
    run(command("backup", "diary", tmp_path / "first.ccr"))
    client = Client(scope, port := restore(cluster, "copy", tmp_path / "first.ccr"))
    assert client.ask("?") == "oRco"

    run(command("upgrade", "copy", "--", guest))
    run(command("resize", "copy", "--memory", "128MiB"))
    run(command("backup", "copy", tmp_path / "second.ccr"))
    converted = Client(scope, restore(cluster, "converted", tmp_path / "second.ccr", "--", guest))
    assert converted.ask("?") == "oRcoLLRco"

    signal_host(cluster, cluster.control.wait_until_protected(60)["copy"]["primary"])
    assert [client.ask("?"), original.ask("?")] == ["oRcoL", "o"]
    Client(scope, port).await_reset("crash")
    assert client.ask("?").count("R") == 1
    cluster.control.wait_until_protected(60)
    cluster.control.verify("copy")


def test_it_stays_owed_until_a_program_has_it(scope, cluster, binaries, tmp_path):
    """The sample's guest was linked with 0.4.0, and its state starts with the byte 3."""
    file, guest = tmp_path / "counter.ccr", binaries / "ccr-diary-guest"
    file.write_bytes(lzma.decompress((ROOT / "tests/samples/guest-v2/counter.ccr.xz").read_bytes()))
    assert Client(scope, restore(cluster, "at-once", file, "--", guest)).ask("?").startswith("\3LR")

    def fits_an_old_host():
        get = ["etcdctl", "--endpoints", cluster.control.etcd, "get", "--print-value-only"]
        record = json.loads(run(["env", "ETCDCTL_API=3", *get, "/ccr/workloads/later"]))["value"]
        return not record["spec"]["cpu_features"] & CALLS_ON_RESTORE

    client = Client(scope, restore(cluster, "later", file))
    wait_for("the old connection's close", lambda: client.ask("closes") == "kept 1")
    run(cluster.control.command("upgrade", "later", "--", "ccr-upgradable-guest-70000", "new"))
    assert fits_an_old_host()
    run(cluster.control.command("upgrade", "later", "--", guest))
    assert client.ask("?").startswith("\3LR") and not fits_an_old_host()
