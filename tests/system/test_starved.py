"""A primary whose cores are stolen. The hosts read a /proc/stat that the test writes."""

import os
import threading

import pytest
from fault_run.cluster import succeeds
from harness.control import Workload
from harness.processes import run
from harness.scope import wait_for
from test_long_callbacks import PORT, Client
from test_move_back import FLAGS, HOME

# Ticks that are busy, idle and stolen. The idle core has many, so that it outweighs the other.
STOLEN, IDLE = (4, 0, 6), (0, 1000, 0)


def forge_stat(scope, path, steps):
    """Each core's counts grow by its steps, which may change."""
    totals = dict.fromkeys(steps, (0, 0, 0))
    file = scope.enter_context(path.open("wb"))
    over = threading.Event()

    def write():
        while not over.wait(0.1):
            text = "cpu\n"
            for core, step in steps.items():
                totals[core] = tuple(map(sum, zip(totals[core], step)))
                text += "cpu{} {:9} 0 0 {:9} 0 0 0 {:9}\n".format(core, *totals[core])
            os.pwrite(file.fileno(), text.encode(), 0)

    thread = threading.Thread(target=write)
    thread.start()
    scope.callback(thread.join)
    scope.callback(over.set)
    run(["mount", "--bind", path, "/proc/stat"])  # in the cluster's own mount namespace
    scope.callback(run, ["umount", "--lazy", "/proc/stat"])


def test_a_starved_primary_moves_only_once_another_host_is_better(start_cluster, scope, binaries):
    if len(cores := sorted(os.sched_getaffinity(0))) < 2:
        pytest.skip("it needs two cores")
    bad, other = cores[-2:]
    cluster = start_cluster(flags=FLAGS, move_back=True)
    cluster.control.create(Workload("lazy", PORT, "128MiB", [binaries / "ccr-runaway-guest"]), HOME)
    first = cluster.processes[HOME["primary"]]
    client, answers = Client(scope, cluster), []

    def serve_until(what, condition, line="add lazily"):
        wait_for(what, lambda: answers.append(client.ask(line)) or condition(), 90, interval=0)

    def confine():
        return succeeds(lambda: run(["taskset", "--all-tasks", "--pid", "--cpu-list", bad, first.pid]))

    wait_for("its threads to last while they are confined", confine)
    steps = {bad: STOLEN, other: STOLEN}
    forge_stat(scope, cluster.data / "stat", steps)
    serve_until("a look around", lambda: "it stays: standby host1 has no more CPU" in first.output())
    assert cluster.status()["lazy"]["term"] == 1

    steps[other] = IDLE
    serve_until("the move", lambda: "moving the primary to host1: its host is short" in first.output())
    serve_until("the move on", lambda: cluster.status()["lazy"]["term"] == 3, "add")
    row = cluster.control.wait_until_protected(90)["lazy"]
    assert (row["primary"], row["standby"]) == ("host3", HOME["standby"])
    assert [*answers, client.ask("add")] == list(range(1, len(answers) + 2))
