"""Hosts' wall clocks are wrong. The checker holds every reply's clock against the true time."""

import pytest
from fault_run.clocks import DAY
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for


def clock_error(client):
    reply = client.ask("step")
    return reply.clock / 1e9 - client.answered_from


@pytest.mark.parametrize("error", [DAY, -DAY])
def test_one_host_at_a_time_has_a_wrong_clock(start_trial, finish, error):
    trial = start_trial(hosts=3, clocks={PRIMARY: error})
    cluster = trial.cluster
    cluster.set_clock(PRIMARY, 0)
    cluster.set_clock(STANDBY, error)
    cluster.kill(PRIMARY)  # which leaves two clocks that differ
    trial.serve_for(1.5)
    finish(trial)


def test_a_day_without_power(start_trial):
    trial = start_trial(hosts=3, disks=True, clocks={})
    cluster = trial.cluster
    client = trial.client()
    assert abs(clock_error(client)) < 1
    cluster.cut_power(*cluster.hosts)
    for host, error in {PRIMARY: 365 * DAY, STANDBY: DAY, WITNESS: DAY}.items():
        cluster.set_clock(host, error)
    cluster.repair()
    client.ask("step")
    assert abs(clock_error(client) - DAY) < 1


def test_hosts_that_cannot_compare_clocks_fall_back_on_their_own(start_trial):
    trial = start_trial(hosts=3, disks=True, clocks={})
    cluster = trial.cluster
    client = trial.client()
    cluster.cut_power(*cluster.hosts)
    for host in cluster.hosts:
        cluster.set_clock(host, DAY)
        rules = "table ip mute { chain in { type filter hook input priority 0; ip protocol udp drop; }; }"
        run([*cluster.network.nodes[host].enter, "nft", rules])
    cluster.repair()
    wait_for("the day to pass", lambda: abs(clock_error(client) - DAY) < 1)
    assert any("clock is unchecked" in cluster.processes[host].output() for host in cluster.hosts)
