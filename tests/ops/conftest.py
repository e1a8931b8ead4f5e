"""Tests as operators and guest authors."""

import pytest
from harness.local_cluster import LocalCluster


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 4])
