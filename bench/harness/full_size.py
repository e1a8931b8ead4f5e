"""The cases of bench/full-size: one large matcher under load, and what is done to it in turn."""

import argparse
import math
import os
import re
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from harness.control import SLOW_SECONDS, Workload
from harness.experiment import Experiment
from harness.load import SLICE_SECONDS, UNTIL_STOPPED, Load, merged_quantiles, slices_between
from harness.local_cluster import GATEWAYS, LocalCluster
from harness.options import DEFAULT_BIN, Parser, positive, positive_count
from harness.options import parse_options as rack_options
from harness.probe import Probe
from harness.processes import Process, program, run, signal_group
from harness.rates import MIB, disk_rates, loopback_rate
from harness.room import available_memory, quantity
from harness.scope import Failure, Json, progress, temporary_directory, wait_for

FULL_MIB = 14 * 1024
NOISE_MIB = 4096  # beside a matcher of FULL_MIB
NOISE_RATE = 300e6
PLACES = {"primary": "host1", "standby": "host2", "witness": "host3"}
POLL_SECONDS = 0.05
MOST_SHARING = 20
SPARE_IMAGES = 2.5  # of guests that share a standby: a failover makes two more for a while

Span = tuple[float, float]  # in seconds of the client's run


@dataclass(frozen=True)
class Row:
    label: str
    target: str  # at full size
    value: Callable[[Json], float]  # of the client's results
    unit: str = "s"
    moves_image: bool = False  # so its rate says something
    span: Span | None = None  # in which the clients' p99 is of interest
    remark: str = ""


def longest_wait(results: Json, span: Span) -> float:
    """Of the requests that were due then, in seconds."""
    waits = slices_between(results["pooled"]["series"], "max_ms", span[0] - SLICE_SECONDS, span[1])
    return max(waits, default=0) / 1000


def p99_ms(results: Json, span: Span) -> float:
    return float(merged_quantiles(results["second_histograms"][int(span[0]): math.ceil(span[1])])["p99_ms"])


def unprotected_share(before: Json, after: Json, seconds: float) -> str:
    """Between two rows of `ccr status`. A replica that lags would flatter any figure."""
    lapse = (after.get("unprotected_us", 0) - before.get("unprotected_us", 0)) / 1e6
    return f"UNPROTECTED for {100 * lapse / seconds:.2f}%" if lapse else ""


def has_ended(pid: int) -> bool:
    """With all its threads, and so with its memory."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


class Cluster:
    """Five hosts of `ccr up`, which can be killed and started again."""

    def __init__(self, scope: ExitStack, options: argparse.Namespace) -> None:
        self.folder = temporary_directory(scope, options.data)
        self._scope = scope
        self._local = LocalCluster(scope, program(options.bin, "ccr"), self.folder, ["--hosts", 5])
        self._started: dict[str, Process] = {}
        self.control = self._local.control
        self.ports = self._local.workload_ports
        self.hosts = [f"host{number}" for number in range(1, 6)]

    def ccr(self, verb: str, *arguments: object) -> str:
        return run(self.control.command(verb, *arguments), SLOW_SECONDS)

    def has_flag(self, verb: str, flag: str) -> bool:
        return flag in run([self.control.program, verb, "--help"])

    def pid(self, host: str) -> int:
        return self._started[host].pid if host in self._started else int(self._local.process(host)["pid"])

    def manifest_time(self, host: str) -> int:
        """When that host's newest witness last got a new image."""
        return max(path.stat().st_mtime_ns for path in self.folder.glob(f"*/{host}/witness/*/manifest"))

    def witness_disk(self, host: str) -> int:
        """The bytes that its witnesses' files take."""
        total = 0
        for path in self.folder.glob(f"*/{host}/witness/*/*"):
            with suppress(FileNotFoundError):
                total += 512 * path.stat().st_blocks
        return total

    def written_bytes(self, host: str) -> int:
        """Linux counts a buffered write as its whole folio, and so each note as the notary's whole file.
        Once that has left the cache, a note counts as the one page that the disk gets."""
        for path in self.folder.glob(f"*/{host}/notary"):
            with path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        counts = Path(f"/proc/{self.pid(host)}/io").read_text()
        return int(re.findall(r"^write_bytes: (\d+)", counts, re.MULTILINE)[0])

    def kill(self, host: str, number: int = signal.SIGKILL) -> None:
        signal_group(self.pid(host), number)

    def await_end(self, host: str) -> None:
        wait_for(f"{host} to end", lambda: has_ended(self.pid(host)), 60, 0.01)

    def start(self, host: str, *flags: str) -> None:
        words = [word for word in self._local.process(host)["argv"] if word != "--take-over"]
        self._started[host] = Process(self._scope, host, [*words, *flags], self.folder)

    def await_hosts(self) -> None:
        def all_answer() -> bool:
            return self.ccr("status", "--hosts").count(" up ") >= len(self.hosts)

        wait_for("the hosts", all_answer, 60, 0.2)


