"""Machines that lack something which most have."""

import os
import signal

import pytest
from archiving import outcome
from harness.local_cluster import LocalCluster
from harness.processes import Process, run
from harness.sandbox import mount_private_memory
from harness.scope import wait_for
from operating import ROOT, Client, create, expect, signal_host


def test_a_cpu_may_list_avx_that_is_turned_off(binaries, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    emulator = ["prlimit", "--core=0", "qemu-x86_64", "-cpu", "Haswell,-xsave"]

    def hears_the_primary():
        """Amid a swap it also asks the notaries, and aborts, since the emulator lacks epoll_pwait2."""
        done = outcome([*emulator, *cluster.control.command("status", "kv", "--check")])
        assert done.returncode != -signal.SIGILL
        return done.returncode == 0

    wait_for("a status", hears_the_primary, 60)


@pytest.fixture
def older(binaries, tmp_path):
    """What comes before a command that is to see an older CPU."""
    run(["cc", "-shared", "-fPIC", ROOT / "tests" / "ops" / "older_cpu.c", "-o", tmp_path / "older.so"])
    prefix = ["env", f"LD_PRELOAD={tmp_path}/older.so"]
    if outcome([*prefix, binaries / "ccr", "--version"]).returncode != 0:
        pytest.skip("CPUID cannot be trapped on this CPU, or under a sanitizer")
    return prefix


def test_an_upgrade_leaves_the_only_newer_cpu(scope, binaries, cluster, tmp_path, older):
    for host in "host1", "host3", "host4":
        argv = cluster.process(host)["argv"]
        signal_host(cluster, host)
        Process(scope, host, [*older, *argv], tmp_path).wait_for_output("is listening")
    port = create(cluster, "kv", binaries / "ccr-kv", primary="host1", standby="host2")
    client = Client(scope, port)
    assert client.ask("INCR n").strip() == ":1"
    expect(cluster, 0, "switchover", "kv")
    assert "first moving kv" in expect(cluster, 0, "upgrade", "kv", "--", binaries / "ccr-kv")
    assert client.ask("INCR n").strip() == ":2"


def test_the_state_outlasts_a_feature_that_every_host_loses(scope, binaries, cluster, tmp_path, older):
    port, backup = create(cluster, "tally", binaries / "ccr-tally-guest"), tmp_path / "tally.ccr"
    assert Client(scope, port).ask("add") == "1"
    expect(cluster, 0, "backup", "tally", backup)
    hosts = [f"host{number}" for number in range(1, 5)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for host in hosts:
            signal_host(cluster, host, number)
    for started in [Process(scope, one, [*older, *cluster.process(one)["argv"]], tmp_path) for one in hosts]:
        started.wait_for_output("is listening")

    lack = "CPU lacks movbe, which"  # libc has code for that, and none for rdrand
    wait_for("the reason", lambda: lack in cluster.control.status()["tally"]["reason"])
    assert "ccr set tally --without-cpu" in expect(cluster, 2, "status", "--check")
    assert "'mobve' is none of sse3" in expect(cluster, 2, "set", "tally", "--without-cpu=mobve")
    expect(cluster, 0, "set", "tally", "--without-cpu=movbe")
    assert Client(scope, port).ask("add") == "2"

    restore = ["create", "copy", "--port", port + 1, "--from", backup]
    assert lack in expect(cluster, 1, *restore)
    expect(cluster, 0, *restore, "--without-cpu", "MOVBE, avx2")
    assert Client(scope, port + 1).ask("add") == "2"


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_a_disk_needs_no_fallocate(scope, binaries, tmp_path):
    mount_private_memory(scope, memory := tmp_path / "memory")
    (memory / "ext2").mkdir()
    run(["mkfs.ext2", "-q", "-b4096", memory / "disk", "2G"])
    run(["mount", "-o", "loop", memory / "disk", memory / "ext2"])
    cluster = LocalCluster(scope, binaries / "ccr", memory / "ext2", ["--hosts", 3])
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    assert [client.ask("INCR n") for _ in range(200)][-1] == ":200"  # through several segments
    cluster.control.verify("kv")
