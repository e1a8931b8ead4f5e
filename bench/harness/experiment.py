"""One run of bench/rack: set up, load, disturb, check and collect."""

import dataclasses
import functools
import math
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from harness import faults, machine, monitor, slowdowns, soak
from harness.control import unprotected
from harness.load import SLICE_SECONDS, UNTIL_STOPPED, Load
from harness.options import Fault, LinkDrop, Options, split_all
from harness.probe import Probe
from harness.processes import Process, program, run
from harness.rack import Bench, Floor, Rack
from harness.room import file_system
from harness.scope import Failure, Json, progress, temporary_directory

FIRST_BURST_SECONDS = 2
BURST_EVERY_SECONDS = 5
BURST_SECONDS = 0.2
LONGEST_TRY_SECONDS = 60  # bursts are planned ahead for as long
LOOK_AHEAD_SECONDS = 0.5  # for choosing the hosts, before a burst
SETTLE_SECONDS = 3  # before each fault, and after the last
CALIBRATION_SECONDS = 3
CALIBRATION_ROUNDS = 8

Pids = Mapping[str, Sequence[int]]  # by role
Watcher = Callable[[Pids, Callable[[float], None]], None]  # with a way to sleep until a time in the run


def burst_times(options: Options) -> list[int]:
    end = max(math.ceil(options.seconds), options.in_bursts * options.tries * LONGEST_TRY_SECONDS)
    return list(range(FIRST_BURST_SECONDS, end, BURST_EVERY_SECONDS)) * options.burst


def describe_machine(options: Options) -> Json:
    model = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line)
    return {
        "cpu": model.partition(": ")[2],
        "cores": len(os.sched_getaffinity(0)),
        "kernel": os.uname().release,
        "load_average_before": os.getloadavg()[0],
        "witness_filesystem": file_system(options.witness_dir),
    }


def log_directory(scope: ExitStack, options: Options) -> Path:
    if not options.logs:
        return temporary_directory(scope)
    options.logs.mkdir(parents=True, exist_ok=True)
    logs = Path(tempfile.mkdtemp(prefix=time.strftime("rack-%H%M%S-"), dir=options.logs))
    progress(f"logs are in {logs}")
    return logs