class Cases:
    """Each public method is a case. It begins and ends with the matcher protected."""

    def __init__(self, scope: ExitStack, options: argparse.Namespace, cluster: Cluster) -> None:
        self._options = options
        self._cluster = cluster
        self._matcher = program(options.bin, "ccr-matcher")
        self._memory_mib = options.memory_mib
        command = [self._matcher, "--open", "--prefill", f"{options.mib}MiB"]
        cluster.control.create(Workload("book", cluster.ports[0], f"{self._memory_mib}MiB", command), PLACES)
        client = [program(options.bin, "ccr-load"), "--rate", options.rate, "--seconds", UNTIL_STOPPED]
        client += ["--warm-up", 1, "--timeout", SLOW_SECONDS]
        self.load = Load(scope, client, GATEWAYS[:1], cluster.ports[:1], cluster.folder)
        self.steady = self.rest()

    def rest(self) -> Span:
        """Waits until no copy is being filled, and then for some whole seconds of the client's run."""
        wait_for("protection", lambda: self._is_protected() and not self._row().get("resync"), SLOW_SECONDS)
        start = math.ceil(max(0, self._now()))
        time.sleep(start + self._options.rest - self._now())
        return start, start + self._options.rest

    def _now(self) -> float:
        return time.time() - self.load.start_unix

    def _row(self) -> Json:
        return self._cluster.control.status()["book"]

    def _is_protected(self) -> bool:
        return bool(self._row()["state"] == "protected")

    def _timed(self, verb: str, *arguments: object) -> Span:
        began = self._now()
        progress(self._cluster.ccr(verb, *arguments).strip().rpartition("\n")[2])
        return began, self._now()

    def _pause(self, label: str, target: str, verb: str, *arguments: object) -> Iterator[Row]:
        span = self._timed(verb, "book", "--timeout", f"{SLOW_SECONDS}s", *arguments)
        yield Row(f"{label}: clients' pause", target, lambda results: longest_wait(results, span))
        yield Row(f"{label}: the whole command", "", lambda _: span[1] - span[0], moves_image=True)

    def _duration(self, label: str, target: str, verb: str, *arguments: object) -> Row:
        before = self._row()
        span = self._timed(verb, *arguments)
        remark = unprotected_share(before, self._row(), span[1] - span[0])
        return Row(label, target, lambda _: span[1] - span[0], moves_image=True, span=span, remark=remark)

    def _until_protected(self, began: float, has_changed: Callable[[Json], bool]) -> Span:
        """Polls until the workload is protected, once it has shown the change."""
        wait_for("the change", lambda: has_changed(self._row()), SLOW_SECONDS, 0.005)
        wait_for("protection", self._is_protected, SLOW_SECONDS, POLL_SECONDS)
        return began, self._now()

    def standby(self) -> Iterator[Row]:
        host, began = self._row()["standby"], self._now()
        self._cluster.kill(host)
        span = self._until_protected(began, lambda row: bool(row["standby"] != host))
        self._cluster.await_end(host)
        self._cluster.start(host)
        self._cluster.await_hosts()
        label = "a new standby, until protected"
        yield Row(label, "6, or 2.5 on 32 cores", lambda _: span[1] - span[0], moves_image=True, span=span)

    def switchover(self) -> Iterator[Row]:
        term, began = self._row()["term"], self._now()
        self._cluster.ccr("switchover", "book")
        span = self._until_protected(began, lambda row: bool(row["term"] > term))
        yield Row("a switchover, until protected", "1", lambda _: span[1] - span[0], span=span)

    def restart(self) -> Iterator[Row]:
        host, began = self._row()["standby"], self._now()
        takes_over, old = self._cluster.has_flag("host", "--take-over"), self._cluster.pid(host)
        if takes_over:
            self._cluster.start(host, "--take-over")
        else:
            self._cluster.kill(host, signal.SIGTERM)
            self._cluster.await_end(host)
            self._cluster.start(host)
        span = self._until_protected(began, lambda row: row["state"] != "protected" or has_ended(old))
        self._cluster.await_hosts()
        label = f"the standby's daemon {'is taken over' if takes_over else 'restarts'}, until protected"
        yield Row(label, "1", lambda _: span[1] - span[0], span=span)

    def upgrade(self) -> Iterator[Row]:
        other = self._options.bin.resolve() / "ccr-matcher-next"
        if other.exists():
            return self._pause("upgrade to changed code", "1", "upgrade", "--", other, "--open")
        return self._pause("upgrade to the same file", "1", "upgrade", "--", self._matcher, "--open")

    def convert(self) -> Iterator[Row]:
        flags = ["--convert"] if self._cluster.has_flag("upgrade", "--convert") else []
        flags += ["--", str(self._matcher), "--open"]
        return self._pause("upgrade to a changed layout", "", "upgrade", *flags)

    def resize(self) -> Iterator[Row]:
        self._memory_mib += self._memory_mib // 8
        return self._pause("resize", "0.2", "resize", "--memory", f"{self._memory_mib}MiB")

    def verify(self) -> Iterator[Row]:
        yield self._duration("verify", "8", "verify", "book")

    def backup(self) -> Iterator[Row]:
        cluster, path = self._cluster, self._cluster.folder / "book.ccr"
        yield self._duration("backup", "16", "backup", "book", path)
        self.rest()  # a p99 is of whole seconds
        flags = ["--port", cluster.ports[1], "--from", path]
        yield self._duration("create --from", "16", "create", "copy", *flags)
        self.rest()
        cluster.control.verify("copy")
        cluster.ccr("delete", "copy", "--yes")
        path.unlink()

    def power_cut(self) -> Iterator[Row]:
        """The gateway keeps its clients, and their longest wait ends with the first reply."""
        cluster, cut = self._cluster, self._now()
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in cluster.hosts:
                cluster.kill(host, number)
        for host in cluster.hosts:
            cluster.await_end(host)
        started = self._now()
        for host in cluster.hosts:
            cluster.start(host)
        span = self._until_protected(cut, lambda row: bool(row["state"] != "protected"))

        def first_reply(results: Json) -> float:
            return longest_wait(results, span) - (started - cut)

        yield Row("a power cut: the hosts' start to the first reply", "8", first_reply, moves_image=True)

    def log_cycle(self) -> Iterator[Row]:
        """From one new image on the far witness to the next, which takes ten minutes at full size."""
        cluster, host = self._cluster, self._row()["witness"]
        disk = [cluster.witness_disk(host)]

        def is_newer_than(manifest_time: int) -> bool:
            disk.append(cluster.witness_disk(host))
            return cluster.manifest_time(host) != manifest_time

        def at_next_image() -> tuple[int, int]:
            last = cluster.manifest_time(host)
            wait_for("a new image", lambda: is_newer_than(last), 2 * SLOW_SECONDS, 0.2)
            if (row := self._row())["witness"] != host:
                raise Failure(f"the witness on {host} was replaced")
            return cluster.written_bytes(host), row["witness_bytes"]

        first, last = at_next_image(), at_next_image()
        ratio = (last[0] - first[0]) / (last[1] - first[1])
        yield Row("matcher: a witness's bytes for a byte of entries", "1.5", lambda _: ratio, unit="")
        yield Row("matcher: a witness's files, at most", "", lambda _: max(disk) / 1e9, unit="GB")


