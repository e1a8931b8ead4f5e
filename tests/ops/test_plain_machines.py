"""Machines that lack something which most have."""

import os
import signal

import pytest
from archiving import outcome
from harness.local_cluster import LocalCluster
from harness.processes import run
from harness.sandbox import mount_private_memory
from harness.scope import wait_for
from operating import Client, create


def test_a_cpu_may_list_avx_that_is_turned_off(binaries, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    emulator = ["prlimit", "--core=0", "qemu-x86_64", "-cpu", "Haswell,-xsave"]

    def hears_the_primary():
        """Amid a swap it also asks the notaries, and aborts, since the emulator lacks epoll_pwait2."""
        done = outcome([*emulator, *cluster.control.command("status", "kv", "--check")])
        assert done.returncode != -signal.SIGILL
        return done.returncode == 0

    wait_for("a status", hears_the_primary, 60)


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
