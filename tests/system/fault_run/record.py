"""What was seen of one run from outside. Times are Unix times."""

import re
from dataclasses import dataclass, field
from datetime import datetime

from fault_run.clocks import true_time


@dataclass
class Reply:
    """The chain guest's, in the order of its fields."""

    id: int
    number: int
    previous: int
    link: int
    clock: int
    recalled: int
    damaged: int
    result: str


@dataclass
class Exchange:
    id: int
    recall: int
    sent: float
    ended: float = 0
    reply: Reply | None = None

    @property
    def lost(self):
        return self.ended > 0 and not self.reply


@dataclass
class Sample:
    """One workload's row in `ccr status`."""

    began: float
    ended: float
    row: dict


@dataclass
class Acceptance:
    gateway: str
    workload: str
    term: int
    host: str


@dataclass
class Resync:
    ended: float
    workload: str
    host: str  # of the new standby


@dataclass
class Outage:
    node: str
    start: float
    forgets: bool  # it lost its memory
    end: float | None = None


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)  # in order
    acceptances: list[Acceptance] = field(default_factory=list)  # in each gateway's order
    resyncs: list[Resync] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)

    def read_log(self, node, text):
        for workload, term, host in re.findall(r"(\w+): accepting output of term (\d+) from (\w+)", text):
            self.acceptances.append(Acceptance(node, workload, int(term), host))
        for stamp, workload, host in re.findall(r"^\[(.+?)\].* (\w+): standby (\w+) is in sync", text, re.M):
            self.resyncs.append(Resync(true_time(datetime.fromisoformat(stamp).timestamp()), workload, host))
