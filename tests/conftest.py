"""What all Python tests share. CCR_BIN names the built programs, if they are not the release build."""

import os
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "bench"))


@pytest.fixture
def root():
    return ROOT


@pytest.fixture(scope="session")
def binaries():
    return Path(os.environ.get("CCR_BIN", ROOT / "build" / "release" / "bin")).resolve()


@pytest.fixture
def scope(tmp_path):
    """Unwinds while tmp_path is still there."""
    with ExitStack() as stack:
        yield stack
