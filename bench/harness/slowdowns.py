"""Makes hosts of a rack slow, from outside, and works out what that cost their clients."""

import itertools
import os
import random
import signal
import sys
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

from harness import monitor
from harness.load import merged_quantiles
from harness.options import SLOW_SETTLE_SECONDS, Slowdown
from harness.processes import Process, run
from harness.rack import Rack
from harness.sandbox import cpu_quota
from harness.scope import Json

QUOTA_PERIOD_US = 10_000  # so a host is slow, and never silent
WANDER_SECONDS = 1
FORGE_SECONDS = 0.05
IDLE, IOWAIT, STOLEN = 3, 4, 7  # columns of /proc/stat


def core_ticks() -> dict[str, list[int]]:
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    return {name: [int(tick) for tick in ticks[:8]] for name, *ticks in lines if name.startswith("cpu")}


class Steal:
    """What a host's kernel would say of a hypervisor: the machine's /proc/stat, with `share` of the time that
    its cores wanted to run shown as stolen."""

    def __init__(self, scope: ExitStack, host: Process, logs: Path) -> None:
        self.share = 0.0
        path = logs / f"{host.name}.stat"
        self._file = scope.enter_context(path.open("wb"))
        self._ticks = core_ticks()
        self._stolen = dict.fromkeys(self._ticks, 0.0)
        monitor.Monitor(scope, self._write, FORGE_SECONDS)
        run(["nsenter", "--mount", "--target", host.pid, "mount", "--bind", path.resolve(), "/proc/stat"])

    def _write(self) -> None:
        before, self._ticks = self._ticks, core_ticks()
        text = ""
        for name, ticks in self._ticks.items():
            more = [new - old for new, old in zip(ticks, before[name])]
            busy = sum(more) - more[IDLE] - more[IOWAIT] - more[STOLEN]
            self._stolen[name] += self.share * busy
            shown = list(ticks)
            shown[STOLEN] += int(self._stolen[name])
            shown[0] -= int(self._stolen[name])  # only the sum of the busy columns is read
            text += name + "".join(f" {tick:12}" for tick in shown) + "\n"
        os.pwrite(self._file.fileno(), text.encode(), 0)


class SlowHosts:
    def __init__(self, scope: ExitStack, rack: Rack, slowdown: Slowdown, logs: Path) -> None:
        self._rack, self._slowdown, self._logs = rack, slowdown, logs
        stolen_from = rack.hosts if slowdown.how == "cpu" else {}
        self._steals = {name: Steal(scope, host, logs) for name, host in stolen_from.items()}

    def play(self, sleep_until: Callable[[float], None], end: float, seed: int) -> None:
        slowdown, draws = self._slowdown, random.Random(seed)
        turn = WANDER_SECONDS if slowdown.whom == "wandering" else end
        for number in itertools.count():
            if (at := slowdown.at + number * turn) >= end:
                return
            sleep_until(at)
            with ExitStack() as scope:
                for name in self._choose(draws):
                    self._slow_down(scope, name)
                sleep_until(min(at + turn, end))

    def _choose(self, draws: random.Random) -> list[str]:
        if self._slowdown.whom == "all":
            return list(self._rack.hosts)
        status = self._rack.control.status()
        if self._slowdown.whom == "wandering":
            return [draws.choice(sorted({host for row in status.values() for host in row["witnesses"]}))]
        return [status[self._rack.workloads[0].name][self._slowdown.whom]]

    def _slow_down(self, scope: ExitStack, name: str) -> None:
        how, amount, host = self._slowdown.how, self._slowdown.amount, self._rack.hosts[name]
        if how == "cpu":
            scope.callback(host.signal, signal.SIGCONT)
            script = Path(__file__).with_name("stutter.py")
            Process(scope, "stutter", [sys.executable, "-I", script, host.pid, amount / 100], self._logs)
            self._steals[name].share = amount / 100
            scope.callback(setattr, self._steals[name], "share", 0.0)
        elif how == "cores":
            scope.enter_context(cpu_quota(host.pid, amount, QUOTA_PERIOD_US))
        else:
            disk = self._rack.modelled_disks[name]
            disk.set_delays(*((amount, 0) if how == "sync" else (0, amount)))
            scope.callback(disk.set_delays)


def describe_moves(samples: Sequence[monitor.Sample], start_unix: float) -> list[str]:
    """Each host that a sample is the first to show in a role. One that only lagged has not moved."""

    def places(row: Json) -> set[tuple[str, str]]:
        lagging = {(each["role"], each["host"]) for each in row.get("lags", [])}
        in_sync = {(role, row[role]) for role in ("primary", "standby") if row[role]}
        return lagging | in_sync | {("witness", host) for host in row["witnesses"]}

    return [
        f"{name}'s {role} to {host} by {after.unix - start_unix:.0f} s"
        for before, after in itertools.pairwise(samples)
        for name, row in after.status.items()
        for role, host in sorted(places(row) - places(before.status[name]))
    ]


def describe(slowdown: Slowdown, servers: Json, samples: Sequence[monitor.Sample], start_unix: float) -> Json:
    """The figures are the worst server's."""
    settled, end = slowdown.at + SLOW_SETTLE_SECONDS, int(samples[-1].unix - start_unix)
    spans = {"before": (0, slowdown.at), "first": (slowdown.at, settled), "after": (settled, end)}
    seconds = [each.pop("second_histograms") for each in servers.values()]
    figures: Json = {
        f"{quantile}_{name}_ms": max(merged_quantiles(each[a:b])[f"{quantile}_ms"] for each in seconds)
        for name, (a, b) in spans.items()
        for quantile in ("p50", "p99")
    }
    figures["p99_by_second_ms"] = [
        max(merged_quantiles([each])["p99_ms"] for each in second) for second in zip(*seconds)
    ][:end]
    first = max(i for i, each in enumerate(samples[:-1]) if i == 0 or each.unix <= start_unix + settled + 0.5)
    late = samples[first:]
    unsafe = (sum(monitor.share_of_state(late, n, state) for state in monitor.UNSAFE_STATES) for n in servers)
    figures["protected_after"] = max(0, 1 - max(unsafe))
    return figures | {"moves": describe_moves(samples, start_unix)}
