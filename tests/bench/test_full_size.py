"""bench/full-size from end to end, scaled down."""

import os
import subprocess
import sys

import pytest

SMALL = "--size 32MiB --rate 500 --rest 1 --noise-rate 5MB --noise-seconds 1 --guests 2".split()


@pytest.mark.parametrize(
    "cases",
    [
        {"standby": "a new standby", "switchover": "a switchover", "power-cut": "first reply"},
        {"upgrade": "upgrade to", "convert": "changed layout", "resize": "resize: clients' pause"},
        {"verify": "verify", "backup": "create --from", "noise": "a byte of entries"},
        pytest.param(
            {"shared": "2 on one standby: that dies"},
            marks=pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root"),
        ),
    ],
)
def test_each_case_prints_its_figure(root, binaries, tmp_path, cases):
    words = [sys.executable, root / "bench" / "full-size", "--bin", binaries, *SMALL]
    words += [f"--case={case}" for case in cases]
    done = subprocess.run(words, env={**os.environ, "TMPDIR": str(tmp_path)}, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert all(label in done.stdout for label in cases.values()), done.stdout
    assert list(tmp_path.iterdir()) == []
