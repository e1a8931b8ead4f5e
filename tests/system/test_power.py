"""Power goes host by host, and every disk survives."""

import shutil

import pytest
from fault_run.trial import PRIMARY, PROMISED_PAUSE, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for


@pytest.fixture
def trial(start_trial):
    """No host is left for another witness."""
    return start_trial(disks=True, hosts=3)


def bridges(cluster):
    return [path for host in cluster.hosts for path in cluster.folder(host).glob("bridges/*")]


def wait_for_reason(trial, text):
    return trial.wait_for_status(text, lambda row: row["state"] == "unprotected" and text in row["reason"])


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
    wait_for("the bridges to be removed", lambda: not bridges(cluster))


def test_power_fails_again_during_the_handback(trial, finish):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    trial.serve_for(2)
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.network.limit(WITNESS, 1e6)
    cluster.repair()
    cluster.processes[PRIMARY].wait_for_output("matcher: handing the bridge back")
    cluster.cut_power(*cluster.hosts)
    cluster.network.unlimit(WITNESS)
    finish(trial)


def test_a_long_bridge_gives_way_to_a_witness_beside_the_primary(trial, finish):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    for name in ("chain", "matcher"):
        trial.wait_for_status("a witness", lambda row: row["witness"] == PRIMARY, name)
    wait_for("the bridges to be removed", lambda: not bridges(cluster))
    cluster.cut_power(PRIMARY, STANDBY)
    cluster.repair(PRIMARY, STANDBY)
    trial.serve_for()
    finish(trial)


@pytest.mark.parametrize("fault", ["fill", "stall"])
def test_the_disk_of_the_bridge_fails(trial, finish, fault):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    wait_for_reason(trial, "a bridge on the primary's disk")
    trial.serve_for(0.5)
    disk = cluster.disks[PRIMARY]
    getattr(disk, fault)()
    trial.client().ask("noise", 4)
    trial.wait_for_status("a witness on the standby's disk", lambda row: row["witness"] == STANDBY)
    trial.serve_for(0.5)
    disk.resume()
    (disk.folder / "filler").unlink(missing_ok=True)
    assert finish(trial) < PROMISED_PAUSE
    wait_for("the bridges to be removed", lambda: not bridges(cluster))


def test_power_fails_while_the_mirror_backs_replies(trial, finish):
    cluster = trial.cluster
    cluster.cut_power(WITNESS)
    wait_for_reason(trial, "a bridge on the primary's disk")
    trial.serve_for(0.5)
    cluster.network.limit(STANDBY, 8e6)  # so that the matcher's next witness takes seconds to fill
    cluster.disks[PRIMARY].stall()
    trial.wait_for_status("the mirror", lambda row: "bridge on the standby's" in row["reason"], "matcher")
    trial.serve_for()
    cluster.cut_power(STANDBY)
    cluster.disks[PRIMARY].resume()
    cluster.cut_power(PRIMARY)
    cluster.network.unlimit(STANDBY)
    finish(trial)
    assert "matcher: handing the bridge back" in cluster.processes[STANDBY].output()
    wait_for("the bridges to be removed", lambda: not bridges(cluster))


def test_a_witness_whose_disk_filled_serves_again_without_a_restart(trial, finish):
    cluster = trial.cluster
    disk = cluster.disks[WITNESS]
    disk.fill()
    trial.client().ask("noise", 4)
    cluster.processes[PRIMARY].wait_for_output(f"chain: dropped witness {WITNESS}")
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
    for host in (PRIMARY, STANDBY):  # a host of 0.3.2 keeps none, and with them no force is needed
        shutil.rmtree(cluster.folder(host) / "records")
    cluster.repair()
    output = run(cluster.control.command("recover", "chain", "--force", "--yes"))
    assert any(f"from the copy on {host}" in output for host in (PRIMARY, STANDBY))  # either bridge
    wait_for("the reset of all clients", lambda: trial.lost_connections() >= len(trial.clients))
    assert trial.client().ask("audit").number > last


def test_a_delete_removes_the_bridge(trial):
    trial.cluster.cut_power(WITNESS)
    wait_for("both bridges, and their mirrors", lambda: len(bridges(trial.cluster)) == 4)
    run(trial.cluster.control.command("delete", "chain", "--yes"))
    wait_for("one bridge and its mirror to be removed", lambda: len(bridges(trial.cluster)) == 2)
