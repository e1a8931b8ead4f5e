"""A guest that replaces whole pages, on hosts with the default log limit."""

from fault_run.trial import RECOVERY_SECONDS
from harness.scope import wait_for


def test_power_fails_after_merges_have_left_pages_in_the_log(start_trial, finish):
    trial = start_trial(hosts=3, log_limit=None)
    cluster = trial.cluster
    manifests = [
        path
        for host in trial.wait_until_protected()["chain"]["witnesses"]
        for path in cluster.folder(host).glob("witness/*/manifest")
        if b"chain" in path.read_bytes()
    ]
    filled = {path: path.read_bytes() for path in manifests}
    assert len(filled) == 2

    def have_merged():
        return all(path.read_bytes() != contents for path, contents in filled.items())

    assert trial.client().ask("sweep", 96)
    wait_for("a merge on each witness", have_merged, RECOVERY_SECONDS)
    assert trial.client().ask("sweep", 0)
    cluster.cut_power(*cluster.hosts)
    finish(trial)
