"""bench/rack and the demo from end to end, scaled down, and what they leave behind."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness.scope import wait_for
from harness.usage import children

SMALL = "--guests 2 --memory 1GiB --resident 16MiB --rate 500 --warm-up 0.5 --sample-seconds 0.5".split()
SHARED_CORES = ["--least-protected", 0]  # other tests delay heartbeats

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@pytest.fixture
def scratch(tmp_path):
    """Where the scripts make their temporary directories."""
    path = tmp_path / "scratch"
    path.mkdir()
    yield path
    assert list(path.iterdir()) == []


@pytest.fixture
def start(root, binaries, scratch, scope):
    def start_script(*command):
        environment = {**os.environ, "TMPDIR": str(scratch), "PYTHONPATH": str(root / "bench")}
        words = [sys.executable, *map(str, command), "--bin", str(binaries)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        script = scope.enter_context(subprocess.Popen(words, env=environment, **pipes))
        scope.callback(script.terminate)
        return script

    return start_script


@pytest.fixture
def rack(root, start, scratch):
    words = [root / "bench" / "rack", *SMALL, *SHARED_CORES, "--witness-dir", scratch]
    return lambda *options: start(*words, *options)


def finish(script):
    output = script.communicate()[0]
    assert script.returncode == 0, output
    return output


def descendants_once_it_prints(script, words):
    assert any(words in line for line in script.stdout)
    family = children(script.pid)
    for pid in family:
        family += children(pid)
    return family


def interrupt_and_see_all_end(script, family):
    script.send_signal(signal.SIGINT)
    assert script.wait() == 128 + signal.SIGINT

    def ended(pid):
        try:
            return "\nState:\tZ" in Path(f"/proc/{pid}/status").read_text()
        except OSError:
            return True

    assert family and wait_for("every process to end", lambda: all(map(ended, family)))


@needs_root
def test_the_floor_ends_with_the_headline_figure(rack):
    output = finish(rack("--floor", "--seconds", 1))
    assert float(output.splitlines()[-1].removeprefix("p99_worst_server_ms=")) > 0


@needs_root
@pytest.mark.parametrize("kind, gateways", [("kill", 2), ("silent", 0)])
def test_a_rack_survives_a_death_and_reports_it(rack, tmp_path, kind, gateways):
    results_file, plot_file = tmp_path / "results.json", tmp_path / "plot.svg"
    options = ["--seconds", 1, "--fault", kind, "--gateways", gateways]
    finish(rack(*options, "--json", results_file, "--plot", plot_file))
    results = json.loads(results_file.read_text())
    (failover,) = results["failovers"]
    assert failover["victims"] == ["matcher0"] and failover["pause_ms"] > 0
    assert results["link"]["bytes"] > 0
    assert all(each["dirty_mb_s"] > each["wire_mb_s"] > 0 for each in results["matchers"].values())
    assert {"primary_host", "primary_guest", "standby_host"} <= set(results["roles"])
    assert ("gateway" in results["roles"]) == (gateways > 0)
    assert f">{kind}<" in plot_file.read_text()


@needs_root
def test_a_soak_plays_its_round_on_disks_of_the_manuals_size(rack, tmp_path):
    results_file = tmp_path / "results.json"
    finish(rack("--seconds", 3, "--soak", 2, "--sized-disks", "--json", results_file))
    results = json.loads(results_file.read_text())
    assert [each["hosts"] for each in results["failovers"]] == [["host0"]]
    watched = {(each["of"], each["unit"]) for each in results["trends"] if each["thirds"][-1] > 0}
    assert {("archiver", "threads"), ("host1", "MiB of disk"), ("etcd", "MiB of database")} <= watched


@needs_root
def test_the_account_gives_each_role_its_part_of_a_request(root, start, scratch, tmp_path):
    results_file = tmp_path / "results.json"
    options = [*SMALL, *SHARED_CORES, "--witness-dir", scratch, "--seconds", 1, "--json", results_file]
    assert "µs a request" in finish(start(root / "bench" / "account", *options, "--gateways", 2))
    steady = json.loads(results_file.read_text())["account"]["steady"]
    parts = [steady[role] for role in ("gateway", "guest", "primary", "witnesses", "standby", "upkeep")]
    assert min(parts) > 0 and steady["client"] > 0
    assert steady["ours"] == pytest.approx(sum(parts) + steady.get("pollers", 0))


@needs_root
def test_guests_that_outrun_the_link_are_throttled_and_keep_their_replicas(rack, tmp_path):
    results_file = tmp_path / "results.json"
    shortage = "--guests 0 --writers 2:noise --resident 2MiB --link 100Mbit --seconds 3".split()
    finish(rack(*shortage, "--json", results_file))
    for writer in json.loads(results_file.read_text())["writers"].values():
        assert "the link to standby standby is full" in writer["throttled"]
        assert "unprotected" not in writer["states"]


@needs_root
def test_replicas_join_guests_whose_rings_are_never_empty(rack):
    finish(rack(*"--guests 0 --writers 2:noise:625MB --link 2Gbit --witness-dir tmpfs --seconds 0.5".split()))


def test_a_rack_that_cannot_fit_is_refused_before_anything_starts(rack):
    script = rack("--resident", "1000TiB")
    (line,) = script.communicate()[0].splitlines()
    assert script.returncode == 1 and "will need over" in line


@needs_root
def test_an_interrupted_rack_leaves_nothing(rack):
    script = rack()
    interrupt_and_see_all_end(script, descendants_once_it_prints(script, "measuring"))


@needs_root
def test_the_cost_of_a_stall_is_measured(root, start):
    output = finish(start(root / "bench" / "faults", "standby/stall-200", "--image", 4, "--seconds", 1))
    (row,) = json.loads(output.splitlines()[-1])["rows"]
    assert row["replies"] > 1000 and row["longest_ms"] > 0 and row["protected_s"] is not None
    assert (row["wrong"], row["dropped"]) == (0, 0)


@pytest.mark.parametrize("flags", [[], pytest.param(["--address"], marks=needs_root)])
def test_the_demo_loses_no_order(start, flags):
    output = finish(start("-m", "harness.demo", *flags))
    assert all(words in output for words in ("compression:", "pause:", "no order was lost"))


def test_an_interrupted_demo_leaves_nothing(start):
    script = start("-m", "harness.demo")
    interrupt_and_see_all_end(script, descendants_once_it_prints(script, "Trading"))
