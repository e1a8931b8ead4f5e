"""Tests as operators and guest authors. CCR_BIN names the built programs, if not the release ones."""

import os
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from harness.local_cluster import LocalCluster  # noqa: E402
from harness.options import DEFAULT_BIN  # noqa: E402


@pytest.fixture(scope="session")
def binaries():
    return Path(os.environ.get("CCR_BIN", DEFAULT_BIN)).resolve()


@pytest.fixture
def scope(tmp_path):
    """Unwinds while tmp_path is still there."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 4])
