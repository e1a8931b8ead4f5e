"""What bench/overload measures: one workload, whose offered load is swept past one of its limits."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

from harness.control import Workload
from harness.flood import Flood, Period
from harness.options import Options, parse_options
from harness.processes import program
from harness.rack import FIRST_WRITER_PORT, Rack
from harness.sandbox import cpu_quota
from harness.usage import read_usage

CALM = 0.5  # of the capacity
LOADS = (CALM, 0.8, 2, 10)
MODEST_RATE = 100  # with one request at a time
UNLIMITED = 10**9
QUOTA_PERIOD_US = 10_000  # so a host is slow, and never silent

LEAST_THROUGHPUT = 0.9  # of the best
LONGEST_WAIT_MS = 1000
MOST_MEMORY_MIB = 256  # of a daemon's own, without its images
DRAIN_SLACK = 1.5  # on the time that the spare capacity needs
P99_SLACK, P99_SLACK_MS = 2, 20


@dataclass(frozen=True)
class Case:
    guest: str  # its program and arguments
    connections: int = 100
    rack: str = ""  # options of bench/rack
    flood: str = ""  # of ccr-flood
    standby_cores: float | None = None
    kills_primary: bool = False


WRITES_NOISE = "ccr-writer --rate=0 --resident=64MiB --kind=noise --request-size=24KiB"
COMPUTES = "ccr-writer --rate=0 --resident=64MiB --kind=scatter --request-size=1MB"
CASES = {
    "link": Case(WRITES_NOISE, rack="--link 200Mbit"),
    "disk": Case(WRITES_NOISE, rack="--sync-ms 20"),
    "replica": Case(WRITES_NOISE, standby_cores=0.1),
    "guest": Case(COMPUTES),
    "one": Case(COMPUTES, connections=1),
    "many": Case(COMPUTES, connections=3000),
    "skewed": Case(COMPUTES, flood="--hot-share 0.5"),
    "large": Case("ccr-kv", connections=300, rack="--link 400Mbit", flood="--value-bytes 30000"),
    "fault": Case(WRITES_NOISE, rack="--link 200Mbit", kills_primary=True),
}


@dataclass(frozen=True)
class Settings:
    bin: Path
    load_bin: Path
    seconds: float  # of each step
    backlog_seconds: float  # of the capacity, beyond which the clients offer no more


@dataclass(frozen=True)
class Step:
    load: float  # as a multiple of the capacity
    crowd: Period
    modest: Period
    memory_mib: float


@dataclass
class Sweep:
    capacity: float = 0
    steps: list[Step] = field(default_factory=list)
    drain_seconds: float = 0
    needed_seconds: float = 0  # for that backlog, at the spare capacity
    after: Step | None = None
    fault: Step | None = None
    failovers: int = 0  # without a fault

    def best(self) -> float:
        return max(self.capacity, *(step.crowd.throughput for step in self.steps))

    def misses(self) -> Iterator[str]:
        for step in self.steps:
            if step.load > 1 and step.crowd.throughput < LEAST_THROUGHPUT * self.best():
                yield f"at {step.load:g}x it served {step.crowd.throughput / self.best():.0%} of its best"
            if (wait := max(step.modest.max_ms, step.modest.silence_ms)) >= LONGEST_WAIT_MS:
                yield f"at {step.load:g}x the modest client waited {wait:.0f} ms"
            if step.memory_mib > MOST_MEMORY_MIB:
                yield f"at {step.load:g}x a daemon took {step.memory_mib:.0f} MiB"
        if self.failovers:
            yield f"{self.failovers} failovers without a fault"
        if self.fault:
            if (added := self.fault.crowd.silence_ms - self.steps[-1].crowd.silence_ms) >= LONGEST_WAIT_MS:
                yield f"the death added {added:.0f} ms to a client's silence"
        elif self.after:
            if self.drain_seconds > DRAIN_SLACK * self.needed_seconds + 1:
                yield f"the backlog took {self.drain_seconds:.1f} s to drain, not {self.needed_seconds:.1f}"
            if self.after.crowd.p99_ms > P99_SLACK * self.steps[0].crowd.p99_ms + P99_SLACK_MS:
                yield f"the p99 came back only to {self.after.crowd.p99_ms:.0f} ms"


class OneGuest(Rack):
    def __init__(self, scope: ExitStack, options: Options, logs: Path, guest: str) -> None:
        name, *flags = guest.split()
        self.guest = Workload("guest", FIRST_WRITER_PORT, "512MiB", [program(options.bin, name), *flags])
        super().__init__(scope, options, logs)

    def _create(self, placements: list[dict[str, str]]) -> None:
        self.writers = [self.guest]
        super()._create(placements)


class Sweeper:
    """A crowd of greedy clients, and a modest one. Through gateways they all share the first."""

    def __init__(self, scope: ExitStack, settings: Settings, case: Case, gateways: int, logs: Path) -> None:
        self._settings, self._case = settings, case
        words = f"--guests 0 --writers 1:noise --witness-dir tmpfs --gateways {gateways} {case.rack}".split()
        rack = OneGuest(scope, parse_options([*words, f"--bin={settings.bin}"]), logs, case.guest)
        if case.standby_cores:
            scope.enter_context(cpu_quota(rack.hosts["standby"].pid, case.standby_cores, QUOTA_PERIOD_US))
        for gateway, address in zip(rack.processes["gateway"], rack.gateways):
            gateway.wait_for_listener(address, rack.guest.port)
        flood = [*rack.clients.enter, program(settings.load_bin, "ccr-flood"), *case.flood.split()]
        flood += ["--host", rack.addresses_of([rack.guest])[0], "--port", rack.guest.port]
        self._crowd = Flood(scope, [*flood, "--connections", case.connections])
        self._modest = Flood(scope, flood)
        self._rack = rack
        self._sweep = Sweep()

    def run(self) -> Sweep:
        sweep, rack = self._sweep, self._rack
        self._find_capacity()
        for load in LOADS:
            sweep.steps.append(self._step(load))
        status = rack.control.status()[rack.guest.name]
        sweep.failovers = status["term"] - 1
        if self._case.kills_primary:
            rack.hosts[status["primary"]].retire()
            sweep.fault = self._step(LOADS[-1])
        self._drain()
        time.sleep(self._settings.seconds / 5)  # for the last of the backlog
        sweep.after = self._step(CALM)
        rack.check_processes()
        rack.verify()
        return sweep

    def _find_capacity(self) -> None:
        """With about a fifth of a second's requests open, which keeps everything busy."""
        most_open = 16.0
        for _ in range(5):
            self._crowd.offer(UNLIMITED, most_open)
            time.sleep(self._settings.seconds / 5)
            self._sweep.capacity = max(self._crowd.offer(UNLIMITED, most_open).throughput, 1)
            most_open = max(most_open, self._sweep.capacity / 5)
        deadline = time.monotonic() + 60
        while self._crowd.offer(0, 0).open and time.monotonic() < deadline:
            time.sleep(0.05)

    def _offer(self, load: float) -> Period:
        capacity = self._sweep.capacity
        return self._crowd.offer(load * capacity, max(self._settings.backlog_seconds * capacity, 1))

    def _step(self, load: float) -> Step:
        self._offer(load)
        self._modest.offer(MODEST_RATE, 1)
        memory, end = 0.0, time.monotonic() + self._settings.seconds
        while time.monotonic() < end:
            time.sleep(0.1)
            memory = max(memory, *self._daemons_memory())
        return Step(load, self._offer(load), self._modest.offer(MODEST_RATE, 1), memory)

    def _daemons_memory(self) -> Iterator[float]:
        for process in [*self._rack.hosts.values(), *self._rack.processes["gateway"]]:
            with suppress(OSError):
                yield read_usage(process.pid, "").memory_mib["private"]

    def _drain(self) -> None:
        sweep, began = self._sweep, time.monotonic()
        sweep.needed_seconds = self._offer(CALM).open / max((1 - CALM) * sweep.capacity, 1)
        usual_open = sweep.capacity * (sweep.steps[0].crowd.p99_ms + P99_SLACK_MS) / 1000
        while self._offer(CALM).open > usual_open and sweep.drain_seconds < 4 * sweep.needed_seconds + 5:
            time.sleep(0.1)
            sweep.drain_seconds = time.monotonic() - began
