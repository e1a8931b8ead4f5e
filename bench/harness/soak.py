"""`bench/rack --soak`: a trading day's chores and faults, over and over, and whether anything grows.

The first matcher is archived throughout, and its primary's host is the only one that is struck. So the other
processes live for the whole run, and a leak in them adds up.
"""

import datetime
import itertools
import json
import os
import statistics
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.control import SLOW_SECONDS
from harness.faults import Failover
from harness.options import Fault
from harness.processes import Process, run
from harness.rack import Rack
from harness.scope import Failure, Json, progress, temporary_directory, wait_for
from harness.usage import children, read_usage

MIB = 1 << 20
KEEP = "2m"  # of the archive
SAMPLE_SECONDS = 2
# The last third of a run may exceed the middle one by a tenth, and by this much of each unit.
GROWTH = 1.1
NOISE = {"MiB of memory": 32, "descriptors": 16, "threads": 8, "MiB of disk": 128, "MiB of database": 0.25}
# The middle third must begin after the warm-up. etcd keeps up to ten minutes of history between compactions.
LEAST_SECONDS_TO_JUDGE = dict.fromkeys(NOISE, 540) | {"MiB of database": 1800}

Levels = dict[tuple[str, str], float]  # by whose, and the unit


def rfc_3339(unix: float) -> str:
    return datetime.datetime.fromtimestamp(unix, datetime.UTC).isoformat()


class Soak:
    def __init__(self, scope: ExitStack, rack: Rack, logs: Path) -> None:
        """Returns once the archive has begun."""
        self._rack = rack
        self._vault = temporary_directory(scope, Path("/dev/shm"))  # in place of another site
        self._archived = rack.matchers[0].name
        self._struck = rack.control.status()[self._archived]["primary"]
        self._faults = itertools.cycle(["kill", "freeze", *(["silent"] if rack.segment else [])])
        self._backed_up = itertools.cycle(each.name for each in reversed(rack.workloads))
        command = rack.control.command("archive", self._archived, "--to", self._vault, "--keep", KEEP)
        rack.processes["archiver"].append(Process(scope, "archiver", command, logs))
        wait_for("the archive's first base", self._archive_is_well, SLOW_SECONDS, 0.5)

    def play_round(self, strike: Callable[[Fault], Failover]) -> None:
        command, name = self._rack.control.command, next(self._backed_up)
        backup = self._vault / "backup.ccr"
        run(command("backup", name, backup), SLOW_SECONDS)
        progress(f"backed {name} up: {backup.stat().st_size / MIB:.0f} MiB")
        backup.unlink()
        failover = strike(Fault(next(self._faults), 1))
        # It fails if the archive lacks any reply of that time.
        span = ["--since", rfc_3339(failover.unix - 1), "--until", rfc_3339(failover.unix + 2)]
        if not run(command("replies", self._vault / self._archived, *span), SLOW_SECONDS):
            raise Failure("the archive has no reply from the time of the failover")
        wait_for("the move back", self._bring_home, SLOW_SECONDS, 0.5)

    def levels(self) -> Levels:
        levels: Levels = {}
        for process in itertools.chain(*self._rack.processes.values()):
            if process.name != self._struck:
                with suppress(OSError):  # one that has ended is reported elsewhere
                    levels |= levels_of(process)
        for host, folder in self._rack.disks.items():
            disk = os.statvfs(folder)
            levels[host, "MiB of disk"] = (disk.f_blocks - disk.f_bfree) * disk.f_frsize / MIB
        members = json.loads(run([*self._rack.etcd.etcdctl, "endpoint", "status", "--write-out=json"]))
        levels["etcd", "MiB of database"] = max(each["Status"]["dbSize"] for each in members) / MIB
        return levels

    def _archive_is_well(self) -> bool:
        self._rack.check_processes()
        archives = self._rack.control.status()[self._archived]["archives"]
        return bool(archives) and not archives[0]["problem"]

    def _bring_home(self) -> bool:
        """By itself it would wait longer after each fault. A move of its own may overrule the command's."""
        control = self._rack.control
        with suppress(Failure):
            run(control.command("rebalance"), SLOW_SECONDS)
        return bool(control.status()[self._archived]["primary"] == self._struck)


def levels_of(process: Process) -> Levels:
    """A guest's image counts only on a standby's host, which touches all of it."""
    memory = read_usage(process.pid, "").memory_mib
    guests = sum(read_usage(pid, "").memory_mib["private"] for pid in children(process.pid))
    return {
        (process.name, "MiB of memory"): memory["private"] + memory["shared"] + guests,
        (process.name, "descriptors"): len(os.listdir(f"/proc/{process.pid}/fd")),
        (process.name, "threads"): len(os.listdir(f"/proc/{process.pid}/task")),
    }


def trends(samples: Sequence[Levels]) -> list[Json]:
    """Each level's median in each third of the run. Logs grow and shrink, so for a disk it is the peak."""

    def thirds(key: tuple[str, str]) -> Iterator[float]:
        for third in range(3):
            part = samples[third * len(samples) // 3:(third + 1) * len(samples) // 3]
            values = [each[key] for each in part if key in each] or [0]
            yield max(values) if key[1] == "MiB of disk" else statistics.median(values)

    return [{"of": key[0], "unit": key[1], "thirds": list(thirds(key))} for key in samples[0]]


def growth(trend: Json) -> float:
    """Positive if it has grown by more than is allowed."""
    first, middle, last = trend["thirds"]
    return float(last - GROWTH * max(first, middle) - NOISE[trend["unit"]])


def check_flat(found: Sequence[Json], seconds: float) -> None:
    for trend in found:
        if seconds >= LEAST_SECONDS_TO_JUDGE[trend["unit"]] and growth(trend) > 0:
            levels = ", ".join(f"{each:.1f}" for each in trend["thirds"])
            raise Failure(f"{trend['of']} grows: {levels} {trend['unit']} in the thirds of the run")
