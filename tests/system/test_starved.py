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
from test_stored_copies import flip_and_verify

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


class Starved:
    """Its primary's host has one core, which is stolen. `set_other_core` says how the rest fare."""

    def __init__(self, cluster, scope):
        if len(cores := sorted(os.sched_getaffinity(0))) < 2:
            pytest.skip("it needs two cores")
        bad, self._other = cores[-2:]
        self.cluster = cluster
        guest = cluster.binaries / "ccr-runaway-guest"
        cluster.control.create(Workload("app", PORT, "128MiB", [guest]), HOME)
        self._host = cluster.processes[HOME["primary"]]
        self._client, self._count = Client(scope, cluster), 0
        confine = ["taskset", "--all-tasks", "--pid", "--cpu-list", bad, self._host.pid]
        wait_for("its threads to last while they are confined", lambda: succeeds(lambda: run(confine)))
        self._steps = {bad: STOLEN, self._other: STOLEN}
        forge_stat(scope, cluster.data / "stat", self._steps)

    def set_other_core(self, step):
        self._steps[self._other] = step

    def serve_until(self, what, condition, line="add lazily"):
        def look():
            self._count += 1
            assert self._client.ask(line) == self._count
            return condition()

        wait_for(what, look, 90, interval=0)

    def serve_until_logged(self, text):
        self.serve_until(text, lambda: text in self._host.output())


@pytest.fixture
def starved(start_cluster, scope):
    return Starved(start_cluster(flags=FLAGS, move_back=True), scope)


def test_a_starved_primary_moves_only_once_another_host_is_better(starved):
    cluster = starved.cluster
    starved.serve_until_logged("it stays: standby host1 has no more CPU")
    assert cluster.status()["app"]["term"] == 1

    starved.set_other_core(IDLE)
    starved.serve_until_logged("moving the primary to host1: its host is short")
    starved.serve_until("the move on", lambda: cluster.status()["app"]["term"] == 3, "add")
    row = cluster.control.wait_until_protected(90)["app"]
    assert (row["primary"], row["standby"]) == ("host3", HOME["standby"])
    starved.serve_until("one more answer", lambda: True, "add")


def test_one_whose_copies_differ_leaves_the_choice_to_the_operator(starved):
    flip_and_verify(starved.cluster, HOME["primary"])
    starved.set_other_core(IDLE)
    starved.serve_until_logged("it stays: `ccr verify` found that its copies differ")
    assert starved.cluster.status()["app"]["term"] == 1
