"""The witness is lost while the primary's disk does not work: other disks keep replies, or they wait."""

import time

import pytest
from fault_run.trial import PRIMARY, STANDBY, WITNESS


def mend(disk):
    disk.resume()
    (disk.folder / "filler").unlink(missing_ok=True)


@pytest.mark.parametrize("fault", ["fill", "stall"])
def test_the_standbys_disk_keeps_replies_whatever_its_roles(start_trial, finish, fault):
    trial = start_trial(disks=True, hosts=4, flags=dict.fromkeys((STANDBY, "host3"), ["--roles=standby"]))
    cluster = trial.cluster
    getattr(cluster.disks[PRIMARY], fault)()
    cluster.kill(WITNESS)
    trial.serve_for(1)
    cluster.cut_power(STANDBY, "host3")
    cluster.freeze(PRIMARY)
    mend(cluster.disks[PRIMARY])
    cluster.cut_power(PRIMARY)
    finish(trial)


def test_with_no_disk_output_is_held_until_two_work(start_trial, finish):
    trial = start_trial(disks=True, hosts=3)
    cluster = trial.cluster
    for host in (PRIMARY, STANDBY):
        cluster.disks[host].fill()
    cluster.kill(WITNESS)
    for name in ("chain", "matcher"):
        row = trial.wait_for_status("the reason", lambda row: "its disk is full" in row["reason"], name)
        assert row["state"] == "holding"
    held_from = time.time()
    mend(cluster.disks[PRIMARY])
    time.sleep(2)  # the matcher's input piles up
    assert all(client.answered_from < held_from for client in trial.clients)

    mend(cluster.disks[STANDBY])
    trial.serve_for()
    cluster.cut_power(PRIMARY, STANDBY)
    finish(trial)
