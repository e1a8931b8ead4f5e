"""Tests as operators and guest authors."""

import os

import pytest
from harness.local_cluster import LocalCluster


@pytest.fixture(autouse=True)
def patient_etcd(monkeypatch, root):
    """None of these tests times an election."""
    monkeypatch.setenv("PATH", str(root / "tests/ops/patient_etcd"), prepend=os.pathsep)


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 4])