class Experiment:
    def __init__(self, scope: ExitStack, options: Options) -> None:
        self._scope = scope
        self._options = options
        self._results: Json = {
            "options": dataclasses.asdict(options),
            "machine": describe_machine(options),
            "errors": [],
            "refills": [],
        }
        self._load_program = program(options.load_bin or options.bin, "ccr-load")
        self._logs = log_directory(scope, options)
        self._rack = None if options.floor else Rack(scope, options, self._logs)
        self._bench: Bench = self._rack or Floor(scope, options, self._logs)
        self._soak = soak.Soak(scope, self._rack, self._logs) if self._rack and options.soak else None
        self._slow_hosts = None
        if self._rack and options.slow:
            self._slow_hosts = slowdowns.SlowHosts(scope, self._rack, options.slow, self._logs)
        self._terms = faults.Terms(self._rack.control.status() if self._rack else {})
        self._failovers: list[faults.Failover] = []
        self._load: Load | None = None
        self._start_unix = 0.0

    def run(self, watcher: Watcher | None = None) -> Json:
        """What went wrong once the load had begun is listed under "errors"."""
        options, bench = self._options, self._bench
        rate = self._calibrate(options.calibrate) if options.calibrate else options.rate
        probe = None
        if bench.writers:
            probe = Probe(
                self._scope,
                ",".join(bench.addresses_of(bench.writers)) if bench.segment else bench.gateways[0],
                [each.port for each in bench.writers],
                self._logs,
                bench.clients.enter,
            )
        progress(f"measuring, after {options.warm_up:g} s of warm-up")
        self._begin("load", rate, options.warm_up)
        sampler = monitor.Monitor(self._scope, self._sample, options.sample_seconds)
        read_counters = functools.partial(machine.read_counters, options.witness_dir)
        gauge = monitor.Monitor(self._scope, read_counters, SLICE_SECONDS)
        try:
            if watcher:
                watcher(bench.pids(self._clients()), self._sleep_until)
            self._disturb()
            self._sleep_until(options.seconds)
        except Failure as failure:
            self._results["errors"].append(str(failure))
        self._results["machine"]["series"] = machine.series_of(gauge.finish(), self._start_unix)
        samples = sampler.finish()
        if self._load:
            self._load.stop()
        seconds = time.time() - self._start_unix
        self._results.update(rate=rate, seconds=seconds)
        self._results["bursts"] = [at for at in burst_times(options) if at < seconds]
        self._results["start_unix"] = self._start_unix
        self._collect(samples, self._collect_clients(probe, seconds))
        self._check(samples)
        return self._results

    def _begin(self, name: str, rate: float, warm_up: float) -> None:
        """Starts the load, and returns at the end of its warm-up."""
        options, bench = self._options, self._bench
        self._start_unix = time.time() + warm_up
        if bench.matchers:
            command = [
                *bench.clients.enter,
                self._load_program,
                "--rate",
                rate,
                "--seed",
                options.seed,
                "--warm-up",
                warm_up,
                "--seconds",
                UNTIL_STOPPED,
                "--closed-loop",
                options.closed_loop or 0,
                *(f"--burst-at={at}" for at in burst_times(options) if name == "load"),
                *(["--own-addresses"] if bench.segment else []),
                *self._flags_for_slow_hosts(),
                *split_all(options.load_arg),
            ]
            addresses, ports = bench.addresses_of(bench.matchers), [each.port for each in bench.matchers]
            self._load = Load(self._scope, command, addresses, ports, self._logs, name)
            self._start_unix = self._load.start_unix
        self._sleep_until(0)

    def _flags_for_slow_hosts(self) -> list[str]:
        flag = "--seconds-by-server"
        return [flag] if self._options.slow and flag in run([self._load_program, "--help"]) else []

    def _clients(self) -> dict[str, list[Process]]:
        return {"load_client": [self._load.process]} if self._load else {}

    def _sample(self) -> monitor.Sample:
        return self._bench.sample(self._clients())

    def _sleep_until(self, seconds: float) -> None:
        while (left := self._start_unix + seconds - time.time()) > 0:
            time.sleep(min(left, 0.2))
            self._bench.check_processes()
            if self._load:
                self._load.process.check()

    def _calibrate(self, target_mb_s: float) -> float:
        rate = self._options.rate
        for attempt in range(CALIBRATION_ROUNDS):
            self._begin(f"calibration{attempt}", rate, warm_up=2)
            first = self._sample()
            self._sleep_until(CALIBRATION_SECONDS)
            samples = [first, self._sample()]
            assert self._load
            self._load.stop()
            if errors := self._load.results()["errors"]:
                raise Failure(errors[0])
            least = min(
                monitor.workload_figures(samples, each.name)["dirty_mb_s"] for each in self._bench.matchers
            )
            progress(f"at {rate:.0f} requests a second, each matcher dirties at least {least:.0f} MB/s")
            if least >= target_mb_s:
                return rate
            # Distinct pages grow more slowly than requests, so this nears the target from below.
            rate = math.ceil(rate * min(2, 1.02 * target_mb_s / max(least, 1)) / 500) * 500
        raise Failure(f"found no rate at which each matcher dirties {target_mb_s:g} MB/s")

    def _disturb(self) -> None:
        if self._slow_hosts:
            self._slow_hosts.play(self._sleep_until, self._options.seconds, self._options.seed)
        if self._rack and self._options.link_drop:
            self._drop_link(self._rack, self._options.link_drop)
        if self._rack and self._options.freeze_standby:
            self._freeze(self._rack.hosts["standby"], *self._options.freeze_standby)
        if self._rack and self._options.fault:
            self._inject_faults(self._rack, self._options.fault)
        if self._rack and self._soak and self._options.soak:
            self._play_rounds(self._rack, self._soak, self._options.soak)
        if self._rack:
            for role in self._options.refill:
                self._refill(self._rack, role)

    def _play_rounds(self, rack: Rack, day: soak.Soak, interval: float) -> None:
        names = [workload.name for workload in rack.workloads]
        levels = monitor.Monitor(self._scope, day.levels, soak.SAMPLE_SECONDS)
        for number in range(math.floor(self._options.seconds / interval)):
            self._sleep_until((number + 0.5) * interval)
            day.play_round(lambda fault: self._strike(rack, fault, names))
        self._sleep_until(self._options.seconds)
        self._results["trends"] = soak.trends(levels.finish())

    def _strike(self, rack: Rack, fault: Fault, order: Sequence[str], at: float = 0) -> faults.Failover:
        failover = faults.fail_over(rack, fault, order, self._terms, self._start_unix + at)
        self._failovers.append(failover)
        progress(
            f"{fault.kind} {', '.join(failover.hosts)}: "
            f"all protected after {failover.all_protected_seconds:.1f} s"
        )
        return failover

    def _refill(self, rack: Rack, role: str) -> None:
        self._sleep_until(time.time() - self._start_unix + 1)
        began = {"at_seconds": time.time() - self._start_unix}
        refill = faults.refill(rack.control, rack.hosts, role, rack.workloads[0].name)
        self._results["refills"].append(began | refill)

    def _drop_link(self, rack: Rack, drop: LinkDrop) -> None:
        for at, rate in ((drop.at, drop.rate), (drop.at + drop.seconds, self._options.link)):
            self._sleep_until(at)
            rack.link.set_rate(rate)
            progress(f"the link is now {rate}")

    def _freeze(self, host: Process, at: float, seconds: float) -> None:
        for when, number in ((at, signal.SIGSTOP), (at + seconds, signal.SIGCONT)):
            self._sleep_until(when)
            host.signal(number)

    def _inject_faults(self, rack: Rack, fault: Fault) -> None:
        names = [workload.name for workload in rack.workloads]
        moments, in_bursts = random.Random(self._options.seed), self._options.in_bursts
        self._sleep_until(SETTLE_SECONDS)
        for attempt in range(self._options.tries):
            # The last victim may be moving back by the next burst, and has a witness on the next host.
            first = attempt * (1 - 2 * fault.count if in_bursts else fault.count) % len(names)
            order = names[first:] + names[:first]
            at = self._await_burst(rack) + moments.uniform(0, BURST_SECONDS) if in_bursts else 0
            self._strike(rack, fault, order, at)
            if not in_bursts or attempt + 1 == self._options.tries:
                self._sleep_until(time.time() - self._start_unix + SETTLE_SECONDS)

    def _await_burst(self, rack: Rack) -> float:
        """Returns its time shortly before it, with every workload protected."""
        for at in burst_times(self._options):
            if self._start_unix + at - LOOK_AHEAD_SECONDS > time.time():
                self._sleep_until(at - LOOK_AHEAD_SECONDS)
                if not unprotected(rack.control.status()):
                    return at
        raise Failure(f"the faults took over {LONGEST_TRY_SECONDS} s each, and no burst is left")

    def _collect_clients(self, probe: Probe | None, seconds: float) -> dict[str, Json]:
        """Returns what each workload's clients saw."""
        seen: dict[str, Json] = {}
        if self._load:
            load = self._results["load"] = self._load.results()
            self._results["errors"] += load["errors"]
            seen.update(zip((each.name for each in self._bench.matchers), load.pop("servers")))
            load["worst_server"] = self._bench.matchers[load["worst_server"]].name
        if probe:
            seen.update(
                zip(
                    (each.name for each in self._bench.writers),
                    probe.results(self._start_unix, self._start_unix + seconds),
                )
            )
        return seen

    def _collect(self, samples: list[monitor.Sample], seen: dict[str, Json]) -> None:
        results, bench = self._results, self._bench
        for group, workloads in (("matchers", bench.matchers), ("writers", bench.writers)):
            results[group] = {each.name: seen[each.name] for each in workloads}
        results["roles"] = monitor.role_figures(samples)
        results["timeline"] = monitor.timeline(samples, self._start_unix)
        if not self._rack:
            return
        results["link"] = monitor.link_figures(samples)
        for name, figures in seen.items():
            figures.update(monitor.workload_figures(samples, name))
        series = {name: figures["series"] for name, figures in seen.items()}
        results["failovers"] = faults.describe_failovers(
            self._failovers, series, self._start_unix, results["seconds"]
        )
        if freeze := self._options.freeze_standby:
            results["freeze"] = faults.describe_freeze(freeze[0], series, results["seconds"])
        if slow := self._options.slow:
            for each in results["matchers"].values():  # the ccr-load of 0.6.0 only pools them
                each.setdefault("second_histograms", results["load"]["second_histograms"])
            results["slow"] = slowdowns.describe(slow, results["matchers"], samples, self._start_unix)
        if drop := self._options.link_drop:
            results["link_drop"] = faults.describe_link_drop(drop, series, results["seconds"])

    def _check(self, samples: list[monitor.Sample]) -> None:
        options = self._options
        try:
            self._bench.check_processes()
            if self._rack and not self._results["errors"]:
                progress("comparing the copies")
                self._rack.verify()
                if not options.slow:  # whose report lists the moves
                    self._terms.check(self._rack.control.status())
                soak.check_flat(self._results.get("trends", ()), options.seconds)
                disturbances = options.link_drop, options.refill, options.freeze_standby, options.slow
                if not self._failovers and not any(disturbances):
                    monitor.check_protected(samples, options.least_protected)
        except Failure as failure:
            self._results["errors"].append(str(failure))
        self._results["ok"] = not self._results["errors"]
