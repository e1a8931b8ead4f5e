"""The command line of bench/rack. Results are compared across versions, so options keep their meaning."""

import argparse
import re
import shlex
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from harness.monitor import LEAST_PROTECTED_PERCENT
from harness.scope import Failure

DEFAULT_BIN = Path(__file__).resolve().parents[2] / "build" / "release" / "bin"
NUMBER = r"\d+(?:\.\d+)?"
BIT_RATE = NUMBER + "[MG]bit"
SLOW_SETTLE_SECONDS = 5
USUAL_SYNC_MS = 0.5


@dataclass(frozen=True)
class WriterGroup:
    count: int
    kind: str
    rate: str


@dataclass(frozen=True)
class LinkDrop:
    rate: str
    at: float
    seconds: float


@dataclass(frozen=True)
class Fault:
    kind: str
    count: int


@dataclass(frozen=True)
class Slowdown:
    whom: str
    how: str
    amount: float
    at: int


@dataclass(frozen=True)
class Options:
    bin: Path
    load_bin: Path | None
    guests: int
    memory: str
    resident: str
    first_resident: str | None
    stores: str
    epoch: str | None
    floor: bool
    writers: list[WriterGroup]
    writers_start_with_load: bool
    rate: float
    calibrate: float | None
    seconds: float
    warm_up: float
    seed: int
    burst: bool
    closed_loop: int | None
    load_arg: list[str]
    link: str
    no_uplink_flag: bool
    witness_dir: Path
    sized_disks: bool
    sync_ms: float | None
    spare_hosts: int
    witness_hosts: int
    witnesses_behind_link: bool
    gateways: int
    host_arg: list[str]
    gateway_arg: list[str]
    link_drop: LinkDrop | None
    freeze_standby: tuple[float, float] | None  # when, and for how long
    fault: Fault | None
    slow: Slowdown | None
    refill: list[str]
    soak: float | None
    tries: int
    in_bursts: bool
    least_protected: float
    sample_seconds: float
    json: Path | None
    plot: Path | None
    logs: Path | None


class Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise Failure(message)


def split_all(texts: Iterable[str]) -> list[str]:
    return [word for text in texts for word in shlex.split(text)]


def match(pattern: str, text: str, example: str) -> re.Match[str]:
    found = re.fullmatch(pattern, text)
    if not found:
        raise argparse.ArgumentTypeError(f"'{text}' should be like {example}")
    return found


def count(text: str) -> int:
    return int(match(r"\d+", text, "0 or 20")[0])


def positive_count(text: str) -> int:
    return int(match(r"[1-9]\d*", text, "1 or 20")[0])


def number(text: str) -> float:
    return float(match(NUMBER, text, "0 or 2.5")[0])


def positive(text: str) -> float:
    return float(match(r"(?=.*[1-9])" + NUMBER, text, "2.5")[0])


def bit_rate(text: str) -> str:
    return match(BIT_RATE, text, "25Gbit")[0]


def writer_group(text: str) -> WriterGroup:
    found = match(r"([1-9]\d*):([a-z-]+)(?::([\w.]+))?", text, "10:noise or 10:noise:600MB")
    return WriterGroup(int(found[1]), found[2], found[3] or "300MB")


def link_drop(text: str) -> LinkDrop:
    found = match(f"({BIT_RATE}):({NUMBER})s?:({NUMBER})s?", text, "1Gbit:10:5")
    return LinkDrop(found[1], float(found[2]), float(found[3]))


def span(text: str) -> tuple[float, float]:
    found = match(f"({NUMBER})s?:({NUMBER})s?", text, "10:1")
    return float(found[1]), float(found[2])


def fault(text: str) -> Fault:
    found = match(r"(kill|freeze|silent)(?::([1-9]\d*))?", text, "kill, freeze, silent or kill:20")
    return Fault(found[1], int(found[2] or 1))


def slowdown(text: str) -> Slowdown:
    whom, how = "primary|standby|witness|wandering|all", "cpu|cores|sync|stall"
    found = match(rf"({whom}):({how})=({NUMBER})(?::([1-9]\d*))?", text, "witness:sync=20 or all:cpu=40:10")
    if found[2] == "cpu" and float(found[3]) >= 100:
        raise argparse.ArgumentTypeError("a host can lose only under 100% of its CPU")
    return Slowdown(found[1], found[2], positive(found[3]), int(found[4] or 5))


def directory(text: str) -> Path:
    return Path({"disk": "/var/tmp", "tmpfs": "/dev/shm"}.get(text, text)).resolve()


