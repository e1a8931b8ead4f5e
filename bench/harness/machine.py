"""What this machine's cores and the witnesses' disk did, ten times a second. It shows whose a stall was."""

import itertools
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.load import SLICE_SECONDS
from harness.scope import Json

SECTOR_BYTES = 512
# The columns of Linux's Documentation/block/stat.rst. A flush also counts as a write.
READ_SECTORS, WRITES, WRITTEN_SECTORS, WRITE_MS, DISCARDED_SECTORS = 2, 4, 6, 7, 13
IDLE, IO_WAIT, STOLEN = 3, 4, 7  # of /proc/stat


@dataclass(frozen=True)
class Counters:
    unix: float
    ticks: list[int]
    disk: list[int]  # empty for a file system without one


def read_counters(folder: Path) -> Counters:
    device = folder.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    with open("/proc/stat") as stat:
        ticks = stat.readline().split()[1:9]
    requests = disk.read_text().split() if disk.exists() else []
    return Counters(time.time(), list(map(int, ticks)), list(map(int, requests)))


def rates(before: Counters, after: Counters) -> Json:
    seconds = after.unix - before.unix
    cores = [(new - old) / os.sysconf("SC_CLK_TCK") / seconds for old, new in zip(before.ticks, after.ticks)]
    figures = {"busy": sum(cores) - cores[IDLE] - cores[IO_WAIT] - cores[STOLEN], "stolen": cores[STOLEN]}
    if not after.disk:
        return figures
    grown = [new - old for old, new in zip(before.disk, after.disk)]
    sectors = {"read": READ_SECTORS, "written": WRITTEN_SECTORS, "discarded": DISCARDED_SECTORS}
    return figures | {
        **{f"{name}_mb_s": grown[column] * SECTOR_BYTES / 1e6 / seconds for name, column in sectors.items()},
        "writes_per_second": grown[WRITES] / seconds,
        "write_ms": grown[WRITE_MS] / grown[WRITES] if grown[WRITES] else 0,
    }


def series_of(counters: Sequence[Counters], start_unix: float) -> list[Json]:
    """The rates between each two readings. "at" and "seconds" say when in the run, and for how long."""
    return [
        {"at": before.unix - start_unix, "seconds": after.unix - before.unix, **rates(before, after)}
        for before, after in itertools.pairwise(counters)
        if after.unix - before.unix > SLICE_SECONDS / 2
    ]


def mean(series: Sequence[Json], name: str, weight: str = "") -> float:
    weights = [each["seconds"] * (each.get(weight, 0) if weight else 1) for each in series]
    total = sum(each.get(name, 0) * share for each, share in zip(series, weights))
    return float(total / sum(weights)) if any(weights) else 0
