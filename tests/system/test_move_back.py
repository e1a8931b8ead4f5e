"""Copies return to their own hosts after a failure. host1 and host4 are the standby hosts."""

import pytest
from fault_run.trial import PRIMARY, PROMISED_PAUSE, STANDBY, WITNESS
from harness.control import ROLES

HOME = dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS)))
FLAGS = {
    f"host{index}": ["--roles=" + ("standby" if index in (1, 4) else "primary,witness")] for index in range(5)
}


def is_at_home(row):
    return row["state"] == "protected" and all(row[role] == HOME[role] for role in ROLES)


@pytest.mark.parametrize("host", HOME.values())
def test_copies_return_to_a_host_that_comes_back(start_trial, finish, host):
    trial = start_trial(flags=FLAGS, move_back=True)
    trial.cluster.kill(host)
    trial.wait_for_status("the loss", lambda row: host not in (row[role] for role in ROLES))
    trial.cluster.repair()
    for name in ("chain", "matcher"):
        trial.wait_for_status("the move back", is_at_home, name)
    assert finish(trial) < PROMISED_PAUSE


def test_a_workload_leaves_the_standby_host_for_a_spare(start_trial, finish):
    trial = start_trial(flags=FLAGS, move_back=True)
    trial.cluster.kill(PRIMARY)
    for name in ("chain", "matcher"):
        row = trial.wait_for_status("the move", lambda row: row["term"] > 2 and row["standby"], name)
        assert (row["term"], row["primary"], row["standby"]) == (3, "host3", STANDBY)
    assert finish(trial) < PROMISED_PAUSE


def test_verify_outlasts_a_move_back(start_trial, finish):
    trial = start_trial(flags=FLAGS, move_back=True)
    trial.cluster.kill(PRIMARY)
    trial.wait_until_protected(without=[PRIMARY])

    def verify_and_look(row):
        for _ in range(5):
            trial.cluster.control.verify("matcher")
        return row["term"] > 2 and row["state"] == "protected"

    trial.wait_for_status("the move", verify_and_look, "matcher")
    assert finish(trial) < PROMISED_PAUSE


def test_an_operator_can_turn_it_off(start_trial, finish):
    trial = start_trial(flags=FLAGS, move_back=False)
    trial.cluster.kill(PRIMARY)
    trial.wait_until_protected(without=[PRIMARY])
    trial.cluster.repair()
    trial.serve_for(8)
    rows = trial.cluster.status().values()
    assert {(row["primary"], row["standby"]) for row in rows} == {(STANDBY, "host4")}
    finish(trial)