def add_guest_options(parser: Parser) -> None:
    add = parser.add_argument_group("guests").add_argument
    add("--bin", type=Path, default=DEFAULT_BIN, metavar="DIR", help="where the built programs are")
    add("--guests", type=count, default=20, metavar="N", help="matchers (default 20)")
    add("--memory", default="16GiB", metavar="SIZE", help="each guest's region (default 16GiB)")
    add("--resident", default="1GiB", metavar="SIZE", help="how much of it is filled (default 1GiB)")
    add("--first-resident", metavar="SIZE", help="the same, for the first matcher alone")
    add(
        "--stores",
        choices=("plain", "declared", "faults"),
        default="plain",
        help="the matcher's: instrumented; or built without the pass, with ccr_store or with faults alone",
    )
    add("--epoch", metavar="fixed:25ms", help="classic Remus epochs")
    add("--floor", action="store_true", help="run the matchers with no replication")
    add(
        "--writers",
        type=writer_group,
        action="append",
        default=[],
        metavar="N:KIND[:RATE]",
        help="add dense guests that each dirty RATE a second (default 300MB); may be repeated",
    )
    add("--writers-start-with-load", action="store_true", help="and not as soon as they are created")


def add_load_options(parser: Parser) -> None:
    add = parser.add_argument_group("load").add_argument
    add("--load-bin", type=Path, metavar="DIR", help="where ccr-load is, if not in --bin")
    add("--rate", type=positive, default=25_000, help="requests a second for each matcher (default 25000)")
    add(
        "--calibrate",
        type=positive,
        nargs="?",
        const=300,
        metavar="MB",
        help="first raise the rate until each matcher dirties this many MB/s (default 300)",
    )
    add("--seconds", type=positive, default=60, help="the measured time (default 60)")
    add("--warm-up", type=number, default=7, metavar="SECONDS", help="the time before it (default 7)")
    add("--seed", type=count, default=1)
    add("--burst", action="store_true", help="all matchers get 4x for 200 ms, at 2 s and every 5 s after")
    add(
        "--closed-loop",
        type=positive_count,
        nargs="?",
        const=4096,
        metavar="N",
        help="find the highest rate, with N requests in flight for each matcher (default 4096)",
    )
    add("--load-arg", action="append", default=[], metavar="WORDS", help="as in --load-arg='--threads 4'")


def add_cluster_options(parser: Parser) -> None:
    add = parser.add_argument_group("cluster").add_argument
    add("--link", type=bit_rate, default="25Gbit", metavar="RATE", help="to the standby (default 25Gbit)")
    add("--no-uplink-flag", action="store_true", help="do not tell the standby that rate")
    add(
        "--witness-dir",
        type=directory,
        default="disk",
        metavar="DIR",
        help="disk (/var/tmp, the default), tmpfs (/dev/shm) or a directory",
    )
    add("--sized-disks", action="store_true", help="each host gets one there, as small as the manual allows")
    add("--sync-ms", type=positive, metavar="MS", help="each host gets a disk whose syncs take that long")
    add("--spare-hosts", type=count, default=0, metavar="N", help="idle hosts for a primary or a witness")
    add(
        "--witness-hosts",
        type=count,
        default=0,
        metavar="N",
        help="hosts that only witness (default: each witness is on the next primary's host)",
    )
    add("--witnesses-behind-link", action="store_true", help="put those hosts (at least one) by the standby")
    add("--gateways", type=count, default=0, metavar="N", help="(default 0: each guest has an address)")
    add("--host-arg", action="append", default=[], metavar="WORDS", help="added to every `ccr host`")
    add("--gateway-arg", action="append", default=[], metavar="WORDS", help="added to every `ccr gateway`")


def add_fault_options(parser: Parser) -> None:
    group = parser.add_argument_group("faults")
    add = group.add_mutually_exclusive_group().add_argument
    add("--link-drop", type=link_drop, metavar="RATE:AT:FOR", help="slow the link, unannounced; in seconds")
    add("--freeze-standby", type=span, metavar="AT:FOR", help="stop the standby's host; in seconds")
    add(
        "--fault",
        type=fault,
        metavar="kill|freeze|silent[:COUNT]",
        help="hit the hosts of COUNT primaries at once; in a silent death the machine sends nothing more",
    )
    add(
        "--slow",
        type=slowdown,
        metavar="WHOM:HOW[:AT]",
        help="from second AT (default 5), slow the host of the first guest's primary, standby or witness; or "
        "all hosts; or with wandering, the host of any witness, drawn each second. HOW is cpu=PERCENT "
        "stolen, cores=QUOTA, sync=MS for each, or stall=MS of its disk in each second",
    )
    add(
        "--refill",
        choices=("standby", "witness"),
        action="append",
        default=[],
        help="kill the first guest's replica's host, and time the resyncs; may be repeated",
    )
    add(
        "--soak",
        type=positive,
        metavar="SECONDS",
        help="archive a matcher, take a backup and fail its host this often, and check that nothing grows",
    )
    group.add_argument(
        "--tries",
        type=positive_count,
        default=1,
        metavar="N",
        help="how many times; the run lasts until the last is over",
    )
    group.add_argument("--in-bursts", action="store_true", help="each --fault comes in a burst of --burst")


