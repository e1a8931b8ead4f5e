"""Partitions, a slow link, and gateways that fail."""

import time

import pytest
from fault_run.cluster import Cluster
from fault_run.trial import PRIMARY, RECOVERY_SECONDS, STANDBY, WITNESS
from harness.processes import run

SLOW_RATE = 2_500_000  # bytes a second: slow, but enough to keep the lease

GROUPS = {
    "primary": [PRIMARY],
    "standby": [STANDBY],
    "witness": [WITNESS],
    "spares": ["host3", "host4"],
    "gateways": ["gateway0", "gateway1"],
    "etcd": ["etcd0", "etcd1", "etcd2"],
}

# In each, a recorded copy and one more host still reach etcd and the gateways. `>` loses one direction.
PARTITIONS = [
    "primary | standby",
    "primary > standby",
    "standby > primary",
    "primary | witness",
    "witness > primary",
    "standby | witness",
    "primary | standby witness",
    "standby witness > primary",
    "primary | gateways",
    "primary > gateways",
    "gateways > primary",
    "primary standby | gateways",
    "primary | etcd",
    "primary | standby etcd",
    "primary | witness etcd",
    "primary | standby witness etcd",
    "standby | primary etcd",
    "primary standby | witness spares gateways etcd",
    "primary witness | standby spares gateways etcd",
    "standby witness | primary spares gateways etcd",
    "gateways | etcd",
    "gateways | primary etcd",
]


def nodes(words):
    return [node for word in words.split() for node in GROUPS[word]]


@pytest.mark.parametrize("partition", PARTITIONS)
def test_service_goes_on_through_a_partition(trial, finish, partition):
    sources, targets = partition.replace(">", "|").split("|")
    trial.cluster.network.cut(nodes(sources), nodes(targets), one_way=">" in partition)
    trial.serve_for(2)
    finish(trial)


def test_a_primary_that_only_gateways_reach_releases_nothing(trial, finish):
    trial.cluster.network.cut([PRIMARY, *GROUPS["gateways"]], nodes("standby witness spares etcd"))
    trial.wait_for_status("a takeover", lambda row: row["term"] > 1)
    answered = [client.answered_from for client in trial.clients]
    trial.wait_until_protected(without=[PRIMARY])
    assert [client.answered_from for client in trial.clients] == answered
    finish(trial)


def test_link_at_a_tenth_of_the_need(trial, finish):
    cluster = trial.cluster
    trial.client().ask("noise", 8)
    trial.serve_for(2.2)  # rates are taken over whole seconds
    need = sum(row["wire_bytes_per_second"] for row in cluster.status().values())
    cluster.network.limit(STANDBY, need / 10)
    with trial.memory_within(mib=300):
        trial.serve_for(5)
    assert [(row["term"], row["standby"]) for row in cluster.status().values()] == [(1, STANDBY)] * 2
    cluster.network.unlimit(STANDBY)
    trial.client().ask("noise", 0)
    finish(trial)


@pytest.mark.parametrize(
    ("host", "rate"), [(PRIMARY, 500_000), (STANDBY, 500_000), (STANDBY, SLOW_RATE), (WITNESS, SLOW_RATE)]
)
def test_a_guest_behind_a_slow_link_is_not_protected(trial, finish, host, rate):
    cluster = trial.cluster
    trial.client().ask("noise", 8)
    cluster.network.limit(host, rate)
    time.sleep(1)
    for _ in range(30):
        time.sleep(0.1)
        assert any(row["state"] != "protected" for row in cluster.status().values())
    cluster.network.unlimit(host)
    trial.client().ask("noise", 0)
    finish(trial)


def slow_down(trial, host):
    trial.client().ask("noise", 8)
    trial.cluster.network.limit(host, SLOW_RATE)
    trial.wait_for_status("a full link", lambda row: "is full" in row["reason"])


def test_a_switchover_goes_ahead_behind_a_slow_link(trial, finish):
    slow_down(trial, WITNESS)
    run(trial.cluster.control.command("switchover", "chain", "--no-wait"))
    assert trial.cluster.status()["chain"]["primary"] == STANDBY
    trial.cluster.network.unlimit(WITNESS)
    finish(trial)


@pytest.mark.parametrize("host", [STANDBY, WITNESS])
def test_a_host_behind_a_slow_link_can_be_drained(trial, finish, host):
    slow_down(trial, host)
    run(trial.cluster.control.command("drain", host), RECOVERY_SECONDS)
    trial.wait_until_protected(without=[host])
    finish(trial)


def test_a_primarys_acknowledgements_stand_in_a_queue(trial, finish):
    cluster = trial.cluster
    before = cluster.network.received_bytes(PRIMARY)
    time.sleep(1)
    cluster.network.limit(PRIMARY, (cluster.network.received_bytes(PRIMARY) - before) / 10, queue="500ms")
    time.sleep(4)
    cluster.network.unlimit(PRIMARY)
    trial.serve_for()
    roles = [(row["term"], row["standby"], row["witness"]) for row in cluster.status().values()]
    assert roles == [(1, STANDBY, WITNESS)] * 2
    finish(trial)


@pytest.mark.parametrize("fault", [Cluster.kill, Cluster.freeze])
def test_gateway_fails(start_trial, finish, fault):
    trial = start_trial(gateways_fail=True)
    for client in trial.clients:
        client.patience = 2
    trial.serve_for()
    fault(trial.cluster, "gateway0")
    trial.cluster.processes[PRIMARY].wait_for_output("matcher: closing the connections of gateway")
    trial.serve_for()
    finish(trial)
    assert trial.load.results()["pooled"]["reconnects"] > 0


def test_a_gateways_machine_goes_silent(start_trial, finish):
    trial = start_trial(gateways_fail=True)
    for client in trial.clients:
        client.patience = 2
    trial.serve_for()
    trial.cluster.isolate("gateway0")
    trial.cluster.network.silence("gateway0")
    trial.serve_for(7)
    trial.addresses.pop(0)
    finish(trial)
    assert trial.load.results()["pooled"]["reconnects"] > 0
