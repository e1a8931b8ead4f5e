"""`ccr apply` and `ccr set` check what they can before they change anything."""

from functools import partial

import pytest
from archiving import outcome
from harness.scope import wait_for
from operating import Client, expect


@pytest.fixture
def fleet(cluster, tmp_path):
    def describe(names, label="one", more=""):
        defaults = f'program = "ccr-upgradable-guest-1"\nargs = ["{label}"]\nmemory = "16MiB"\n{more}\n'
        ports = [f"[workloads.{name}]\nport = {port}\n" for name, port in zip(names, cluster.workload_ports)]
        (tmp_path / "fleet.toml").write_text(f"[defaults]\n{defaults}{''.join(ports)}")
        return tmp_path / "fleet.toml"

    return describe


def has_upgraded(cluster, file):
    """A failover cancels an upgrade."""
    return outcome(cluster.control.command("apply", file, "--upgrade")).returncode == 0


def test_a_repeat_gives_a_bad_build_to_no_more_workloads(scope, cluster, fleet):
    expect(cluster, 0, "apply", fleet("ab"))
    first, second = (Client(scope, port) for port in cluster.workload_ports[:2])
    assert [first.ask("tick"), second.ask("tick")] == ["one 0"] * 2

    def halts_the_first():
        has_upgraded(cluster, fleet("a", "doomed"))
        return "crashed it twice" in cluster.control.status()["a"]["reason"]

    wait_for("its halt", halts_the_first, 120)
    assert "no other workload gets" in expect(cluster, 1, "apply", fleet("ab", "doomed"), "--upgrade")
    assert second.ask("add") == "one 1"


def test_a_neighbour_that_is_handed_over_blocks_no_new_file(cluster, fleet, tmp_path):
    (tmp_path / "users").write_text("old")
    file = fleet("ab")
    file.write_text(file.read_text() + 'file = "users"\n')
    expect(cluster, 0, "apply", file)
    expect(cluster, 0, "archive", "a", "--to", tmp_path / "vault", "--hand-over")
    (tmp_path / "users").write_text("new")
    assert "upgrade b" in expect(cluster, 0, "apply", file, "--upgrade", "--dry-run")


def test_a_waiver_reaches_a_workload_that_exists_and_outlasts_an_upgrade(cluster, fleet):
    waive = "set", "a", "--without-cpu", "sse4.2", "--dry-run"
    expect(cluster, 0, "apply", fleet("a"))
    assert "may lack" in expect(cluster, 0, *waive)
    for label in "one", "two":
        file = fleet("a", label, 'without-cpu = ["sse4.2"]')
        wait_for("the file to apply", partial(has_upgraded, cluster, file), 120)
        assert "already" in expect(cluster, 0, *waive)


def test_a_misspelt_host_or_too_little_memory_fails_a_dry_run(scope, cluster, fleet):
    expect(cluster, 0, "apply", fleet("a"))
    client = Client(scope, cluster.workload_ports[0])
    assert client.ask("fill") == "one 15"
    assert "in use" in expect(cluster, 1, "set", "a", "--memory", "8MiB", "--dry-run")
    misspelt = fleet("b", more='primary = "hots1"')
    for flag in "--dry-run", "--yes":
        assert "no host can" in expect(cluster, 1, "apply", misspelt, "--prune", flag)
    assert client.ask("add") == "one 1"
