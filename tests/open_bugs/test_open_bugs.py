"""Plays each script here, and expects it to show its bug. See README.md."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness.processes import run

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("bug_*.py"))
TRIES = 5  # some bugs show only in most runs, and a crowded machine may spoil a control
each_script = pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)


class BugShowed(Exception):
    pass


@pytest.fixture(scope="session")
def installed(binaries, tmp_path_factory):
    assert os.geteuid() == 0, "network namespaces and mounts need root"
    prefix = tmp_path_factory.mktemp("installed")
    run(["cmake", "--install", binaries.parent, "--prefix", prefix])
    return prefix / "bin"


def play(installed, script, folder, *flags):
    """Returns what the script says of its bug, or None if that did not show."""
    with open(folder / "output", "w+", errors="replace") as output:
        subprocess.run(
            ["timeout", "--kill-after=20", "300", sys.executable, script, *flags],
            env={**os.environ, "CCR_BIN": str(installed)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        output.seek(0)
        text = output.read().strip()
    verdict = text.rpartition("\n")[2]
    assert verdict.startswith(("BUG", "no bug")), f"the script broke, and showed nothing:\n{text}"
    return verdict if verdict.startswith("BUG") else None


@pytest.mark.xfail(raises=BugShowed, strict=True, reason="an open bug")
@each_script
def test_the_promise_holds(installed, script, tmp_path):
    for _ in range(TRIES):
        if verdict := play(installed, script, tmp_path):
            raise BugShowed(verdict)


@each_script
def test_it_holds_without_the_trigger(installed, script, tmp_path):
    assert not all(play(installed, script, tmp_path, "--control") for _ in range(TRIES))


def test_the_readme_lists_exactly_these_bugs():
    shown = {int(script.stem.split("_")[1]) for script in SCRIPTS}
    for source in HERE.parent.rglob("*_test.cpp"):
        shown |= set(map(int, re.findall(r"OpenBug(?:, Number)?(\d+)", source.read_text())))
    readme = (HERE.parents[1] / "README.md").read_text()
    section = readme.partition("## Known issues")[2].partition("\n## ")[0]
    numbers = " ".join(re.findall(r"^\| ([\d, ]+) \|", section, re.MULTILINE))
    assert set(map(int, re.findall(r"\d+", numbers))) == shown
