"""The cases of bench/link: for each, the runs of bench/rack that it takes, and the targets that it has."""

import argparse
import json
import math
import os
import shlex
import statistics
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness.experiment import Experiment
from harness.load import slices_between
from harness.options import Parser, parse_options, positive
from harness.report import workloads_of
from harness.room import GIB
from harness.room import WITNESSES
from harness.scope import Failure, Json

LINK_GBIT = 25
DROP_SECONDS = 0.7  # replies wait this long at most for a replica that is lost


@dataclass(frozen=True)
class Figure:
    text: str
    met: bool = True


def at_most(label: str, value: float, limit: float, unit: str = "") -> Figure:
    return Figure(f"{label} {value:.3g}{unit} (<={limit:.3g})", value <= limit)


def at_least(label: str, value: float, limit: float, unit: str = "") -> Figure:
    return Figure(f"{label} {value:.3g}{unit} (>={limit:.3g})", value >= limit)


def column(group: Json, name: str) -> list[float]:
    return [each[name] for each in group.values()]


def worst_wait(group: Json, quantile: str = "p99_ms", kind: str = "latency") -> float:
    return float(max(each[kind][quantile] for each in group.values()))


def unthrottled(label: str, group: Json) -> Figure:
    return at_most(f"throttled {label}", sum(bool(each["throttled"]) for each in group.values()), 0)


def fair(results: Json) -> Figure:
    shares = column(results["writers"], "wire_mb_s")
    return at_most("shares differ", 100 * (max(shares) / max(min(shares), 1e-6) - 1), 10, "%")


def protected(results: Json) -> Figure:
    states = sorted({state for each in workloads_of(results).values() for state in each["states"]})
    return Figure("/".join(states), states == ["protected"])


def refill_times(what: str, results: Json, limit: float) -> Iterator[Figure]:
    standby, witness = results["refills"]
    yield at_most(f"{what} to a standby", standby["seconds"], limit, " s")
    yield Figure(f"{witness['workloads']} to a witness {witness['seconds']:.3g} s")
    yield Figure(f"longest wait {worst_wait(results['matchers'], 'max_ms'):.0f} ms")


def memory_growth_percent(results: Json) -> float:
    """Of the hosts' and gateways' own memory, from the first half of the run to the second."""
    totals = [
        sum(mib["private"] for role, mib in entry["memory_mib"].items() if role.endswith(("host", "gateway")))
        for entry in results["timeline"]
    ]
    half = len(totals) // 2
    return float(100 * (max(totals[half:]) / max(totals[:half]) - 1))


