"""Plays each script here, and expects it to show its bug. See ../lab/README.md."""

import re
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("bug_*.py"))
TRIES = 5  # some bugs show only in most runs, and a crowded machine may spoil a control
each_script = pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)


class BugShowed(Exception):
    pass


@pytest.mark.xfail(raises=BugShowed, strict=True, reason="an open bug")
@each_script
def test_the_promise_holds(play, script):
    for _ in range(TRIES):
        if verdict := play(play, script):
            raise BugShowed(verdict)


@each_script
def test_it_holds_without_the_trigger(play, script):
    assert not all(play(script, "--control") for _ in range(TRIES))


def test_the_readme_lists_exactly_these_bugs():
    shown = {int(script.stem.split("_")[1]) for script in SCRIPTS}
    for source in HERE.parent.rglob("*_test.cpp"):
        shown |= set(map(int, re.findall(r"OpenBug(?:, Number)?(\d+)", source.read_text())))
    readme = (HERE.parents[1] / "README.md").read_text()
    section = readme.partition("## Known issues")[2].partition("\n## ")[0]
    numbers = " ".join(re.findall(r"^\| ((?:[\d, ]|to)+) \|", section, re.MULTILINE))
    spans = re.findall(r"(\d+)(?: to (\d+))?", numbers)
    assert {n for first, last in spans for n in range(int(first), int(last or first) + 1)} == shown
