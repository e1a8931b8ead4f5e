"""C41, D8, N9: of two commands that want one address, one fails. 0.6.0's own commands see to that.

The hosts still run 0.6.0, which CCR_0_6_BIN has. Two workloads are given the same address at once.
Trigger: by this release's commands. The control uses those of 0.6.0."""
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab as harness
import rack_lib
from lab import main
from rack_lib import Racks, ask, ip


WANTED = "10.98.9.9"


def scenario(lab, trigger):
    rack_lib.BIN = Path(os.environ["CCR_0_6_BIN"]).resolve()
    if not trigger:
        harness.BIN = rack_lib.BIN
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    for number, name in enumerate("xy", 1):
        racks.create(name, "--primary", f"a{number}", "--address", f"10.98.9.{number}/16")
        assert ask(f"10.98.9.{number}", 9000, "SET", "who", name)
    with ThreadPoolExecutor() as pool:
        codes = list(pool.map(lambda name: racks.run("set", name, "--address", f"{WANTED}/16")[0], "xy"))
    if any(codes):
        return None
    answers = set()
    for attempt in range(20):
        ip("neigh flush dev core")
        answers.add(str(ask(WANTED, 9000, "GET", "who", seconds=2)))
    check = racks.run("status", "--check")[0]
    return f"both have {WANTED}, where clients hear {sorted(answers)}; `status --check` exits {check}"


main(scenario, hosts=0)
