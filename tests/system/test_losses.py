"""Ways in which 0.4.0 lost replies. The workload waits, and serves them all once the hosts are back."""

import random

import pytest
from fault_run.damage import flip
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for
from test_custody import read_key
from test_disks import back_up, back_up_etcd
from test_etcd import failing
from test_keeping import PATIENCE, Counter, force
from test_restored_etcd import lose_etcd, recover, restart_all, start

FIRST_HOSTS = (PRIMARY, STANDBY, WITNESS)


def stored_record(cluster):
    return read_key(cluster, "/ccr/workloads/kv")["value"]


def other_hosts(cluster):
    return [name for name in cluster.hosts + cluster.notaries if name not in FIRST_HOSTS]


def start_all_but(cluster, *late):
    start(cluster, *(name for name in cluster.processes if name not in late))


def leave(store, *hosts):
    """Kills them one by one, and lets the workload find other hosts and notaries."""
    for host in hosts:
        store.cluster.cut_power(host)
        store.wait_until_protected(without=host)
        store.wait_until_dismissed(host)


def refuse_until_back(store, late):
    refusal = failing(store.cluster, "recover", "--all")
    assert "too few of its notaries" in refusal and any(host in refusal for host in late)
    store.assert_silent()
    start(store.cluster, *late)
    recover(store.cluster)
    store.count()


