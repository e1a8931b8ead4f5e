"""While the state is `protected`, a primary's death silences no connection at an address for a second.

Trigger: the standby's link is full, and small requests write much. The control goes through gateways. This
plays a scenario of tests/blackbox, in its namespaces.
"""

import json
import sys
import tempfile
from pathlib import Path

from lab import BIN, sh

CHECK = Path(__file__).resolve().parents[1] / "blackbox" / "check.py"
SCENARIO = "full-and-lost-standby-primary"
FLAGS = [] if "--control" in sys.argv else ["--by-address"]

with tempfile.TemporaryDirectory(prefix="ccr-repro-") as folder:
    out = Path(folder) / "out"
    done = sh(sys.executable, CHECK, BIN, *FLAGS, "--only", SCENARIO, "--out", out)
    print(done.stdout, done.stderr, flush=True)
    silence = json.loads((out / SCENARIO / "verdict.json").read_text())["broken"].get("replies keep coming")
print(f"BUG: {silence['first']}" if silence else "no bug showed")
sys.exit(1 if silence else 0)