MATCHER_CASES: dict[str, Callable[[Cases], Iterable[Row]]] = {
    "verify": Cases.verify,
    "switchover": Cases.switchover,
    "restart": Cases.restart,
    "standby": Cases.standby,
    "upgrade": Cases.upgrade,
    "convert": Cases.convert,
    "resize": Cases.resize,
    "backup": Cases.backup,
    "power-cut": Cases.power_cut,
    "log-cycle": Cases.log_cycle,
}


def show(label: str, value: float, unit: str, target: str, remarks: Iterable[str] = ()) -> None:
    remark = "; ".join(filter(None, [target and f"target {target}", *remarks]))
    print(f"{label:<52}{value:8.2f} {unit:<5}{remark}".rstrip(), flush=True)


def run_matcher(scope: ExitStack, options: argparse.Namespace, names: list[str], rates: Json) -> None:
    cluster = Cluster(scope, options)
    progress(f"creating a matcher of {options.mib} MiB")
    cases = Cases(scope, options, cluster)
    rows: list[Row] = []
    for name in names:
        progress(name)
        rows += MATCHER_CASES[name](cases)
        cases.rest()
    cases.load.stop()
    results = cases.load.results()
    if results["errors"]:
        raise Failure(f"wrong or missing answers: {results['errors']}")
    cluster.control.verify("book")

    steady = p99_ms(results, cases.steady)
    show("steady p99", steady, "ms", "")
    for row in rows:
        value, remarks = row.value(results), []
        if row.moves_image:
            rate = options.mib * MIB / max(value, 1e-3)
            remarks.append(f"{rate / rates['link']:.2f} of the link, {rate / rates['read']:.2f} of the disk")
        if row.span:
            remarks.append(f"p99 x{p99_ms(results, row.span) / steady:.1f}")
        show(row.label, value, row.unit, row.target, [*remarks, row.remark])


