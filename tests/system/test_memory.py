"""A host keeps within its memory, and gives back what it has used."""

from contextlib import suppress
from pathlib import Path

import pytest
from fault_run.trial import MATCHER_PORT, PEAK_RATE, PRIMARY, RECOVERY_SECONDS, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.load import UNTIL_STOPPED, Load
from harness.processes import program, run
from harness.scope import wait_for
from harness.usage import read_usage

LOG_BYTES = 160 << 20  # ten times the log's limit
IDLE_MIB = 12
SHARED_THREADS = 6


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


def status_field(pid, name):
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{name}:")[1].split()[0])


def test_workloads_share_one_copy_of_a_large_program(start_cluster, tmp_path):
    cluster, program_mib, workloads = start_cluster(hosts=4), 64, 8
    if "san.so" in Path(f"/proc/{cluster.processes[STANDBY].pid}/maps").read_text():
        pytest.skip("a sanitizer has a malloc of its own")
    padding, large = tmp_path / "padding", tmp_path / "large"
    padding.write_bytes(bytes(program_mib << 20))
    run(["objcopy", f"--add-section=.debug_padding={padding}", program(cluster.binaries, "ccr-kv"), large])
    for number in range(workloads):
        workload = Workload(f"kv{number}", 9000 + number, "16MiB", [large])
        cluster.control.create(workload, dict(zip(ROLES, cluster.hosts)))
    cluster.kill(PRIMARY)

    def have_all_moved():
        return all(row["state"] == "protected" and row["term"] > 1 for row in cluster.status().values())

    wait_for("protection", have_all_moved, RECOVERY_SECONDS)
    for host in STANDBY, "host3":
        assert status_field(cluster.processes[host].pid, "VmHWM") >> 10 < 5 * program_mib, host


def test_deleted_workloads_leave_only_the_threads_that_all_share(start_cluster):
    cluster = start_cluster(hosts=3)

    def names(host):
        found = []
        for thread in Path(f"/proc/{cluster.processes[host].pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                found.append((thread / "comm").read_text())
        return [name for name in found if not name.startswith("iou-")]  # the kernel ends those itself

    idle = {host: len(names(host)) for host in cluster.hosts}
    for number in range(12):
        workload = Workload(f"kv{number}", 9000 + number, "16MiB", [program(cluster.binaries, "ccr-kv")])
        cluster.control.create(workload)
    for name in cluster.status():
        run(cluster.control.command("delete", name, "--yes"))
    for host in cluster.hosts:
        most = idle[host] + SHARED_THREADS
        wait_for(f"{host} to end threads", lambda: len(names(host)) <= most, RECOVERY_SECONDS)