def test_a_restore_that_was_cut_short_vouches_for_no_disk(start_cluster):
    """Bug 8."""
    cluster = start_cluster(hosts=5, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    store.ask(b"SET", b"ballast", random.Random(1).randbytes(8 << 20))
    roll_back = back_up(cluster, WITNESS)
    store.wait_until_protected()
    store.count(20)
    cluster.network.limit(WITNESS, 2e6)
    cluster.cut_power(PRIMARY, STANDBY)
    wait_for("a restore", lambda: stored_record(cluster)["primary"]["host"] not in FIRST_HOSTS, PATIENCE)
    cluster.cut_power(*cluster.processes)
    cluster.network.unlimit(WITNESS)
    roll_back()

    start_all_but(cluster, PRIMARY, STANDBY)
    store.wait_until_awaiting(PRIMARY, STANDBY)
    start(cluster, STANDBY)  # which makes a quorum
    store.wait_until_awaiting(PRIMARY)
    start(cluster, PRIMARY)
    store.count()


def test_a_witness_that_restored_on_its_own_host_does_not_vouch_for_itself(start_cluster):
    """Bug 8."""
    cluster = start_cluster(hosts=3)
    store = Counter(cluster)
    roll_back = back_up(cluster, WITNESS)
    store.wait_until_protected()
    cluster.kill(STANDBY)
    store.count(20)
    cluster.kill(PRIMARY)
    cluster.processes[WITNESS].wait_for_output("restored from witness", PATIENCE)
    cluster.cut_power(*cluster.processes)
    roll_back()

    start_all_but(cluster, PRIMARY)
    store.wait_until_awaiting(PRIMARY)
    assert f"waits for the one on {PRIMARY}" in failing(cluster, "recover", "kv")
    start(cluster, PRIMARY)
    store.count()


def test_former_replicas_wait_though_nothing_shows_that_etcd_went_back(start_cluster):
    """Bug 10."""
    cluster = start_cluster(hosts=5)
    store = Counter(cluster)
    roll_back = back_up_etcd(cluster)
    cluster.cut_power(STANDBY, WITNESS)
    store.count(20)
    cluster.cut_power(*cluster.processes)
    roll_back()

    late = [PRIMARY, *other_hosts(cluster)]
    start_all_but(cluster, *late)
    store.wait_until_awaiting(*late)
    start(cluster, *late)
    store.count()


def test_recover_does_not_trust_a_disk_that_had_stopped(start_cluster):
    """Bug 168."""
    cluster = start_cluster(hosts=5, notaries=6, disks=True)
    store = Counter(cluster)
    cluster.disks[PRIMARY].lose_power()
    store.wait_until_dismissed(PRIMARY)
    cluster.cut_power(STANDBY, WITNESS)
    store.count(20)
    cluster.cut_power(PRIMARY)
    restart_all(cluster, late=other_hosts(cluster))
    refuse_until_back(store, other_hosts(cluster))


def test_recover_does_not_miss_a_witness_whose_primary_died_as_it_recorded_it(start_cluster):
    """Bug 168. The primary's disk goes back, so that it surely has no trace of that swap."""
    cluster = start_cluster(hosts=5, notaries=6)
    store = Counter(cluster)
    roll_back = back_up(cluster, PRIMARY)
    store.wait_until_protected()
    cluster.kill(WITNESS)
    store.wait_until_dismissed(WITNESS)
    store.wait_for("another witness", lambda row: row["witness"] not in (None, *FIRST_HOSTS))
    cluster.cut_power(PRIMARY, STANDBY)
    store.count(20)
    roll_back()
    restart_all(cluster, late=other_hosts(cluster))
    refuse_until_back(store, other_hosts(cluster))


def test_recover_does_not_trust_a_primary_that_was_cut_off_while_others_went_on(start_cluster):
    """Bug 285. Every host of the old record answers, and none knows of a later one."""
    cluster = start_cluster(hosts=5, flags={WITNESS: ["--roles=witness"]})
    store = Counter(cluster)
    roll_back = back_up(cluster, WITNESS)
    store.wait_until_protected()
    cluster.freeze(PRIMARY, STANDBY)
    store.wait_for("a new witness", lambda row: set(row["witnesses"]) - set(FIRST_HOSTS))
    store.count(20)
    cluster.cut_power(WITNESS, *other_hosts(cluster), *cluster.gateways)
    roll_back()
    lose_etcd(cluster)
    start(cluster, WITNESS, *cluster.gateways)
    cluster.repair(PRIMARY, STANDBY)
    refuse_until_back(store, other_hosts(cluster))


def test_a_forced_recovery_outlasts_a_longer_history_that_it_did_not_see(start_cluster):
    """Bug 286. Only force can make two histories now. Its side goes on, and the other's disks are kept."""
    cluster = start_cluster(hosts=6, notaries=8)
    store = Counter(cluster)
    leave(store, WITNESS, STANDBY, PRIMARY)
    goal = stored_record(cluster)["version"] + 130  # past any version that force may choose
    while stored_record(cluster)["version"] < goal:
        run(cluster.control.command("switchover", "kv"))
    unseen = [store.folder_on(host) for host in store.wait_until_protected()["witnesses"]]
    cluster.cut_power(*other_hosts(cluster))  # the gateways stay, and remember that history
    lose_etcd(cluster)
    start(cluster, *FIRST_HOSTS)
    with cluster.stand_ins(*other_hosts(cluster)):
        assert "too few of its notaries" in force(cluster)
    store.told -= 1  # the count since the last of those hosts left
    store.count(20)

    start(cluster, *other_hosts(cluster))
    for folder in unseen:
        store.wait_for("it to be set aside", lambda row: f"{folder}: a forced" in str(row["unusable"]))
    store.count()
    restart_all(cluster)
    recover(cluster)
    store.count()
    assert all((folder / "image").exists() for folder in unseen)


def give_up_a_quorum(store):
    """Forces a recovery from a former witness. Returns the hosts that missed it, which have whole copies."""
    cluster = store.cluster
    leave(store, WITNESS)
    row = store.wait_until_protected()
    given_up = {row["primary"], row["standby"], *row["witnesses"], *row["notaries"]}
    cluster.cut_power(*given_up)
    start(cluster, WITNESS)
    with cluster.stand_ins(*given_up):
        force(cluster)
    store.told -= 1  # the count since that witness left
    store.count(20)
    return given_up


def test_a_gateway_remembers_a_forced_recovery_through_a_power_cut(start_cluster):
    """Bug 301. Nobody else who knows of it ever returns, so only force takes the old history."""
    cluster = start_cluster(hosts=10, gateway_folders=True)
    store = Counter(cluster)
    roll_etcd_back = back_up_etcd(cluster)
    given_up = give_up_a_quorum(store)
    generation = stored_record(cluster)["generation_id"]
    cluster.cut_power(*(cluster.processes.keys() - given_up))
    roll_etcd_back()
    start(cluster, *cluster.etcd, *given_up, "gateway0")
    store.assert_silent()
    wait_for("the forced record", lambda: cluster.record("kv")["generation_id"] == generation, PATIENCE)
    with cluster.stand_ins(*(set(cluster.hosts) - given_up)):
        force(cluster)
    store.told -= 19
    store.count()


@pytest.mark.parametrize("knower", ["gateway", "notary"])
def test_whoever_knows_of_a_forced_recovery_puts_it_back(start_cluster, knower):
    """Bug 301."""
    cluster = start_cluster(hosts=10)
    store = Counter(cluster)
    roll_etcd_back = back_up_etcd(cluster)
    given_up = give_up_a_quorum(store)
    row = store.wait_until_protected()
    generation = stored_record(cluster)["generation_id"]
    bystander = min(set(row["notaries"]) - {row["primary"], row["standby"], *row["witnesses"]})
    staying = {*given_up, *cluster.etcd, "gateway0" if knower == "gateway" else bystander}
    cluster.cut_power(*(cluster.processes.keys() - staying), *cluster.etcd)
    roll_etcd_back()
    start(cluster, *cluster.etcd, "gateway1")
    cluster.etcd_leader()
    wait_for("the forced record", lambda: cluster.record("kv")["generation_id"] == generation, PATIENCE)
    cluster.repair()
    store.count()


@pytest.mark.parametrize("notary", ["wiped", "kept"])
def test_delete_does_not_take_the_word_of_a_witness_that_has_lost_its_record(start_cluster, notary):
    """Bug 287. The hosts that serve cannot reach the new etcd."""
    cluster = start_cluster(hosts=4)
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.wait_until_protected(without=WITNESS)
    flip(store.folder / "record", 40)
    if notary == "wiped":
        (cluster.folder(WITNESS) / "notary").unlink()
    lose_etcd(cluster, cut_from=set(cluster.processes) - {WITNESS, *cluster.etcd})
    cluster.processes[WITNESS].restart()
    store.wait_for("the witness", lambda row: "etcd has lost" in row["reason"])
    assert "may still answer clients" in failing(cluster, "delete", "kv", "--yes")
    store.count()
    cluster.network.heal()
    wait_for("every copy to go", lambda: not list(cluster.data.glob("*/ccr/witness/*")), PATIENCE)