def run_noise(scope: ExitStack, options: argparse.Namespace) -> None:
    """The guest's size, and not its rate, follows --size."""
    cluster, mib = Cluster(scope, options), max(16, NOISE_MIB * options.mib // FULL_MIB)
    flags = ["--kind=noise", f"--rate={options.noise_rate:.0f}", f"--resident={mib}MiB"]
    command = [program(options.bin, "ccr-writer"), *flags]
    progress(f"noise over {mib} MiB")
    cluster.control.create(Workload("noise", cluster.ports[0], f"{mib * 9 // 8 + 64}MiB", command), PLACES)
    probe = Probe(scope, GATEWAYS[0], cluster.ports[:1], cluster.folder)
    began, before = time.time(), cluster.control.status()["noise"]
    written = cluster.written_bytes(PLACES["witness"])
    time.sleep(options.noise_seconds)
    ended, after = time.time(), cluster.control.status()["noise"]
    written = cluster.written_bytes(PLACES["witness"]) - written
    longest = probe.results(began, ended)[0]["latency"]["max_ms"]
    if (before["term"], before["witness"]) != (after["term"], after["witness"]):
        raise Failure(f"the noise guest's copies moved: {after['reason']}")
    cluster.control.wait_until_protected()
    cluster.control.verify("noise")

    remarks = [f"longest wait {longest:.0f} ms", unprotected_share(before, after, ended - began)]
    rate = (after["dirty_bytes"] - before["dirty_bytes"]) / (ended - began)
    show(f"noise over {mib} MiB", rate / 1e6, "MB/s", f"{options.noise_rate / 1e6:.0f}", remarks)
    entries = max(1, after["witness_bytes"] - before["witness_bytes"])
    show("noise: a witness's bytes for a byte of entries", written / entries, "", "1.5")
    show("noise: a witness's files", cluster.witness_disk(PLACES["witness"]) / 1e9, "GB", "")


def run_shared(scope: ExitStack, options: argparse.Namespace) -> None:
    """A rack of as many guests as memory holds, through a burst, a primary's death and the standby's."""
    guests = options.guests or min(MOST_SHARING, int(available_memory() / options.size - SPARE_IMAGES) // 2)
    if guests < 1:
        raise Failure("there is too little memory for a guest and its standby: lower --size")
    words = [f"--bin={options.bin}", f"--guests={guests}", f"--rate={options.rate}"]
    words += [f"--resident={options.mib}MiB", f"--memory={options.memory_mib}MiB"]
    words += ["--seconds=3", f"--warm-up={options.rest}"]
    words += [f"--witness-dir={temporary_directory(scope, options.data)}"]

    def run_rack(*more: str) -> Json:
        with scope.enter_context(ExitStack()) as inner:
            outcome = Experiment(inner, rack_options([*words, *more])).run()
        if outcome["errors"]:
            raise Failure(outcome["errors"][0])
        return outcome

    results = run_rack("--burst", "--fault=kill")
    label, (failover,) = f"{guests} on one standby", results["failovers"]
    burst = results["bursts"][0]
    show(f"{label}: p99 in a burst", p99_ms(results["load"], (burst, burst + 1)), "ms", "")
    show(f"{label}: a primary dies, its pause", failover["pause_ms"] / 1000, "s", "1")
    show(f"{label}: then until protected", failover["all_protected_seconds"], "s", "")
    (refill,) = run_rack("--refill=standby")["refills"]  # on a new rack: a failover moves a standby away
    if refill["workloads"] != guests:
        raise Failure(f"only {refill['workloads']} guests shared the standby that was killed")
    show(f"{label}: that dies, until all are protected", refill["seconds"], "s", "")


OTHER_CASES = {"noise": run_noise, "shared": run_shared}


def size(text: str) -> float:
    if not quantity(text):
        raise argparse.ArgumentTypeError(f"'{text}' should be like 1.4GiB")
    return quantity(text)


def parse_options() -> argparse.Namespace:
    parser = Parser(prog="bench/full-size", description="Times what depends on a guest's size.")
    add = parser.add_argument
    add("--size", type=size, default=FULL_MIB * MIB, help="the matcher's prefill (14GiB, which needs 64 GiB)")
    cases = [*MATCHER_CASES, *OTHER_CASES]
    add("--case", choices=cases, action="append", help="only this one; may be repeated. `shared` needs root")
    add("--guests", type=positive_count, help="that share a standby (as many as memory holds, up to 20)")
    add("--bin", type=Path, default=DEFAULT_BIN, help="where the built programs are, of 0.4.0 or later")
    add("--data", type=Path, help="where the witnesses write (the temporary folder)")
    add("--rate", type=positive, default=25_000, help="requests a second (25000)")
    add("--rest", type=positive_count, default=3, help="seconds between cases (3)")
    add("--noise-rate", type=size, default=NOISE_RATE, help="what the noise guest writes a second (300MB)")
    add("--noise-seconds", type=positive, default=120, help="for how long (120)")
    options = parser.parse_args()
    options.mib = max(1, round(options.size / MIB))
    options.memory_mib = max(options.mib * 8 // 7, options.mib + 256)
    return options


def main(scope: ExitStack) -> None:
    options = parse_options()
    names = options.case or [*MATCHER_CASES, *OTHER_CASES]
    sample_mib = min(options.mib, 1024)
    write, read = disk_rates(temporary_directory(scope, options.data), sample_mib)
    rates = {"read": read, "link": loopback_rate(4 * sample_mib)}
    print(
        f"{options.mib} MiB. The disk writes {write / 1e9:.2f} GB/s and reads {read / 1e9:.2f}. "
        f"The link, loopback, carries {rates['link'] / 1e9:.2f}.",
        flush=True,
    )
    if matcher_names := [name for name in names if name in MATCHER_CASES]:
        with scope.enter_context(ExitStack()) as inner:
            run_matcher(inner, options, matcher_names, rates)
    for name in filter(OTHER_CASES.__contains__, names):
        with scope.enter_context(ExitStack()) as inner:
            OTHER_CASES[name](inner, options)
