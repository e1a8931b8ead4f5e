"""A record is a folder of files of JSON lines, each line stamped with Unix time in `t`.

clients.jsonl        each connection's `open`, `sent`, `got` and `closed`
feed.jsonl           each datagram that a guest published, if any did
status.jsonl         each `ccr status`: when it was `asked`, and its `workloads`
marks.jsonl          what the scenario did, what the promises allow meanwhile, and what it expected
machine-NAME.jsonl   a machine's own stalls
"""

import contextlib
import json
import time
from pathlib import Path

ETCD = ["e1", "e2", "e3"]  # what marks call its members
ADDRESS = "address"  # stands for the gateway of a connection that needs none


class Writer:
    def __init__(self, path, buffering=1):
        self.file = open(path, "a", buffering=buffering)  # noqa: SIM115

    def __call__(self, event, **fields):
        self.file.write(json.dumps({"t": time.time(), "event": event, **fields}) + "\n")


def read(path):
    """The file's whole lines. A power cut may leave a torn one."""
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("}\n")]


def load(folder):
    lines = {name: read(Path(folder) / f"{name}.jsonl") for name in ("clients", "status", "marks")}
    return lines | {"feed": read(path) for path in Path(folder).glob("feed.jsonl")}


class Marks(Writer):
    def phase(self, what, limit=1.0, moves=(), drops=(), slow="*"):
        """Until the next phase, a reply may take `limit` seconds through the gateways in `slow`, and one
        second through others. Only the primaries on the hosts in `moves` may change term, and only the
        gateways in `drops` may close connections. "*" stands for all, but only `resets` excuses an
        address."""
        self("phase", what=what, limit=limit, moves=list(moves), drops=list(drops), slow=list(slow))

    def demand(self, silence=None, kept=False, prompt=(), lagging=()):
        """Adds to the current phase: no waiting connection hears nothing for `silence` seconds, every
        replica is `kept`, and the workloads in `prompt` answer within a second. Only the clocks of those
        in `lagging` may be behind."""
        self("demand", silence=silence, kept=kept, prompt=list(prompt), lagging=list(lagging))

    @contextlib.contextmanager
    def resets(self):
        """The connections that an address has by the end of this may be reset, from its start on."""
        since = time.time()
        yield
        self("resets", since=since)

    def fair_shares(self):
        """Adds to the current phase, in which all workloads come to share one link: none is starved."""
        self("fair shares")

    @contextlib.contextmanager
    def throughout(self, protected, full):
        """Status must say `protected` of every workload all the while, or of none at any time. At least
        once it must also say that "the link to `full`" is full, where `full` is a regular expression."""
        since = time.time()
        yield
        self("throughout", since=since, protected=protected, full=full)

    def expect(self, what, held, detail=""):
        self("expect", what=what, held=bool(held), detail=detail)
