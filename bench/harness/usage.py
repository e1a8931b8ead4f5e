"""CPU time and memory of processes. It reads only counters, so it takes no lock that would stall one."""

import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

MEMORY_FIELDS = {"private": "RssAnon", "shared": "RssShmem", "page_tables": "VmPTE"}


@dataclass(frozen=True)
class Usage:
    role: str
    cpu_seconds: float
    memory_mib: dict[str, float]  # by the keys of MEMORY_FIELDS


def read_usage(pid: int, role: str) -> Usage:
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    kib = dict(re.findall(r"^(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE))
    return Usage(
        role,
        (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
        {name: int(kib.get(field, 0)) / 1024 for name, field in MEMORY_FIELDS.items()},
    )


def children(pid: int) -> list[int]:
    found: list[int] = []
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            found += map(int, path.read_text().split())
    return found


def usage_by_pid(pids_by_role: Mapping[str, Iterable[int]]) -> dict[int, Usage]:
    """Leaves out processes that are gone. The children of a "standby_host" have the role "standby_guest"."""
    usage = {}
    for role, pids in pids_by_role.items():
        for pid in pids:
            family = {pid: role, **{child: role.replace("_host", "_guest") for child in children(pid)}}
            for member, member_role in family.items():
                with suppress(OSError):
                    usage[member] = read_usage(member, member_role)
    return usage
