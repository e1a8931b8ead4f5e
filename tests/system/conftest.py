"""Tests of whole clusters of real processes. See README.md."""

import os

import pytest
from fault_run.cluster import Cluster
from fault_run.trial import Trial, scaled_rate


@pytest.fixture
def start_cluster(scope, binaries, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("network namespaces and mounts need root")
    return lambda **options: Cluster(scope, binaries, tmp_path, **options)


@pytest.fixture
def start_trial(start_cluster):
    rate = scaled_rate(int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)))

    def start(chain_options=None, gateways_fail=False, **cluster_options):
        return Trial(start_cluster(**cluster_options), rate, chain_options, gateways_fail)

    return start


@pytest.fixture
def trial(start_trial):
    return start_trial()


@pytest.fixture
def finish(record_property):
    """Ends a trial, and returns its longest wait. The summary lists those."""

    def finish_trial(trial):
        pause = trial.finish()
        record_property("pause", pause)
        return pause

    return finish_trial


def pytest_terminal_summary(terminalreporter):
    for report in sorted(terminalreporter.getreports("passed"), key=lambda report: report.nodeid):
        if pause := dict(report.user_properties).get("pause"):
            terminalreporter.line(f"longest wait {1000 * pause:6.0f} ms  {report.head_line}")
