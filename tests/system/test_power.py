"""Power goes, host by host or everywhere at once, and at most one disk is lost."""

import re

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for


@pytest.fixture
def trial(start_trial):
    """No host is left for another far witness."""
    return start_trial(disks=True, hosts=3)


def logs(cluster):
    return "".join(cluster.processes[host].output() for host in cluster.hosts)


def wait_for_folders(cluster, count, hosts=(PRIMARY, STANDBY, WITNESS)):
    def look():
        return sum(len(list(cluster.folder(host).glob("witness/*"))) for host in hosts) == count

    wait_for(f"{count} witnesses' folders to be left", look)


def lose_the_far_witness(trial):
    def goes_on_without_it(row):
        return WITNESS not in row["witnesses"] and row["state"] in ("unprotected", "protected")

    trial.cluster.cut_power(WITNESS)
    for name in ("chain", "matcher"):
        row = trial.wait_for_status("the loss", goes_on_without_it, name)
        assert row["state"] == "unprotected" and PRIMARY in row["witnesses"]


@pytest.mark.parametrize("host", [PRIMARY, STANDBY, WITNESS, "notary0"])
def test_a_power_cut_takes_one_disk(trial, finish, host):
    """Bug 284."""
    trial.cluster.lose_power()
    trial.cluster.wipe(host)
    finish(trial)


@pytest.mark.parametrize("standby_takes_over", [False, True])
def test_the_witness_goes_first(trial, finish, standby_takes_over):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    trial.serve_for(2)
    if standby_takes_over:
        cluster.cut_power(PRIMARY)
        cluster.processes[STANDBY].wait_for_output("became primary")
        cluster.cut_power(STANDBY)
    else:
        cluster.cut_power(PRIMARY, STANDBY)
    finish(trial)
    wait_for_folders(cluster, 4)


def cuts_a_restore_short(cluster):
    def count(pattern):
        return len(re.findall(pattern, logs(cluster)))

    begins, ends = f"matcher: restoring from witness {PRIMARY}", "matcher: became primary.*restored from"
    begun, ended = count(begins), count(ends)
    cluster.repair()
    wait_for("a restore", lambda: count(begins) > begun, interval=0.001)
    cluster.cut_power(*cluster.hosts)
    return count(ends) == ended


def test_power_fails_again_during_the_restore_from_the_home_witness(trial, finish):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    trial.serve_for(2)
    cluster.cut_power(PRIMARY, STANDBY)
    for host in cluster.hosts:
        cluster.network.limit(host, 1e6)
    beside_it = cluster.network.nodes[PRIMARY]
    beside_it.run("tc qdisc replace dev lo root tbf rate 1000000bps burst 128kb latency 100ms")
    # This restore crosses no link, and may take only 25 ms. A cut that comes too late is one fault more.
    assert any(cuts_a_restore_short(cluster) for _ in range(5))
    beside_it.run("tc qdisc delete dev lo root")
    for host in cluster.hosts:
        cluster.network.unlimit(host)
    finish(trial)


def test_after_a_while_the_standbys_disk_is_the_second(trial, finish):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    for name in ("chain", "matcher"):
        trial.wait_for_status("two disks", lambda row: set(row["witnesses"]) == {PRIMARY, STANDBY}, name)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.repair(PRIMARY, STANDBY)
    trial.serve_for()
    finish(trial)
    wait_for_folders(cluster, 4)


@pytest.mark.parametrize("fault", ["fill", "stall"])
def test_the_last_disk_fails(trial, finish, fault):
    cluster = trial.cluster
    lose_the_far_witness(trial)
    trial.serve_for(0.5)
    disk = cluster.disks[PRIMARY]
    getattr(disk, fault)()
    client = trial.client()
    client.send("noise", 4)
    trial.wait_for_status("replies to wait", lambda row: row["reason"].startswith("no disk can"))
    cluster.processes[PRIMARY].wait_for_output(f"chain: resyncing a new witness {STANDBY}")
    cluster.repair(WITNESS)
    assert client.receive()
    trial.serve_for(0.5)
    disk.resume()
    (disk.folder / "filler").unlink(missing_ok=True)
    finish(trial)
    wait_for_folders(cluster, 4)


def test_power_fails_while_only_the_standbys_disk_works(trial, finish):
    cluster = trial.cluster
    lose_the_far_witness(trial)
    trial.serve_for(0.5)
    cluster.network.limit(STANDBY, 8e6)  # so that the matcher's next witness takes seconds to fill
    cluster.disks[PRIMARY].stall()
    trial.wait_for_status("replies to wait", lambda row: row["reason"].startswith("no disk can"), "matcher")
    cluster.processes[PRIMARY].wait_for_output(f"matcher: resyncing a new witness {STANDBY}")
    cluster.cut_power(STANDBY)
    cluster.disks[PRIMARY].resume()
    cluster.cut_power(PRIMARY)
    cluster.network.unlimit(STANDBY)
    finish(trial)
    assert f"matcher: restoring from witness {PRIMARY}" in logs(cluster)
    wait_for_folders(cluster, 4)


def test_a_witness_whose_disk_filled_serves_again_without_a_restart(trial, finish):
    cluster = trial.cluster
    disk = cluster.disks[WITNESS]
    disk.fill()
    trial.client().ask("noise", 4)
    cluster.processes[WITNESS].wait_for_output("chain: this witness has failed")  # a slow one lags too
    cluster.processes[PRIMARY].wait_for_output(f"chain: witness {WITNESS} lags")
    cluster.cut_power(PRIMARY, STANDBY)
    (disk.folder / "filler").unlink()
    cluster.processes[WITNESS].wait_for_output("chain: reopened witness copy")
    finish(trial)


def test_recover_after_etcd_is_lost_too(trial):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    trial.serve_for(2)
    last = trial.client().ask("audit").number
    cluster.cut_power(PRIMARY, STANDBY, *cluster.etcd)
    for name in cluster.etcd:
        cluster.wipe(name)
    cluster.repair()
    cluster.control.wait_for_nodes(5, 2)
    assert PRIMARY in run(cluster.control.command("recover", "chain"))
    assert trial.client().ask("audit").number > last
    trial.serve_for()
    assert trial.lost_connections() == 0


def test_a_delete_removes_the_home_witness_and_one_that_lags(trial):
    lose_the_far_witness(trial)
    wait_for_folders(trial.cluster, 2, [PRIMARY])
    run(trial.cluster.control.command("delete", "chain", "--yes"))
    wait_for_folders(trial.cluster, 1, [PRIMARY])
    trial.cluster.repair()
    wait_for_folders(trial.cluster, 2)
