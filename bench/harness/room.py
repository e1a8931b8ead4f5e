"""Refuses a run of bench/rack that clearly will not fit this machine's disk or memory.

The estimates are low on purpose: a run that passes may still fill either.
"""

import re
import shutil
from pathlib import Path

from harness.options import NUMBER, Options, split_all
from harness.processes import run
from harness.scope import Failure

GIB = 1 << 30
DEFAULT_LOG_LIMIT = "1GiB"
LOG_BYTES_PER_REQUEST = 200
MATCHER_STORED_PART = 0.09  # of its resident bytes, that a witness's image takes
WRITER_STORED_PARTS = {"noise": 1.0, "records": 0.2}  # and of its dirty bytes; other kinds count as nothing
WITNESSES = 2  # of each workload
LOG_FACTOR = 2  # merging or comparing a log takes as much again in scratch files
MANUAL_STORED_PART = 0.1  # a matcher's, and the next two, as docs/sizing.md has them
MANUAL_IMAGES = 3
MANUAL_SPARE_BYTES = 512 << 20


def quantity(text: str) -> float:
    """Reads 16GiB, 1G, 300MB or 25Gbit as bytes. What it cannot read is 0, and left to ccr to refuse."""
    found = re.fullmatch(rf"({NUMBER}) *(?:([kmgt])(i?))?(b|bit|)", text.lower())
    if not found:
        return 0
    number, prefix, binary, unit = found.groups("")
    base = 1000 if unit and not binary else 1024
    scale: int = base ** ("kmgt".index(prefix) + 1) if prefix else 1
    return float(number) * scale / (8 if unit == "bit" else 1)


def log_limit(options: Options) -> float:
    given = re.findall(r"--log-limit[= ](\S+)", " ".join(split_all(options.host_arg)))
    return quantity(given[-1] if given else DEFAULT_LOG_LIMIT)


def matcher_residents(options: Options) -> list[float]:
    sizes = [options.first_resident or options.resident] + [options.resident] * options.guests
    return [quantity(size) for size in sizes[: options.guests]]


def image_bytes(options: Options) -> float:
    """The guests' memory, on their primaries and the standby."""
    writers = sum(group.count for group in options.writers)
    once = sum(matcher_residents(options)) + writers * quantity(options.resident)
    return once if options.floor else 2 * once


def sized_disk_bytes(options: Options, serves_archive: bool) -> int:
    """For a host with two witnesses, of which one may keep its log for an archive."""
    witness = MANUAL_IMAGES * MANUAL_STORED_PART * max(matcher_residents(options)) + MANUAL_SPARE_BYTES
    return round(WITNESSES * witness + serves_archive * log_limit(options))


def witness_bytes(options: Options) -> float:
    if options.floor:
        return 0
    if options.sized_disks:
        return options.guests * sized_disk_bytes(options, False) / 2  # logs are half full on average
    link_share = quantity(options.link) / (options.guests + sum(group.count for group in options.writers))

    def log(bytes_per_second: float) -> float:
        written = min(bytes_per_second, link_share) * (options.warm_up + options.seconds)
        return LOG_FACTOR * min(written, log_limit(options))

    total = MATCHER_STORED_PART * sum(matcher_residents(options))
    total += options.guests * log(LOG_BYTES_PER_REQUEST * options.rate)
    for group in options.writers:
        part = WRITER_STORED_PARTS.get(group.kind, 0)
        total += group.count * (part * quantity(options.resident) + log(part * quantity(group.rate)))
    return WITNESSES * total


def file_system(path: Path) -> str:
    return run(["findmnt", "-nfo", "FSTYPE", "-T", path]).strip()


def available_memory() -> int:
    return 1024 * int(re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0])


def check_room(options: Options) -> None:
    folder, witnesses, images = options.witness_dir, witness_bytes(options), image_bytes(options)
    advice = "use fewer guests, or lower --resident"
    witness_advice = f"{advice}, --seconds or --host-arg=--log-limit, or give another --witness-dir"
    if witnesses > (free := shutil.disk_usage(folder).free):
        raise Failure(
            f"the witnesses will need over {witnesses / GIB:.1f} GiB in {folder}, "
            f"which has {free / GIB:.1f} free: {witness_advice}"
        )
    who, memory = "the guests' copies", images
    if witnesses and file_system(folder) == "tmpfs":
        who, memory, advice = f"{who} and the witnesses in {folder}", images + witnesses, witness_advice
    if memory > (available := available_memory()):
        raise Failure(
            f"{who} will need over {memory / GIB:.1f} GiB of memory, "
            f"and {available / GIB:.1f} are available: {advice}"
        )
