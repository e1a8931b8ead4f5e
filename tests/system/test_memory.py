"""A host gives back the memory that its merges have used."""

from pathlib import Path

import pytest
from fault_run.trial import MATCHER_PORT, PEAK_RATE, RECOVERY_SECONDS, WITNESS
from harness.control import ROLES, Workload
from harness.load import UNTIL_STOPPED, Load
from harness.processes import program
from harness.scope import wait_for
from harness.usage import read_usage

LOG_BYTES = 160 << 20  # ten times the log's limit
IDLE_MIB = 12


def test_a_witness_shrinks_after_its_merges(start_cluster):
    cluster = start_cluster(hosts=3)
    pid = cluster.processes[WITNESS].pid
    if "san.so" in Path(f"/proc/{pid}/maps").read_text():
        pytest.skip("a sanitizer has a malloc of its own")
    matcher = [program(cluster.binaries, "ccr-matcher"), "--open", "--prefill=256MiB"]
    cluster.control.create(Workload("m", MATCHER_PORT, "1GiB", matcher), dict(zip(ROLES, cluster.hosts)))
    command = [program(cluster.binaries, "ccr-load"), f"--rate={PEAK_RATE}", f"--seconds={UNTIL_STOPPED}"]
    load = Load(cluster.scope, command, [cluster.address("gateway0")], [MATCHER_PORT], cluster.logs)
    wait_for("a long log", lambda: cluster.status()["m"]["witness_bytes"] > LOG_BYTES, RECOVERY_SECONDS)
    load.stop()

    def has_shrunk():
        return read_usage(pid, WITNESS).memory_mib["private"] < IDLE_MIB

    wait_for(f"the witness's host to keep under {IDLE_MIB} MiB", has_shrunk, RECOVERY_SECONDS)
    cluster.control.verify("m")
