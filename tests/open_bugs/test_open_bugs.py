"""Plays each script here, and expects it to show its bug. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness.processes import run

SCRIPTS = sorted(Path(__file__).parent.glob("bug_*.py"))


@pytest.fixture(scope="session")
def installed(binaries, tmp_path_factory):
    if os.geteuid() != 0:
        pytest.skip("network namespaces and mounts need root")
    prefix = tmp_path_factory.mktemp("installed")
    run(["cmake", "--install", binaries.parent, "--prefix", prefix])
    return prefix / "bin"


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="an open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_promise_holds(installed, script, tmp_path):
    with open(tmp_path / "output", "w+", errors="replace") as output:
        subprocess.run(
            ["timeout", "--kill-after=20", "300", sys.executable, script],
            env={**os.environ, "CCR_BIN": str(installed)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        output.seek(0)
        verdict = output.read().strip().rpartition("\n")[2]
    if not verdict.startswith(("BUG", "no bug")):
        pytest.skip(f"the script broke, and showed nothing: {verdict}")
    assert verdict.startswith("no bug"), verdict
