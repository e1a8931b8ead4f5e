"""While a link is short, no waiting connection hears nothing for 5 s.

Trigger: six guests share 2 Mbit/s with a queue of 5 ms. The control has 10 Mbit/s. This plays a scenario of
tests/blackbox, in its namespaces. The bug shows in some runs only.
"""

import json
import sys
import tempfile
from pathlib import Path

from lab import BIN, sh

CHECK = Path(__file__).resolve().parents[1] / "blackbox" / "check.py"
SCENARIO = "short-shared-10mbit-1s" if "--control" in sys.argv else "short-shared-2mbit-5ms"

with tempfile.TemporaryDirectory(prefix="ccr-repro-") as folder:
    out = Path(folder) / "out"
    done = sh(sys.executable, CHECK, BIN, "--only", SCENARIO, "--out", out)
    print(done.stdout, done.stderr, flush=True)
    silence = json.loads((out / SCENARIO / "verdict.json").read_text())["broken"].get("replies keep coming")
print(f"BUG: {silence}" if silence else "no bug showed")
sys.exit(1 if silence else 0)
