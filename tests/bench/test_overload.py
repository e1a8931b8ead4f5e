"""bench/overload: its verdicts, and one sweep from end to end, scaled down."""

import json
import os
import subprocess
import sys
from dataclasses import replace
from xml.etree import ElementTree

import pytest
from harness.flood import Period
from harness.overload import Step, Sweep

CALM = Period(throughput=500, p99_ms=5, max_ms=9, silence_ms=9, open=1)
FULL = Period(throughput=1000, p99_ms=9000, max_ms=9000, silence_ms=300, open=9000)
SOUND = Sweep(1000, [Step(0.5, CALM, CALM, 50), Step(10, FULL, CALM, 50)], 20, 18, Step(0.5, CALM, CALM, 50))


def at_peak(**changes):
    return {"steps": [SOUND.steps[0], replace(SOUND.steps[1], **changes)]}


@pytest.mark.parametrize(
    "changes, words",
    [
        (at_peak(crowd=replace(FULL, throughput=890)), "89% of its best"),
        (at_peak(modest=replace(CALM, silence_ms=1000)), "modest client waited"),
        (at_peak(memory_mib=900), "900 MiB"),
        ({"failovers": 1}, "without a fault"),
        ({"drain_seconds": 40}, "to drain"),
        ({"after": Step(0.5, replace(CALM, p99_ms=99), CALM, 50)}, "came back only"),
        ({"fault": Step(10, replace(FULL, silence_ms=1300), CALM, 50)}, "the death added"),
    ],
)
def test_each_target_can_be_missed(changes, words):
    assert not list(SOUND.misses())
    (miss,) = replace(SOUND, **changes).misses()
    assert words in miss


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_a_sweep_is_checked_and_drawn(root, binaries, tmp_path):
    words = "--case link --way gateways --seconds 0.5 --backlog 0.2 --no-targets".split()
    words += ["--bin", binaries, "--json", tmp_path / "json", "--plot", tmp_path / "svg"]
    subprocess.run([sys.executable, root / "bench" / "overload", *words], check=True)
    assert len(json.loads((tmp_path / "json").read_text())["link-gateways"]["steps"]) == 4
    assert len(ElementTree.parse(tmp_path / "svg").findall(".//{*}polyline")) == 3
