"""Each case in which a workload waits for hosts: what `status` and `recover` say, and how it ends."""

import hmac
import json
from pathlib import Path

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for
from stored_cluster import etcdctl
from test_custody import ask_etcd, read_key
from test_etcd import failing
from test_keeping import PATIENCE, Counter, force
from test_restored_etcd import recover, restart_all, start

KEY = "/ccr/workloads/kv"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3)


def refusal_of_force(cluster):
    return failing(cluster, "recover", "kv", "--force", "--yes")


@pytest.mark.parametrize("end", ["return", "force"])
def test_a_standby_waits_for_a_quorum(cluster, end):
    store = Counter(cluster)
    cluster.cut_power(PRIMARY, "notary0", "notary1")
    assert store.wait_until_awaiting(PRIMARY, "notary0", "notary1")["state"] == "down"
    start(cluster, "notary0")  # three are too few, since one has restarted
    store.wait_until_awaiting(PRIMARY, "notary1")
    if end == "return":
        assert f"waits for {PRIMARY}, notary1; if that cannot" in failing(cluster, "recover", "kv")
        assert f"waits for {PRIMARY}, notary1" in run(cluster.control.command("status"))
        start(cluster, "notary1")
    else:
        assert f"more of its notaries, of {PRIMARY}, notary1," in refusal_of_force(cluster)
        with cluster.stand_ins("notary1"):
            assert f"the notaries that answer, but {PRIMARY}, notary1 may know of more" in force(cluster)
        assert cluster.status()["kv"]["notaries"] == [STANDBY, WITNESS, "notary0"]
    store.count()
    cluster.repair()
    store.wait_until_protected()
    store.count()


def test_force_frees_a_primary_that_waits_for_a_quorum(cluster):
    store = Counter(cluster)
    cluster.cut_power(STANDBY, "notary0", "notary1")
    assert store.wait_until_awaiting(STANDBY, "notary0", "notary1")["state"] == "holding"
    with cluster.stand_ins("notary0", "notary1"):
        assert f"more of its notaries, of {STANDBY}," in refusal_of_force(cluster), "bug 1200"
        with cluster.stand_ins(STANDBY):
            assert f"waits for {STANDBY}, notary0, notary1" in force(cluster)
    store.count()


def test_force_frees_a_primary_whose_notaries_answer_but_cannot_write(start_cluster):
    cluster = start_cluster(hosts=3, disks=True)
    store = Counter(cluster)
    for host in cluster.notaries:
        cluster.disks[host].lose_power()
    cluster.kill(STANDBY)
    store.wait_until_awaiting(STANDBY, *cluster.notaries)
    assert f"more of its notaries, of {STANDBY}, notary0, notary1," in refusal_of_force(cluster)
    cluster.kill(*cluster.notaries)
    for host in cluster.notaries:
        cluster.processes[host].kill()
        cluster.disks[host].power_on()
    with cluster.stand_ins(STANDBY, *cluster.notaries):
        assert "recovered by force" in force(cluster)
    store.count()


def test_force_after_a_power_cut_that_destroyed_the_primarys_machine(cluster):
    store = Counter(cluster)
    cluster.cut_power(*cluster.processes)
    start(cluster, *(name for name in cluster.processes if name != PRIMARY))
    store.wait_until_awaiting(PRIMARY)
    assert f"has restarted, so it waits for the one on {PRIMARY}" in failing(cluster, "recover", "kv")
    assert "that copy reaches the notaries' last note" in force(cluster)
    store.count()


def test_force_tells_the_notaries_that_it_leaves_out(start_cluster):
    cluster = start_cluster(hosts=3, notaries=8)
    store = Counter(cluster)
    former = set(cluster.status()["kv"]["notaries"]) & set(cluster.notaries)
    cluster.cut_power(*cluster.hosts)
    for host in former:  # so that others are preferred
        ask_etcd(cluster, "put", f"/ccr/draining/{host}", {"format": 1, "value": True})
    start(cluster, STANDBY, WITNESS)
    force(cluster)
    assert not former & set(cluster.status()["kv"]["notaries"])
    generation = b"%d" % read_key(cluster, KEY)["value"]["generation_id"]
    assert all(generation in (cluster.folder(host) / "notary").read_bytes() for host in former)
    store.count()


def put_with_proof(cluster, stored):
    """As a host does, which has the secret."""
    text = json.dumps(stored, separators=(",", ":"))[:-1]
    key = hmac.digest(Path(cluster.control.secret_file).read_bytes(), b"ccr datagram key", "sha256")
    proof = hmac.digest(key, f"ccr record {text}".encode(), "sha256")[:16].hex()
    etcdctl(cluster, "put", KEY, f'{text},"proof":"{proof}"}}')


def sign_in_part(cluster, stored, signers, **changes):
    """While all hosts are off, a swap from that record lands in etcd, and only those come up to sign it."""
    child = {**stored["value"], "version": stored["value"]["version"] + 1, **changes}
    order = f"{stored['order'].rpartition('-')[0]}-{child['version']:020}"
    put_with_proof(cluster, {"format": stored["format"], "order": order, "value": child})
    start(cluster, *signers)
    for path in (cluster.folder(host) / "notary" for host in signers):
        wait_for("a signature", lambda: child["halted"].encode() in path.read_bytes(), PATIENCE)
    cluster.cut_power(*signers)


def test_recover_finishes_a_half_signed_swap_that_etcd_has_lost(cluster):
    store = Counter(cluster)
    cluster.cut_power(*cluster.hosts, *cluster.notaries)
    stored = read_key(cluster, KEY)
    sign_in_part(cluster, stored, (WITNESS, "notary0"), halted="halfway", successions_barred=7)
    restart_all(cluster)
    recover(cluster)
    assert read_key(cluster, KEY)["value"]["successions_barred"] == 7
    store.count()


def test_rival_records_that_split_the_signatures_need_force(cluster):
    store = Counter(cluster)
    cluster.cut_power(*cluster.hosts, *cluster.notaries)
    stored = read_key(cluster, KEY)
    for side in (PRIMARY, "notary0"), (WITNESS, "notary1"):
        sign_in_part(cluster, stored, side, term=7, halted=f"rival of {side[0]}")
    start(cluster, *cluster.hosts, *cluster.notaries)
    row = store.wait_for("the reason", lambda row: "signed different records" in row["reason"])
    assert row["term"] == stored["value"]["term"] and "rival of" not in row["reason"]
    store.assert_silent()
    assert "signed different records" in failing(cluster, "recover", "kv")
    assert "that copy reaches the notaries' last note" in force(cluster)
    store.count()