def fitting_log_limit(witnesses: int) -> str:
    """Long logs mean few merges. But a witness in memory may take four times its limit."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return f"{min(4 * GIB, memory // 8 // witnesses) >> 20}MiB"


class Cases:
    """Each public method is a case."""

    def __init__(self, scope: ExitStack, arguments: argparse.Namespace, rack_words: list[str]) -> None:
        self._scope = scope
        self._arguments = arguments
        self._rack_words = rack_words
        self._half = max(1, round(10 * arguments.scale))
        self._gbit = LINK_GBIT * self._half / 10
        self._log_limit = arguments.log_limit or fitting_log_limit(WITNESSES * 2 * self._half)

    def _run(self, name: str, words: str) -> Json:
        """Fails on a wrong answer, a failover or unequal copies."""
        common = (
            f"--link {self._gbit:g}Gbit --seconds {self._arguments.seconds} --warm-up 2 --sample-seconds 1 "
            f"--resident 128MiB --witness-dir tmpfs --host-arg=--log-limit={self._log_limit} "
            "--writers-start-with-load"
        )
        options = parse_options([*shlex.split(f"{common} {words}"), *self._rack_words])
        with self._scope.enter_context(ExitStack()) as scope:
            results = Experiment(scope, options).run()
        if self._arguments.results:
            (self._arguments.results / f"{name}.json").write_text(json.dumps(results, default=str) + "\n")
        if results["errors"]:
            raise Failure(results["errors"][0])
        return results

    def _link_used(self, results: Json) -> float:
        return float(100 * results["link"]["gbit_s"] / self._gbit)

    def records(self) -> Iterator[Figure]:
        results = self._run("records", f"--guests 0 --writers {2 * self._half}:records")
        writers = results["writers"]
        yield at_least("least dirty", min(column(writers, "dirty_mb_s")), 294, " MB/s")
        yield unthrottled("guests", writers)
        yield at_most("encoding", max(column(writers, "encoding_cores")), 0.6, " core")
        yield Figure(f"link {self._link_used(results):.0f}%")
        yield protected(results)

    def noise(self) -> Iterator[Figure]:
        results = self._run("noise", f"--guests 0 --writers {2 * self._half}:noise")
        writers = results["writers"]
        yield at_least("link", self._link_used(results), 90, "%")
        yield fair(results)
        yield at_most("memory grew", memory_growth_percent(results), 10, "%")
        yield at_most("send to reply p99", worst_wait(writers, kind="since_guest_send"), 50, " ms")
        longest = worst_wait(writers, "max_ms")
        yield Figure(f"client's wait p99 {worst_wait(writers):.0f} ms, longest {longest:.0f} ms")
        yield protected(results)

    def witnesses(self) -> Iterator[Figure]:
        words = f"--guests {self._half} --writers {self._half}:noise --witnesses-behind-link"
        results = self._run("witnesses", words)
        yield unthrottled("matchers", results["matchers"])
        yield Figure(f"their p99 {worst_wait(results['matchers']):.3g} ms")
        yield fair(results)
        yield Figure(f"link {self._link_used(results):.0f}%")
        yield protected(results)

    def neighbours(self) -> Iterator[Figure]:
        alone = worst_wait(self._run("alone", f"--guests {self._half}")["matchers"])
        results = self._run("neighbours", f"--guests {self._half} --writers {self._half}:noise:625MB")
        yield Figure(f"matchers' p99 alone {alone:.3g} ms")
        yield at_most("beside noise", worst_wait(results["matchers"]), 2 * alone, " ms")
        yield Figure(f"link {self._link_used(results):.0f}%")
        yield protected(results)

    def drop(self) -> Iterator[Figure]:
        slow = f"{1000 * self._gbit / LINK_GBIT:g}Mbit"
        words = f"--guests {self._half} --writers {self._half}:records --link-drop {slow}:2:4 --seconds 10"
        results = self._run("drop", words + " --sample-seconds 0.5")
        back = results["link_drop"]["p99_back_seconds"]
        yield protected(results)
        yield at_most("p99 back", math.inf if back is None else back, 2, " s")
        for group in ("matchers", "writers"):
            yield Figure(f"{group}' longest wait {worst_wait(results[group], 'max_ms'):.0f} ms")

    def _refill(self, name: str, sizes: str) -> Json:
        return self._run(name, f"{sizes} --witness-hosts 2 --refill standby --refill witness --seconds 1")

    def fill_one(self) -> Iterator[Figure]:
        """A neighbour shares the link and the new replica's host. Its p99 is that of 9 in 10 slices."""
        mib = 16384 * self._half // 10
        results = self._refill("fill-one", f"--guests 2 --first-resident {mib}MiB --memory {mib + 2048}MiB")
        yield from refill_times(f"{mib} MiB", results, 10)
        series = results["matchers"]["matcher1"]["series"]
        usual = statistics.median(slices_between(series, "p99_ms", 0, results["refills"][0]["at_seconds"]))
        for refill in results["refills"]:
            began = refill["at_seconds"]
            p99s = slices_between(series, "p99_ms", began + DROP_SECONDS, began + refill["seconds"])
            if not p99s:
                yield Figure(f"the {refill['role']}'s resync was too short to judge a neighbour by")
                continue
            label = f"beside the {refill['role']}'s, a neighbour's p99"
            yield at_most(label, sorted(p99s)[len(p99s) * 9 // 10], 2 * usual, " ms")
            yield Figure(f"in its worst 100 ms {max(p99s):.3g} ms")

    def fill_rack(self) -> Iterator[Figure]:
        guests = 2 * self._half
        results = self._refill("fill-rack", f"--guests {guests} --resident 1GiB")
        return refill_times(f"{guests} x 1 GiB", results, guests * GIB * 8 / (0.9 * self._gbit * 1e9))


CASES: dict[str, Callable[[Cases], Iterable[Figure]]] = {
    "records": Cases.records,
    "noise": Cases.noise,
    "witnesses": Cases.witnesses,
    "neighbours": Cases.neighbours,
    "drop": Cases.drop,
    "fill-one": Cases.fill_one,
    "fill-rack": Cases.fill_rack,
}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = Parser(
        prog="bench/link",
        description="Checks how a rack shares its link. Other options go to bench/rack. Needs root.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("--case", choices=CASES, action="append", help="only this one; may be repeated")
    add("--scale", type=positive, default=1, help="of the link and the guests: 0.2 is 4 guests on 5Gbit")
    add("--seconds", type=positive, default=8, help="the measured time of a steady case (default 8)")
    add("--log-limit", metavar="SIZE", help="of each witness (default: what memory allows, up to 4GiB)")
    add("--results", type=Path, metavar="DIR", help="keep each run's full results here")
    return parser.parse_known_args()


def judge(case: Callable[[Cases], Iterable[Figure]], cases: Cases) -> list[Figure]:
    try:
        return list(case(cases))
    except Failure as failure:
        return [Figure(str(failure), met=False)]


def main(scope: ExitStack) -> None:
    arguments, rack_words = parse_arguments()
    parse_options(rack_words)  # a bad option fails now, and not once for each case
    if arguments.results:
        arguments.results.mkdir(parents=True, exist_ok=True)
    cases = Cases(scope, arguments, rack_words)
    missed = []
    for name in arguments.case or CASES:
        figures = judge(CASES[name], cases)
        met = all(figure.met for figure in figures)
        texts = (figure.text if figure.met else f"!{figure.text}" for figure in figures)
        print(f"{name:<10} {'met' if met else 'MISSED':<6} {'; '.join(texts)}", flush=True)
        if not met:
            missed.append(name)
    if missed:
        raise Failure(f"missed: {', '.join(missed)}")