def add_output_options(parser: Parser) -> None:
    add = parser.add_argument_group("output").add_argument
    add(
        "--least-protected",
        type=number,
        default=LEAST_PROTECTED_PERCENT,
        metavar="PERCENT",
        help="fail a run without faults if a workload was protected for less of it (default %(default)s)",
    )
    add("--sample-seconds", type=positive, default=2, help="between samples of status and memory (default 2)")
    add("--json", type=Path, metavar="FILE", help="write the full results")
    add("--plot", type=Path, metavar="FILE", help="write an SVG plot of latency over time")
    add("--logs", type=Path, metavar="DIR", help="keep every process's log in a new directory below this")


def check(options: Options) -> None:
    if not options.guests and not options.writers:
        raise Failure("there is nothing to run: give --guests or --writers")
    if not options.guests and (options.calibrate or options.burst or options.closed_loop):
        raise Failure("--calibrate, --burst and --closed-loop need matchers")
    if options.floor and (options.writers or options.calibrate or options.fault or options.link_drop):
        raise Failure("--floor goes with none of --writers, --calibrate, --fault and --link-drop")
    if options.soak and (options.floor or not options.guests or options.soak >= options.seconds):
        raise Failure("--soak needs replicated matchers, and a time within the run")
    if options.sized_disks and (options.floor or options.writers or options.witness_hosts):
        raise Failure("--sized-disks goes with none of --floor, --writers and --witness-hosts")
    if options.in_bursts and not (options.fault and options.burst):
        raise Failure("--in-bursts needs --fault and --burst")
    if options.fault and options.fault.kind == "silent" and options.gateways:
        raise Failure("--fault silent does not go with --gateways, whose hosts share a machine")
    if options.refill and (options.floor or "witness" in options.refill and options.witness_hosts < 2):
        raise Failure("--refill needs replicas, and for a witness --witness-hosts 2 or more")
    if options.closed_loop and (options.calibrate or options.burst):
        raise Failure("--closed-loop sets its own rate, so it goes with neither --calibrate nor --burst")
    if options.freeze_standby and (options.floor or not 0 < options.freeze_standby[0] < options.seconds):
        raise Failure("--freeze-standby needs a standby, and a time within the run")
    if options.link_drop and options.link_drop.at + options.link_drop.seconds >= options.seconds:
        raise Failure("--link-drop must end before --seconds does")
    if options.slow and (options.floor or not options.guests):
        raise Failure("--slow needs replicated matchers")
    if options.slow and options.slow.at + SLOW_SETTLE_SECONDS + 1 > options.seconds:
        raise Failure(f"--slow must begin over {SLOW_SETTLE_SECONDS} s before the end")
    if options.sync_ms and options.sized_disks:
        raise Failure("--sized-disks goes with neither --sync-ms nor a slow disk")
    if not options.witness_dir.is_dir():
        raise Failure(f"there is no directory {options.witness_dir}")
    for path in (options.json, options.plot):
        if path and not path.parent.is_dir():
            raise Failure(f"there is no directory {path.parent}")


def parse_options(arguments: Sequence[str]) -> Options:
    parser = Parser(
        prog="bench/rack",
        description="Protects a rack of guests on this machine, and measures "
        "what their clients see. Needs root, for its network namespaces.",
    )
    for add_options in (
        add_guest_options,
        add_load_options,
        add_cluster_options,
        add_fault_options,
        add_output_options,
    ):
        add_options(parser)
    parsed = parser.parse_args(arguments)
    if parsed.witnesses_behind_link:
        parsed.witness_hosts = max(parsed.witness_hosts, 1)
    if parsed.slow and parsed.slow.how in ("sync", "stall"):
        parsed.sync_ms = parsed.sync_ms or USUAL_SYNC_MS
    options = Options(**vars(parsed))
    check(options)
    return options
