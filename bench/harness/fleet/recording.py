"""What each machine records during a run, as one compressed JSON file for each command."""

import gzip
import json
import os
import re
import time
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.control import ROLES, Control
from harness.fleet.layout import Book, Layout
from harness.processes import Command, Process, last_line
from harness.scope import Failure, Json, temporary_directory

SUFFIX = ".json.gz"
END_SECONDS = 300  # for the last answers and the final checks
NAP_SECONDS = 0.02
STATUS_FIELDS = ("state", "reason", "term", *ROLES, "witnesses", "notaries")
COUNTER_FIELDS = "state term epoch dirty_bytes wire_bytes unprotected_us holding_us lag_count".split()
WAIT_FIELDS = ("primary", "waits")


def save(path: Path, content: Json) -> None:
    path.with_name(path.name + SUFFIX).write_bytes(gzip.compress(json.dumps(content).encode()))


def read_all(folders: Iterable[Path], prefix: str) -> list[Json]:
    paths = sorted(path for folder in folders for path in folder.rglob(f"{prefix}*{SUFFIX}"))
    return [json.loads(gzip.decompress(path.read_bytes())) for path in paths]


def drive(
    scope: ExitStack, command: Command, layout: Layout, books: Sequence[Book], seconds: float, floor: bool
) -> Json:
    """Runs a ccr-load for each book. Keeps each one's longest waits, and its histogram of each second."""
    folder = temporary_directory(scope)
    clients = {}
    for book in books:
        targets = [layout.address_of(book.primary)] if floor else layout.gateways_of(book)
        flags = [f"--gateways={','.join(targets)}", f"--ports={book.port}", f"--seed={book.seed}"]
        clients[book] = Process(scope, book.name, [*command, *flags, f"--json={folder / book.name}"], folder)
    kept: Json = {"books": {}, "errors": []}
    for book, client in clients.items():
        client.wait(seconds + END_SECONDS)
        if not (text := (folder / book.name).read_text()):
            kept["errors"].append(f"{book.name}: {last_line(client.output())}")
            continue
        results = json.loads(text)
        pooled = results["pooled"]
        kept["errors"] += [f"{book.name}: {error}" for error in results["errors"]]
        kept["books"][book.name] = {
            "series": {column: pooled["series"][column] for column in ("max_ms", "answered")},
            "second_histograms": results["second_histograms"],
            **{key: pooled[key] for key in ("latency", "worst_second", "send_lag", "reconnects")},
        }
        kept["start_unix"] = results["start_unix"]
    return kept


def machine_counters(interface: str) -> Json:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, _idle, _iowait, irq, softirq, steal = ticks
    statistics = Path("/sys/class/net") / interface / "statistics"
    kib = dict(re.findall(r"^(\w+):\s+(\d+)", Path("/proc/meminfo").read_text(), re.MULTILINE))
    disks = [(one.parent / "stat").read_text().split() for one in Path("/sys/block").glob("*/device")]
    return {
        "unix": time.time(),
        "cpu_seconds": (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK"),
        "user_seconds": (user + nice) / os.sysconf("SC_CLK_TCK"),
        "stolen_seconds": steal / os.sysconf("SC_CLK_TCK"),
        "received_bytes": int((statistics / "rx_bytes").read_text()),
        "sent_bytes": int((statistics / "tx_bytes").read_text()),
        "written_bytes": 512 * sum(int(disk[6]) for disk in disks),
        "disk_seconds": sum(int(disk[9]) for disk in disks) / 1000,
        "received_packets": int((statistics / "rx_packets").read_text()),
        "used_bytes": 1024 * (int(kib["MemTotal"]) - int(kib["MemAvailable"])),
    }


def longest_stall_ms(seconds: float) -> float:
    """Naps for that long. Returns how late it woke at worst."""
    longest = 0.0
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        time.sleep(NAP_SECONDS)
        longest = max(longest, time.monotonic() - began - NAP_SECONDS)
    return round(1000 * longest, 1)


def sample_machine(address: str, interface: str, until_unix: float) -> Json:
    samples = [{**machine_counters(interface), "stall_ms": 0.0}]
    while time.time() < until_unix:
        stall_ms = longest_stall_ms(1)
        samples.append({**machine_counters(interface), "stall_ms": stall_ms})
    return {"address": address, "cores": os.cpu_count(), "samples": samples}


def pick(row: Json, fields: Iterable[str]) -> Json:
    """0.4.0 lacks some."""
    return {field: row[field] for field in fields if field in row}


def watch_status(control: Control, until_unix: float, interval: float) -> Json:
    """Keeps each workload's changes and counters, and how long each `ccr status` took."""
    kept: Json = {"changes": {}, "counters": [], "status_seconds": []}
    while (began := time.time()) < until_unix:
        with suppress(Failure):
            status = control.status()
            now = time.time()
            kept["status_seconds"].append((began, now - began))
            for name, row in status.items():
                changes = kept["changes"].setdefault(name, [])
                fields = pick(row, STATUS_FIELDS)
                if not changes or changes[-1][1] != fields:
                    changes.append((now, fields))
            rows = {name: pick(row, [*COUNTER_FIELDS, *WAIT_FIELDS]) for name, row in status.items()}
            kept["counters"].append(((began + now) / 2, rows))
        time.sleep(max(0.1, began + interval - time.time()))
    return kept
