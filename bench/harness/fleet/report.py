"""Merges what the machines recorded, phase by phase. Pure functions."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

from harness import time_spent
from harness.control import ROLES
from harness.fleet import etcd_load
from harness.fleet.layout import Book, Layout
from harness.load import SLICE_SECONDS, Buckets, merged_quantiles, slices_between
from harness.monitor import LEAST_PROTECTED_PERCENT, UNSAFE_STATES, Sample, share_of_state
from harness.report import table
from harness.scope import Json

Change = tuple[float, Json]  # when `ccr status` first showed a row
REASONS_SHOWN = 4
SLOWEST_SHOWN = 3
QUIET_STOLEN_SHARE = 0.1
STRAINS = ("cores", "cores stolen", "longest stall in ms", "disks busy")


@dataclass(frozen=True)
class Phase:
    """Seconds of the run. If it names hosts, they fail as it begins."""

    name: str
    begin: float
    end: float
    hosts: frozenset[str]


def spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    if not ordered:
        return "none"
    return f"min {ordered[0]:.4g}, median {statistics.median(ordered):.4g}, max {ordered[-1]:.4g}"


def spread_with_tail(values: Sequence[float]) -> str:
    if not values:
        return "none"
    return f"{spread(values)}; 99th percentile {sorted(values)[math.ceil(0.99 * len(values)) - 1]:.4g}"


def seconds_to_answer(series: Json, since: float) -> float:
    """To the end of the first slice after that second in which an answer came."""
    later = slices_between(series, "answered", since, len(series["answered"]) * SLICE_SECONDS)
    return next(((index + 1) * SLICE_SECONDS for index, count in enumerate(later) if count), math.inf)


def row_at(changes: Sequence[Change], unix: float) -> Json:
    return next((row for seen, row in reversed(changes) if seen <= unix), changes[0][1])


def parts_on(row: Json, hosts: frozenset[str]) -> tuple[str, ...]:
    """What a workload has there. The second witness or a notary is named only if it has nothing more."""
    roles = tuple(role for role in ROLES if row[role] in hosts)
    lesser = {"witnesses": "second witness", "notaries": "a notary"}
    return roles or tuple(name for key, name in lesser.items() if hosts.intersection(row.get(key, ())))[:1]


def is_one_term(first: Json, last: Json) -> bool:
    return bool(first["term"] == last["term"] and last["epoch"])


def percent_protected(samples: Sequence[Sample], name: str) -> float:
    return 100 * max(0, 1 - sum(share_of_state(samples, name, state) for state in UNSAFE_STATES))


def seconds_to_protection(changes: Sequence[Change], fault_unix: float) -> float:
    """Until the first protected row that follows a sign of the fault."""
    later = (seen for seen, row in changes if seen > fault_unix and row["state"] == "protected")
    return next(later, math.inf) - fault_unix


@dataclass(frozen=True)
class Run:
    layout: Layout
    loads: list[Json]
    machines: list[Json]
    probes: list[Json]
    watch: Json  # empty for matchers without replication

    @cached_property
    def start_unix(self) -> float:
        return float(min(load["start_unix"] for load in self.loads if load["books"]))

    @cached_property
    def books(self) -> Json:
        recorded = {name: book for load in self.loads for name, book in load["books"].items()}
        return {book.name: recorded[book.name] for book in self.layout.books if book.name in recorded}

    @cached_property
    def _etcd_samples(self) -> list[list[etcd_load.Sample]]:
        return [[etcd_load.Sample(*one) for one in member] for member in self.watch["etcd"]]

    def errors(self) -> list[str]:
        missing = [f"{book.name}: no results" for book in self.layout.books if book.name not in self.books]
        return [error for load in self.loads for error in load["errors"]] + missing

    def lapses(self, phase: Phase) -> list[str]:
        """The workloads that were too little protected for the figures of a phase without faults to count."""
        samples = self._counters(phase)
        if phase.hosts or len(samples) < 2:
            return []
        first, last = samples[0].status, samples[-1].status
        return [
            f"{name} was protected for under {LEAST_PROTECTED_PERCENT}% of {phase.name}"
            for name in self.books
            if not is_one_term(first[name], last[name])
            or percent_protected(samples, name) < LEAST_PROTECTED_PERCENT
        ]

    def describe(self, phase: Phase) -> list[str]:
        lines = self._latency(phase) + self._round_trips(phase) + self._machines(phase)
        if self.watch:
            lines += self._rates(phase) + self._reasons(phase) + self._waits(phase)
            lines += self._stages(phase) + self._etcd(phase)
        lines += self._slowest(phase)
        return [f"{phase.name}, from {phase.begin:g} s to {phase.end:g} s", *("  " + line for line in lines)]

    def describe_bursts(self, bursts: Sequence[float]) -> str:
        waits = (time_spent.longest_wait_in_bursts(book["series"], bursts) for book in self.books.values())
        return f"longest wait in a burst, {time_spent.HEADER[0]}: {time_spent.half_most_last(waits)}"

    def describe_return(self, back_at: float) -> str:
        waits = (seconds_to_answer(book["series"], back_at) for book in self.books.values())
        return f"seconds from {back_at:g} s to the first answer, each server: {spread(waits)}"

    def describe_servers(self) -> list[str]:
        """The spread of each server's own figures."""
        figures = {
            "p50": ("latency", "p50_ms"),
            "p99": ("latency", "p99_ms"),
            "p99.9": ("latency", "p999_ms"),
            "worst second's p99": ("worst_second", "p99_ms"),
            "p99 of the client's lag in sending": ("send_lag", "p99_ms"),
        }
        return ["each server, over the whole run, in ms"] + [
            f"  {label}: {spread(book[group][key] for book in self.books.values())}"
            for label, (group, key) in figures.items()
        ]

    def _latency(self, phase: Phase) -> list[str]:
        by_rack: dict[str, list[Buckets]] = defaultdict(list)
        rack_of = {book.name: book.rack for book in self.layout.books}
        servers = {}
        for name, book in self.books.items():
            own = book["second_histograms"][int(phase.begin):int(phase.end)]
            by_rack[rack_of[name]] += own
            servers[name] = merged_quantiles(own)["p99_ms"]
        quiet = [servers[name] for name in self._on_quiet_machines(phase)]
        pooled = merged_quantiles(buckets for seconds in by_rack.values() for buckets in seconds)
        racks = {rack: merged_quantiles(seconds)["p99_ms"] for rack, seconds in by_rack.items()}
        answered = (
            sum(slices_between(book["series"], "answered", phase.begin, phase.end))
            / (phase.end - phase.begin)
            for book in self.books.values()
        )
        return [
            "order to reply: " + ", ".join(f"{name} {value}" for name, value in pooled.items()),
            f"p99 ms of servers: {spread_with_tail(list(servers.values()))}",
            f"p99 ms of the {len(quiet)} whose machines each lost under {QUIET_STOLEN_SHARE:.0%} "
            f"of their CPU: {spread_with_tail(quiet)}",
            f"p99 ms of racks: {spread(racks.values())}; "
            + " ".join(f"{r}={ms:g}" for r, ms in racks.items()),
            f"thousand replies a second, each workload: {spread(rate / 1000 for rate in answered)}",
        ]

    def _machines_of(self, book: Book) -> dict[str, str]:
        """The addresses on its replies' way, as it was created."""
        return {
            "primary": self.layout.address_of(book.primary),
            "witness": self.layout.address_of(book.witness),
            "standby": self.layout.addresses("standby", book.rack)[0],
            "client": book.client,
        }

    def _on_quiet_machines(self, phase: Phase) -> list[str]:
        quiet = {
            machine["address"]
            for machine in self.machines
            if (figures := self._machine_figures(machine, phase))
            and figures["cores stolen"] < QUIET_STOLEN_SHARE * machine["cores"]
        }
        books = (book for book in self.layout.books if book.name in self.books)
        return [book.name for book in books if quiet.issuperset(self._machines_of(book).values())]

    def _round_trips(self, phase: Phase) -> list[str]:
        paths = (
            [ms for unix, ms in trips if self._between(phase, unix)]
            for probe in self.probes
            for trips in probe.values()
        )
        centiles = [statistics.quantiles(path, n=100, method="inclusive") for path in paths if len(path) > 1]
        return [
            f"p{rank} ms of two bare round trips, each server: {spread(path[rank - 1] for path in centiles)}"
            for rank in (50, 99)
            if centiles
        ]

    def _between(self, phase: Phase, unix: float) -> bool:
        return phase.begin <= unix - self.start_unix <= phase.end

    def _machine_figures(self, machine: Json, phase: Phase) -> dict[str, float]:
        samples = [sample for sample in machine["samples"] if self._between(phase, sample["unix"])]
        if len(samples) < 2:
            return {}
        seconds = samples[-1]["unix"] - samples[0]["unix"]
        rate = {key: (samples[-1][key] - samples[0][key]) / seconds for key in samples[0]}
        return {
            "cores": rate["cpu_seconds"],
            "cores in user space": rate["user_seconds"],
            "cores stolen": rate["stolen_seconds"],
            "longest stall in ms": max(sample["stall_ms"] for sample in samples[1:]),
            "Gbit/s in": rate["received_bytes"] * 8e-9,
            "Gbit/s out": rate["sent_bytes"] * 8e-9,
            "kpackets/s in": rate["received_packets"] / 1000,
            "MB/s to disk": rate["written_bytes"] / 1e6,
            "disks busy": rate["disk_seconds"],
            "GiB": samples[-1]["used_bytes"] / 2**30,
        }

    def _machines(self, phase: Phase) -> list[str]:
        kinds = {daemon.address: daemon.kind for daemon in self.layout.daemons}
        groups: dict[tuple[str, int], list[dict[str, float]]] = defaultdict(list)
        for machine in self.machines:
            if figures := self._machine_figures(machine, phase):
                groups[kinds.get(machine["address"], "client"), machine["cores"]].append(figures)
        return [
            f"{len(rows)} {kind} machines of {cores} cores: "
            + "; ".join(f"{unit} {spread(row[unit] for row in rows)}" for unit in rows[0])
            for (kind, cores), rows in sorted(groups.items())
        ]

    def _server(self, name: str, phase: Phase) -> Json:
        rows = [sample.status[name] for sample in self._counters(phase)]
        own = self.books[name]["second_histograms"][int(phase.begin):int(phase.end)]
        return {"latency": merged_quantiles(own), "stages": time_spent.stages_of(rows)}

    def _stages(self, phase: Phase) -> list[str]:
        rows = time_spent.stage_rows(self._server(name, phase) for name in self.books)
        return [line for line in table(time_spent.HEADER, rows) if line]

    def _etcd(self, phase: Phase) -> list[str]:
        members = ([one for one in own if self._between(phase, one.unix)] for own in self._etcd_samples)
        return [etcd_load.describe(own) for own in members if len(own) > 1]

    def _slowest(self, phase: Phase) -> list[str]:
        """The servers with the highest p99, with their stages and the machines on their replies' way."""
        machines = {machine["address"]: self._machine_figures(machine, phase) for machine in self.machines}
        books = [book for book in self.layout.books if book.name in self.books]
        servers = {book: self._server(book.name, phase) for book in books}
        p99_ms = {book: float(servers[book]["latency"]["p99_ms"]) for book in books}
        lines = []
        for book in sorted(books, key=lambda one: -p99_ms[one])[:SLOWEST_SHOWN]:
            stages = (f"{label.strip()} {one['p99_ms']:g}" for label, one in servers[book]["stages"].items())
            lines.append(f"{book.name}: p99 ms {p99_ms[book]:g}; {', '.join(stages)}")
            for role, address in self._machines_of(book).items():
                if figures := machines.get(address):
                    strains = (f"{figures[key]:.3g} {key}" for key in STRAINS)
                    lines.append(f"  its {role}: {', '.join(strains)}")
        return lines

    def _rates(self, phase: Phase) -> list[str]:
        took = spread(seconds for unix, seconds in self.watch["status_seconds"] if self._between(phase, unix))
        lines = [f"seconds for ccr status: {took}"]
        if len(samples := self._counters(phase)) < 2:
            return lines
        first, last, seconds = samples[0].status, samples[-1].status, samples[-1].unix - samples[0].unix
        steady = [name for name in self.books if is_one_term(first[name], last[name])]
        for label, field, divisor in (
            ("MB/s dirtied", "dirty_bytes", 1e6 * seconds),
            ("MB/s to the standby", "wire_bytes", 1e6 * seconds),
            ("epochs a second", "epoch", seconds),
            ("percent of the time holding", "holding_us", 1e4 * seconds),
            ("times that a replica began to lag", "lag_count", 1),
        ):
            grown = (last[name][field] - first[name][field] for name in steady if field in last[name])
            lines.append(f"{label}, each workload: {spread(one / divisor for one in grown)}")
        protected = spread(percent_protected(samples, name) for name in self.books)
        return [*lines, f"percent of the time protected, each workload: {protected}"]

    def _counters(self, phase: Phase) -> list[Sample]:
        counters = self.watch.get("counters", [])
        return [Sample(unix, {}, rows) for unix, rows in counters if self._between(phase, unix)]

    def _reasons(self, phase: Phase) -> list[str]:
        """The commonest that `ccr status` gave, whichever hosts they name."""
        reasons = Counter(
            re.sub(r"\d+", "N", f"{row['state']}: {row['reason']}")
            for name in self.books
            for unix, row in self.watch["changes"][name]
            if self._between(phase, unix) and row["state"] != "protected"
        )
        return [f"{count} times {reason}" for reason, count in reasons.most_common(REASONS_SHOWN)]

    def _waits(self, phase: Phase) -> list[str]:
        """Groups the workloads by the copies that they lost."""
        begin_unix, end_unix = self.start_unix + phase.begin, self.start_unix + phase.end
        groups: dict[tuple[str, ...], list[str]] = defaultdict(list)
        changes = self.watch["changes"]
        for name in self.books:
            groups[parts_on(row_at(changes[name], begin_unix), phase.hosts)].append(name)
        lines = []
        for lost, names in sorted(groups.items()):
            series = (self.books[name]["series"] for name in names)
            waits = [
                max(slices_between(one, "max_ms", phase.begin, phase.end), default=math.inf) for one in series
            ]
            moved = sum(
                row_at(changes[n], begin_unix)["term"] != row_at(changes[n], end_unix)["term"] for n in names
            )
            line = f"{len(names)} lost {' and '.join(lost) or 'nothing'}: longest wait in ms {spread(waits)}"
            line += f"; {sum(wait >= 1000 for wait in waits)} over 1 s; {moved} changed term"
            if lost not in ((), ("a notary",)):
                seconds = (seconds_to_protection(changes[name], begin_unix) for name in names)
                line += f"; seconds to protection {spread(seconds)}"
            lines.append(line)
        states = [row_at(rows, end_unix)["state"] for rows in changes.values()]
        return [*lines, f"{states.count('protected')} of {len(states)} protected at the end"]
