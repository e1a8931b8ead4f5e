"""What all Python tests share. CCR_BIN names the built programs, if they are not the release build."""

import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from stolen_cpu import Starts

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "bench"))
SANITIZER_REPORT = re.compile(r"^.*(?:Sanitizer|runtime error:).*(?:\n.*){0,100}", re.MULTILINE)


@pytest.fixture(scope="session")
def run_folder(tmp_path_factory):
    """The same for all of a run's workers."""
    folder = tmp_path_factory.getbasetemp()
    return folder.parent if "PYTEST_XDIST_WORKER" in os.environ else folder


@pytest.fixture(autouse=True)
def turn(request, run_folder):
    """CCR_START_BY is the Unix time until which a run's last test may wait for stolen CPU to return."""
    if deadline := os.environ.get("CCR_START_BY"):
        held = Starts(run_folder / "starts.json", len(request.session.items), float(deadline)).await_turn()
        request.node.user_properties.append(("held", round(held)))


def pytest_terminal_summary(terminalreporter):
    reports = terminalreporter.getreports("passed") + terminalreporter.getreports("failed")
    if waits := [held for report in reports if (held := dict(report.user_properties).get("held"))]:
        terminalreporter.line(f"{len(waits)} tests waited for a calm machine, {sum(waits)} s in all")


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


@pytest.fixture(scope="session")
def lab_bin(binaries, tmp_path_factory):
    prefix = tmp_path_factory.mktemp("installed")
    subprocess.run(["cmake", "--install", binaries.parent, "--prefix", prefix], check=True)
    return prefix / "bin"


@pytest.fixture
def play(binaries, lab_bin, tmp_path):
    """Plays a bug's script. Returns what that says of its bug, or None if the bug did not show."""

    def verdict_of(script, *flags):
        argv = [ROOT / "tests/lab/play", lab_bin, script, "--logs", tmp_path, *flags]
        env = {"CCR_BUILD_BIN": str(binaries), **os.environ}
        verdict = subprocess.run(argv, env=env, stdout=subprocess.PIPE, text=True).stdout.partition("\n")[0]
        output = (tmp_path / f"{script.stem}.log").read_text(errors="replace")
        if unset := re.search(r"KeyError: '(CCR_\w+_BIN)'", output):
            pytest.skip(f"it needs an earlier release's programs in {unset[1]}")
        assert verdict.startswith(("BUG", "passes")), f"the script broke, and showed nothing:\n{output}"
        return verdict if verdict.startswith("BUG") else None

    return verdict_of


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Removes the files of a test that has passed. Those of all tests would take tens of gigabytes. A test
    that has failed shows what sanitizers wrote to its logs."""
    if call.when == "setup":
        item.files = (item.funcargs or {}).get("tmp_path")
    report = (yield).get_result()
    if report.failed and item.files:
        for log in item.files.glob("*.log"):
            if found := SANITIZER_REPORT.search(log.read_text(errors="replace")):
                report.sections.append((log.name, found[0]))
        item.files = None
    if call.when == "teardown" and item.files:
        shutil.rmtree(item.files, ignore_errors=True)
