"""Samples a running system on a thread of its own, and turns the samples into rates."""

import itertools
import re
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Generic

from harness.control import Status
from harness.scope import Failure, Json, T
from harness.time_spent import stages_of
from harness.usage import MEMORY_FIELDS, Usage

BYTE_COUNTERS = ("dirty", "wire", "witness")
UNSAFE_STATES = ("unprotected", "holding")
LEAST_PROTECTED_PERCENT = 99.9
PROGRESS = re.compile(r" \(\d+% done\)")  # of a merge


@dataclass
class Sample:
    unix: float
    usage: dict[int, Usage]
    status: Status = field(default_factory=dict)
    link: dict[str, int] = field(default_factory=dict)


class Monitor(Generic[T]):
    """Takes a sample at once, another every interval, and a last one in finish()."""

    def __init__(self, scope: ExitStack, take: Callable[[], T], interval: float) -> None:
        self._take = take
        self._interval = interval
        self._samples = [take()]
        self._failure: Failure | None = None
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()
        scope.callback(self._stop)

    def finish(self) -> list[T]:
        self._stop()
        if self._failure:
            raise self._failure
        return [*self._samples, self._take()]

    def _run(self) -> None:
        due = time.monotonic() + self._interval
        try:
            while not self._stopping.wait(due - time.monotonic()):
                due = max(due + self._interval, time.monotonic())
                self._samples.append(self._take())
        except Failure as failure:
            self._failure = failure

    def _stop(self) -> None:
        self._stopping.set()
        self._thread.join()


def workload_figures(samples: Sequence[Sample], name: str) -> Json:
    """Rates in MB/s, and the worst of each figure that `ccr status` takes over its last few seconds."""
    rows = [sample.status[name] for sample in samples]
    # The counters restart with each primary, and are absent while none answers.
    steps = [
        (after.unix - before.unix, before.status[name], after.status[name])
        for before, after in itertools.pairwise(samples)
        if before.status[name]["term"] == after.status[name]["term"]
        and before.status[name]["dirty_bytes"]
        and after.status[name]["dirty_bytes"]
    ]
    seconds = sum(length for length, _, _ in steps)

    def rate(counter: str) -> float:
        return sum(int(new[counter] - old[counter]) for _, old, new in steps) / seconds if seconds else 0

    return {
        **{f"{kind}_mb_s": rate(f"{kind}_bytes") / 1e6 for kind in BYTE_COUNTERS},
        "epochs_per_second": rate("epoch"),
        "encoding_cores": rate("encoding_us") / 1e6,
        "guest_pause_p99_ms": max(row.get("guest_pause_p99_us") or 0 for row in rows) / 1000,
        "hold_p99_ms": max(row.get("hold_p99_us") or 0 for row in rows) / 1000,
        "stages": stages_of(rows),
        "throttled": sorted({PROGRESS.sub("", row["throttled"]) for row in rows if row.get("throttled")}),
        "states": sorted({row["state"] for row in rows}),
        **{f"{state}_share": share_of_state(samples, name, state) for state in UNSAFE_STATES},
    }


def share_of_state(samples: Sequence[Sample], name: str, state: str) -> float:
    """By the primary's own count. Where that is missing, as in 0.4.0 or across a failover, by the samples."""
    seconds, counter = 0.0, f"{state}_us"
    for before, after in itertools.pairwise(samples):
        old, new = before.status[name], after.status[name]
        if counter in new and old["term"] == new["term"] and old["epoch"] and new["epoch"]:
            seconds += (new[counter] - old[counter]) / 1e6
        else:
            seconds += (after.unix - before.unix) * sum(row["state"] == state for row in (old, new)) / 2
    return seconds / (samples[-1].unix - samples[0].unix)


def check_protected(samples: Sequence[Sample], least_percent: float = LEAST_PROTECTED_PERCENT) -> None:
    """No reply waits for a replica that lags, so a run that had one looks faster than it is."""
    for name in samples[0].status:
        shares = {state: 100 * share_of_state(samples, name, state) for state in UNSAFE_STATES}
        if max(0, 100 - sum(shares.values())) < least_percent:
            parts = " and ".join(f"{state} for {share:.2f}%" for state, share in shares.items())
            raise Failure(f"{name} was protected for under {least_percent:g}% of the run: {parts}")


def link_figures(samples: Sequence[Sample]) -> Json:
    first, last = samples[0], samples[-1]
    grown = {name: last.link[name] - first.link[name] for name in last.link}
    to_gbit_s = 8 / 1e9 / (last.unix - first.unix)
    return {**grown, "gbit_s": grown["bytes"] * to_gbit_s, "return_gbit_s": grown["return_bytes"] * to_gbit_s}


def memory_by_role(sample: Sample) -> dict[str, dict[str, float]]:
    """In MiB. Shared memory counts for each process that has touched it."""
    totals: dict[str, dict[str, float]] = defaultdict(lambda: dict.fromkeys(MEMORY_FIELDS, 0))
    for usage in sample.usage.values():
        for kind, mib in usage.memory_mib.items():
            totals[usage.role][kind] += mib
    return dict(totals)


def role_figures(samples: Sequence[Sample]) -> Json:
    """For each role: the cores that it used, and its memory at the start and the end."""
    first, last = samples[0], samples[-1]
    cpu_seconds: dict[str, float] = defaultdict(float)
    for before, after in itertools.pairwise(samples):
        for pid, usage in after.usage.items():
            earlier = before.usage[pid].cpu_seconds if pid in before.usage else 0
            cpu_seconds[usage.role] += usage.cpu_seconds - earlier
    at_start = memory_by_role(first)
    return {
        role: {
            "processes": sum(usage.role == role for usage in last.usage.values()),
            "cores": cpu_seconds[role] / (last.unix - first.unix),
            "memory_mib": memory,
            "memory_mib_at_start": at_start.get(role, dict.fromkeys(MEMORY_FIELDS, 0)),
        }
        for role, memory in memory_by_role(last).items()
    }


def timeline(samples: Sequence[Sample], start_unix: float) -> list[Json]:
    """One entry for each sample: the memory then, and the rates since the sample before."""
    entries = [
        {"seconds": sample.unix - start_unix, "memory_mib": memory_by_role(sample)} for sample in samples
    ]
    for entry, pair in zip(entries[1:], itertools.pairwise(samples)):
        if pair[1].link:
            entry["link_gbit_s"] = link_figures(pair)["gbit_s"]
            entry["workloads"] = {name: workload_figures(pair, name) for name in pair[1].status}
    return entries
