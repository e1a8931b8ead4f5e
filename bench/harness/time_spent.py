"""Where a reply's time goes, from `ccr status` and the clients' records. Pure functions."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from harness.load import slices_between
from harness.scope import Json

BURST_AND_DRAIN_SECONDS = 2
STAGES = {"reply": "read to release", "guest": "  read to entry", "replicas": "  entry to release"}
HEADER = ("ms, by server: half / 90% / last", "p50", "p99", "was last")


def half_most_last(values: Iterable[float]) -> str:
    ordered = sorted(values)
    ranks = (math.ceil(share * len(ordered)) - 1 for share in (0.5, 0.9, 1))
    return " / ".join(f"{ordered[rank]:.1f}" for rank in ranks)


def replica_label(ack: Json, primary: str) -> str:
    place = "" if ack["role"] == "standby" else "home " if ack["host"] == primary else "far "
    return f"    {place}{ack['role']}"


def stages_of(rows: Sequence[Json]) -> Json:
    """One workload's, from its rows of `ccr status`. Each row covers the 5 to 10 s before it."""
    times: dict[str, list[Json]] = defaultdict(list)
    acks: dict[tuple[str, str], list[Json]] = defaultdict(list)
    for row in rows:
        if (waits := row.get("waits")) and waits["replicas"]["p99_us"]:
            for key, label in STAGES.items():
                times[label].append(waits[key])
            for ack in waits.get("acks", ()):
                label = replica_label(ack, row["primary"])
                times[label].append(ack["time"])
                acks[label, ack["host"]].append(ack)
    last: Counter[str] = Counter()
    for (label, _), seen in acks.items():
        last[label] += max(0, seen[-1]["last_bytes"] - seen[0]["last_bytes"])
    return {
        label: {
            **{f"{p}_ms": statistics.median(one[f"{p}_us"] for one in seen) / 1000 for p in ("p50", "p99")},
            **({"last_share": last[label] / last.total()} if label in last and last.total() else {}),
        }
        for label, seen in times.items()
    }


def stage_rows(servers: Iterable[Json]) -> list[list[str]]:
    """Under HEADER. Each server has its "latency" at the client, and its "stages"."""
    by_stage: dict[str, list[Json]] = defaultdict(list)
    for server in servers:
        for label, figures in {"order to reply": server["latency"], **server["stages"]}.items():
            by_stage[label].append(figures)
    rows = []
    for label, stage in by_stage.items():
        last = sum(one.get("last_share", 0) for one in stage) / len(stage)
        quantiles = (half_most_last(one[name] for one in stage) for name in ("p50_ms", "p99_ms"))
        rows.append([label, *quantiles, f"{last:.0%}" if last else ""])
    return rows


def longest_wait_in_bursts(series: Json, bursts: Iterable[float]) -> float:
    """The median over the bursts. A server has worked off a burst about that long after its end."""
    return statistics.median(
        max(slices_between(series, "max_ms", at, at + BURST_AND_DRAIN_SECONDS), default=0) for at in bursts
    )
