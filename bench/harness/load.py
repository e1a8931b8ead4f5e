"""Runs ccr-load, and reads its results."""

import json
import math
import signal
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.processes import Command, Process
from harness.scope import Json

SLICE_SECONDS = 0.1
UNTIL_STOPPED = 10**7  # a value for --seconds
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1.0}

Buckets = Iterable[Sequence[int]]  # pairs of the greatest value in µs, and a count


class Load:
    def __init__(
        self,
        scope: ExitStack,
        command: Command,
        gateways: Sequence[str],
        ports: Sequence[int],
        logs: Path,
        name: str = "load",
    ) -> None:
        """The command is ccr-load with any options. Returns once every session has logged on."""
        self._json = logs / f"{name}.json"
        self.process = Process(
            scope,
            name,
            [
                *command,
                "--gateways",
                ",".join(gateways),
                "--ports",
                ",".join(map(str, ports)),
                "--json",
                self._json,
            ],
            logs,
        )
        self.start_unix = float(self.process.wait_for_output(r"^measuring from (\S+)\n")[1])

    def stop(self) -> None:
        """Ends the trading now. The final checks still run."""
        self.process.signal(signal.SIGTERM)

    def results(self, timeout: float = 300) -> Json:
        """Waits for the end. Wrong and missing answers are listed under "errors"."""
        self.process.wait(timeout)
        if self._json.stat().st_size == 0:
            self.process.check()
        results: Json = json.loads(self._json.read_text())
        return results


def merged_quantiles(histograms: Iterable[Buckets]) -> Json:
    """Pools the histograms of several servers or clients, in the form of ccr-load's "latency"."""
    counts: Counter[int] = Counter()
    for buckets in histograms:
        for greatest, count in buckets:
            counts[greatest] += count

    def quantile_ms(fraction: float) -> float:
        rank = math.ceil(fraction * counts.total())
        for greatest in sorted(counts):
            rank -= counts[greatest]
            if rank <= 0:
                return greatest / 1000
        return 0

    return {"count": counts.total(), **{name: quantile_ms(fraction) for name, fraction in QUANTILES.items()}}


def slices_between(series: Json, column: str, start: float, end: float) -> list[float]:
    """The values of the slices that overlap those seconds of the run."""
    first, last = max(0, int(start / SLICE_SECONDS)), math.ceil(end / SLICE_SECONDS)
    values: list[float] = series[column][first:last]
    return values
