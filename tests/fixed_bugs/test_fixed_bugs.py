"""Plays the scripts that once showed a bug. See ../lab/README.md."""

from pathlib import Path

import pytest

SCRIPTS = sorted(Path(__file__).parent.glob("bug_*.py"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_bug_is_gone(play, script):
    assert play(script) is None
