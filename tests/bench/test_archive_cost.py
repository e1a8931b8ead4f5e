"""bench/archive from end to end, scaled down."""

import os
import sys

import pytest
from harness.processes import run
from harness.s3 import MINIO

SMALL = "--guests 1 --memory 512MiB --resident 16MiB --rate 500 --warm-up 0.5 --seconds 2".split()


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("case, figure", [("with", "log_gb_an_hour_each"), ("restore", "serving_s")])
def test_each_case_prints_its_figures(root, binaries, tmp_path, case, figure):
    if case == "with" and not MINIO.exists():
        pytest.skip("there is no S3 server")
    places = "--bin", binaries, "--to", tmp_path, "--witness-dir", tmp_path
    words = run([sys.executable, root / "bench/archive", case, *places, *SMALL], 300).split()[1:]
    figures = dict(word.split("=") for word in words)
    assert float(figures[figure]) > 0
