"""What earlier releases stored without notaries serves nobody until `recover --hosts` opens it whole."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_run.damage import flip
from harness.processes import run
from harness.scope import Failure, wait_for
from stored_cluster import HOSTS, add, ask, etcdctl, load, read_keys


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3)


def wait_for_row(cluster, name, what, is_wanted):
    return wait_for(what, lambda: (row := cluster.status().get(name)) and is_wanted(row) and row, 60)


def wait_for_upgrade(cluster):
    def is_upgraded(row):
        return row["state"] == "protected" and row["notaries"] and len(row["witnesses"]) == 2

    for name in "abc":
        wait_for_row(cluster, name, f"the notaries and witnesses of {name}", is_upgraded)


def assert_goes_on(cluster, counts):
    later = add(cluster, 1)
    assert later == {name: count + 1 for name, count in counts.items()}
    return later


def start(cluster, without=None):
    cluster.repair(*cluster.processes.keys() - {without})
    cluster.control.wait_for_nodes(len(cluster.hosts) + len(cluster.notaries) - bool(without), 2)


def recover(cluster, *words, hosts=None):
    hosts = ",".join(hosts or [*HOSTS, *cluster.notaries])
    return run(cluster.control.command("recover", *words, "--hosts", hosts))


def roll_back(folder):
    _, last, *later = sorted(folder.glob("log-*"))
    last.write_bytes(last.read_bytes()[:8192].ljust(last.stat().st_size, b"\0"))
    for segment in later:
        segment.unlink()


def open_all(cluster, **options):
    start(cluster)
    assert recover(cluster, "--all", **options).count("with nothing lost") == 3


@pytest.mark.parametrize("state", ["protected", "bridged"])
@pytest.mark.parametrize("release", ["0.3.2", "0.4.0"])
def test_a_stopped_cluster_opens_whole_and_gets_notaries(cluster, release, state):
    stored = load(cluster, f"cluster-{release}/{state}")
    open_all(cluster)
    counts = assert_goes_on(cluster, stored["counts"])
    wait_for_upgrade(cluster)
    for name in counts:
        cluster.control.verify(name)
    wait_for("the bridges to go", lambda: not list(cluster.data.glob("*/ccr/bridges/*")), 60)


@pytest.mark.parametrize("etcd", ["kept", "lost"])
def test_one_that_has_notaries_needs_no_list_of_hosts(cluster, etcd):
    stored = load(cluster, "cluster-0.5.0/protected")
    if etcd == "lost":
        etcdctl(cluster, "del", "--prefix", "/ccr/")
    start(cluster)
    if etcd == "lost":
        assert run(cluster.control.command("recover", "--all")).count("with nothing lost") == 3
    assert_goes_on(cluster, stored["counts"])
    wait_for_upgrade(cluster)


def test_nothing_opens_without_a_list_of_all_hosts(cluster, tmp_path):
    """Bugs 168, 602 and 613."""
    stored = load(cluster, "cluster-0.4.0/protected")
    start(cluster)
    assert wait_for_row(cluster, "a", "the step", lambda row: "--hosts" in row["reason"])["state"] == "down"
    with pytest.raises(Failure, match="--hosts LIST"):
        run(cluster.control.command("recover", "a", "--force", "--yes"))
    with pytest.raises(Failure, match="leaves out notary0, notary1"):
        recover(cluster, "a", hosts=HOSTS)
    run(cluster.control.command("backup", "a", tmp_path / "a.ccr"))
    assert read_keys(cluster)["/ccr/workloads/a"] == stored["keys"]["/ccr/workloads/a"]


def test_it_opens_whole_though_etcd_is_lost(cluster):
    stored = load(cluster, "cluster-0.4.0/bridged")
    etcdctl(cluster, "del", "--prefix", "/ccr/")
    open_all(cluster)
    assert_goes_on(cluster, stored["counts"])


def test_one_with_no_room_for_a_second_witness_stays_as_it_is(start_cluster):
    cluster = start_cluster(hosts=3, flags=dict.fromkeys(["host0", "host1"], ["--disk=1MiB"]))
    stored = load(cluster, "cluster-0.4.0/protected")
    start(cluster)
    with pytest.raises(Failure, match="recover a: no host has room for its second witness, which needs"):
        recover(cluster, "a")
    with pytest.raises(Failure, match="1 of 3"):
        recover(cluster, "--all")
    assert read_keys(cluster)["/ccr/workloads/a"] == stored["keys"]["/ccr/workloads/a"]
    for name in "bc":
        assert int(ask(cluster, name, "add")) == stored["counts"][name] + 1


def test_a_bridge_waits_for_every_host_and_knows_a_renamed_one(cluster):
    stored = load(cluster, "cluster-0.4.0/bridged")
    cluster.processes["host0"].set_flag("--name", "renamed")
    hosts = ["renamed", "host1", "host2", *cluster.notaries]
    start(cluster, without="host1")
    with pytest.raises(Failure, match="waits for host1"):
        recover(cluster, "a", hosts=hosts)
    assert cluster.status()["a"]["state"] == "down"
    assert "handing the bridge back" not in cluster.processes["host0"].output()
    open_all(cluster, hosts=hosts)
    assert_goes_on(cluster, stored["counts"])


@pytest.mark.parametrize("found", ["mirror", "early", "late"])
def test_a_rolled_back_bridge_shuts_out_neither_its_mirror_nor_its_original(cluster, found):
    """Only the notes of 0.4.0 expose it. The original turns up before the forced recovery, or after."""
    stored = load(cluster, "cluster-0.4.0/bridged")
    etcdctl(cluster, "del", "--prefix", "/ccr/floors/")
    (bridge,) = cluster.folder("host0").glob("bridges/*")
    original = shutil.copytree(bridge, cluster.data / "original")
    roll_back(bridge)
    if found != "mirror":
        shutil.rmtree(cluster.folder("host1") / "bridges")

    def put_back():
        cluster.kill("host0")
        cluster.processes["host0"].kill()
        shutil.rmtree(bridge, ignore_errors=True)
        original.rename(bridge)
        cluster.repair()

    start(cluster)
    with pytest.raises(Failure, match="rolled back"):
        recover(cluster, "a")
    row = wait_for_row(cluster, "a", "a refusal", lambda row: "rolled back" in row["reason"])
    assert row["state"] == "down"
    if found == "early":
        put_back()
        wait_for("the bridge", lambda: cluster.processes["host0"].output().count("is listening") == 3)
    run(cluster.control.command("recover", "a", "--force", "--yes"))
    wait_for_row(cluster, "a", "protection", lambda row: row["state"] == "protected")
    if found == "late":
        put_back()
        wait_for_row(cluster, "a", "it to be set aside", lambda row: "later replies" in str(row))
        assert (bridge / "manifest").exists()
    else:
        assert int(ask(cluster, "a", "add")) == stored["counts"]["a"] + 1


def test_force_takes_what_is_left_of_a_bridge(cluster):
    stored = load(cluster, "cluster-0.4.0/bridged")
    (log,) = cluster.folder("host0").glob("bridges/*/log-00000001")
    flip(log, log.read_bytes().index(b"ccwB") + 30)
    shutil.rmtree(cluster.folder("host1") / "bridges")  # the mirror is whole, and would be taken
    start(cluster)
    wait_for_row(cluster, "a", "the damage to be named", lambda row: str(log) in str(row))
    assert "may be lost" in recover(cluster, "a", "--force", "--yes")
    assert stored["counts"]["a"] / 2 + 1 < int(ask(cluster, "a", "add")) <= stored["counts"]["a"]


def test_a_bridge_says_that_its_witness_is_full_and_goes_on_once_that_has_room(start_cluster):
    cluster = start_cluster(hosts=3, disks=True)
    stored = load(cluster, "cluster-0.4.0/bridged")  # the logs' unused ends are holes
    cluster.disks["host2"].fill()
    start(cluster)
    with ThreadPoolExecutor() as pool:
        opening = pool.submit(recover, cluster, "--all")
        wait_for_row(cluster, "a", "the cause", lambda row: "No space left" in row["reason"])
        (cluster.disks["host2"].folder / "filler").unlink()
        opening.result()
    assert_goes_on(cluster, stored["counts"])


@pytest.mark.parametrize("knower", ["host0", "host1", "etcd"])
def test_one_note_or_floor_exposes_a_rolled_back_witness(cluster, knower):
    load(cluster, "cluster-0.4.0/protected")
    (witness,) = cluster.folder("host2").glob("witness/*")
    roll_back(witness)
    floor = 10**6 if knower == "etcd" else 0  # the sample's is only of the first reply
    for key in filter(lambda key: "/floors/" in key, read_keys(cluster)):
        etcdctl(cluster, "put", key, f'{{"format":1,"order":"{floor:020}","value":{floor}}}')
    for host in {"host0", "host1"} - {knower}:
        for path in cluster.folder(host).glob("progress-*"):
            path.unlink()
    start(cluster)
    with pytest.raises(Failure, match="rolled back"):
        recover(cluster, "a")
    row = cluster.status()["a"]
    assert row["state"] == "down" and "etcd has seen" in row["reason"], "it must halt before any reply"


def test_a_host_that_force_left_out_names_the_loss_when_it_returns(cluster):
    load(cluster, "cluster-0.4.0/protected")
    (witness,) = cluster.folder("host2").glob("witness/*")
    roll_back(witness)
    for path in cluster.folder("host0").glob("progress-*"):
        path.unlink()
    start(cluster, without="host1")
    forcing = cluster.control.command(
        "recover", "a", "--force", "--yes", "--hosts", ",".join(["host0", "host2", *cluster.notaries]))
    cluster.scope.callback(subprocess.Popen(forcing).kill)  # it waits for a third host
    wait_for("the forced record", lambda: cluster.record("a")["generation"] > 0, 60)
    start(cluster)
    events = cluster.control.command("events", "a")
    wait_for("the event", lambda: "host1 has a note of later replies" in run(events), 60)


def test_etcd_may_go_back_to_before_the_notaries(cluster):
    stored = load(cluster, "cluster-0.4.0/protected")
    open_all(cluster)
    wait_for_upgrade(cluster)
    counts = add(cluster, 10)
    cluster.cut_power(*cluster.hosts, *cluster.gateways)
    etcdctl(cluster, "del", "--prefix", "/ccr/floors/")
    for name in counts:
        etcdctl(cluster, "put", f"/ccr/workloads/{name}", stored["keys"][f"/ccr/workloads/{name}"])
    cluster.repair()
    assert_goes_on(cluster, counts)
    wait_for_upgrade(cluster)
