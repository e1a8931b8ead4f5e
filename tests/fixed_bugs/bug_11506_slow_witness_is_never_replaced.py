"""A matcher's far witness gets a tenth of a core, in periods of 10 ms, while three hosts stand idle. It must
move, or cost nothing.

The control has the same share in periods of 100 ms, which ccr notices."""
import os
import re
from pathlib import Path

from fleet_lib import CORES, Fleet
from lab import main, say, sh


LOAD = Path(os.environ["CCR_BUILD_BIN"]) / "ccr-load"


def scenario(lab, trigger):
    fleet = Fleet(lab, "a", guests=1, spares=4)
    code, text = lab.ccr(
        "create", "m", "--memory", "1GiB", "--port", 9000, "--primary", "a1", "--", "ccr-matcher", "--open"
    )
    assert code == 0 and lab.protected("m"), text

    def far():
        return [
            one["host"]
            for one in fleet.records()["m"]["replicas"]
            if one["role"] == "witness" and one["host"] != "a1"
        ]

    def p99(prefix, warm_up):
        said = sh(
            "taskset",
            "-c",
            ",".join(map(str, CORES)),
            LOAD,
            "--gateways",
            fleet.ip("a", 200),
            "--ports",
            9000,
            "--sessions",
            20,
            "--sender-prefix",
            prefix,
            "--rate",
            25000,
            "--warm-up",
            warm_up,
            "--seconds",
            10,
            "--spin",
            "no",
            timeout=90,
        ).stdout
        assert "every answer was right" in said, said
        return float(re.search(r"pooled.*? p99 (\S+)", said)[1])

    usual, slow = p99("A", 2), far()[0]
    fleet.quota(slow, 10000 if trigger else 100000).set(0.1)
    late = p99("B", 30)
    state = lab.status("m")["state"]
    say(
        f"p99 {usual} ms, and {late} ms from 30 s after {slow} became slow; the far witness is on {far()};"
        f" {state}"
    )
    if slow in far() and late > max(8 * usual, 25):
        return (
            f"40 s after its host became short of CPU the far witness is still there, the state is {state},"
            f" and the p99 is {late} ms, against {usual}"
        )


main(scenario, hosts=0)
