"""The results of bench/rack as text. The last lines are `name=number`, for scripts to read."""

import math
import statistics
from collections.abc import Iterator, Sequence

from harness import soak, time_spent
from harness.load import QUANTILES, slices_between
from harness.machine import mean
from harness.scope import Json

PERIODS = 12  # at most, in the table of a run's course
SHORTEST_PERIOD_SECONDS = 5  # so each has a burst


def table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> Iterator[str]:
    cells = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells)]
    yield ""
    for first, *rest in cells:
        yield "  ".join([first.ljust(widths[0]), *map(str.rjust, rest, widths[1:])]).rstrip()


def line(label: str, text: str) -> str:
    return f"{label:<12} {text}"


def seconds_text(seconds: float | None) -> str:
    return "not seen" if seconds is None else f"{seconds:.2f}"


def workloads_of(results: Json) -> Json:
    workloads: Json = results["matchers"] | results["writers"]
    return workloads


def worst(figures: Json, kind: str) -> str:
    """The name of the workload with the highest p99 of that kind."""
    return max(figures, key=lambda name: float(figures[name][kind]["p99_ms"]))


def setting_lines(results: Json) -> Iterator[str]:
    options, machine = results["options"], results["machine"]
    mode = (
        "no replication"
        if options["floor"]
        else (
            f"{options['stores']} stores, epochs {options['epoch'] or 'adaptive'}, "
            f"witnesses on {machine['witness_filesystem']}"
        )
    )
    yield line(
        "guests",
        f"{len(results['matchers'])} matchers and {len(results['writers'])} writers, "
        f"{options['resident']} of {options['memory']} resident, {mode}, {results['seconds']:.1f} s",
    )
    yield line(
        "machine",
        f"{machine['cores']} cores of {machine['cpu']}, Linux {machine['kernel']}, "
        f"load average {machine['load_average_before']:.1f} before the run",
    )


def load_lines(results: Json) -> Iterator[str]:
    load = results["load"]
    pooled = load["pooled"]
    total = max(1, sum(pooled["requests"].values()))
    mix = ", ".join(f"{count / total:.0%} {kind}" for kind, count in pooled["requests"].items())
    yield line(
        "requests",
        f"offered {pooled['offered_rate']:.0f}/s, achieved {pooled['achieved_rate']:.0f}/s " f"({mix})",
    )
    yield line(
        "load client",
        f"{'kept up' if load['kept_up'] else 'DID NOT KEEP UP'}; its busiest thread "
        f"worked {load['busiest_thread_share']:.0%} of the time",
    )


def replication_lines(results: Json) -> Iterator[str]:
    workloads, link = workloads_of(results).values(), results["link"]
    dirty = [each["dirty_mb_s"] for each in workloads]
    wire, witness = (sum(each[f"{kind}_mb_s"] for each in workloads) for kind in ("wire", "witness"))
    yield line("dirty", f"{sum(dirty):.0f} MB/s; each guest from {min(dirty):.0f} to {max(dirty):.0f}")
    yield line(
        "link",
        f"{link['gbit_s']:.3f} Gbit/s of {results['options']['link']} by the kernel's count, "
        f"{link['return_gbit_s']:.3f} back, {link['drops']} packets dropped",
    )
    yield line(
        "standby", f"{wire:.1f} MB/s" + (f", 1/{sum(dirty) / wire:.1f} of the dirty rate" if wire else "")
    )
    yield line("witnesses", f"{witness:.1f} MB/s to those on other hosts")
    for label, name in (("guest pause", "guest_pause_p99_ms"), ("hold", "hold_p99_ms")):
        yield line(
            label, f"p99 {max(each[name] for each in workloads):.3f} ms, for the worst guest and sample"
        )
    yield line("states seen", ", ".join(sorted({state for each in workloads for state in each["states"]})))
    unsafe = max(each["unprotected_share"] + each["holding_share"] for each in workloads)
    yield line("protected", f"{max(0, 1 - unsafe):.2%} of the run, for the worst guest")


def latency_table(results: Json) -> Iterator[str]:
    matchers, pooled = results["matchers"], results["load"]["pooled"]
    server, spiked = worst(matchers, "latency"), worst(matchers, "worst_second")
    second = matchers[spiked]["worst_second"]
    rows = {
        "pooled": pooled["latency"],
        f"worst server ({server})": matchers[server]["latency"],
        f"worst second, pooled (at {pooled['worst_second']['second']} s)": pooled["worst_second"],
        f"worst second of any ({spiked} at {second['second']} s)": second,
        "send lag, included above": pooled["send_lag"],
    }
    return table(
        ["order to reply, ms", "p50", "p99", "p99.9", "max"],
        [[label, *(f"{row[name]:.3f}" for name in QUANTILES)] for label, row in rows.items()],
    )


def workload_table(results: Json) -> Iterator[str]:
    return table(
        [
            "workload",
            "dirty MB/s",
            "standby MB/s",
            "witness MB/s",
            "epochs/s",
            "pause p99 ms",
            "hold p99 ms",
            "wait p99 ms",
            "wait max ms",
            "throttled by",
        ],
        [
            [
                name,
                f"{each['dirty_mb_s']:.0f}",
                f"{each['wire_mb_s']:.1f}",
                f"{each['witness_mb_s']:.1f}",
                f"{each['epochs_per_second']:.0f}",
                f"{each['guest_pause_p99_ms']:.3f}",
                f"{each['hold_p99_ms']:.3f}",
                f"{each['latency']['p99_ms']:.3f}",
                f"{each['latency']['max_ms']:.3f}",
                "; ".join(each["throttled"]) or "-",
            ]
            for name, each in workloads_of(results).items()
        ],
    )


def role_table(results: Json) -> Iterator[str]:
    def memory(role: str, figures: Json) -> list[str]:
        return [
            f"{figures['memory_mib_at_start'][kind]:.0f} / "
            f"{max(entry['memory_mib'].get(role, {}).get(kind, 0) for entry in results['timeline']):.0f} / "
            f"{figures['memory_mib'][kind]:.0f}"
            for kind in ("private", "shared")
        ]

    return table(
        ["role", "processes", "cores", "private MiB start / peak / end", "shared MiB", "page tables"],
        [
            [
                role,
                figures["processes"],
                f"{figures['cores']:.2f}",
                *memory(role, figures),
                f"{figures['memory_mib']['page_tables']:.0f}",
            ]
            for role, figures in sorted(results["roles"].items())
        ],
    )


def course_table(results: Json) -> Iterator[str]:
    """A cell with two figures has the period's mean, and its worst 100 ms."""
    length = SHORTEST_PERIOD_SECONDS * math.ceil(int(results["seconds"]) / PERIODS / SHORTEST_PERIOD_SECONDS)

    def row(start: int) -> list[str]:
        part = [each for each in results["machine"]["series"] if start <= each["at"] < start + length]
        waits = [
            max(slices_between(each["series"], "max_ms", start, start + length), default=0)
            for each in workloads_of(results).values()
        ]

        def mean_and_worst(name: str, weight: str = "") -> str:
            most = max((each.get(name, 0) for each in part), default=0)
            return f"{mean(part, name, weight):.1f} / {most:.0f}"

        return [
            str(start),
            f"{statistics.median(waits):.0f} / {max(waits):.0f}",
            f"{mean(part, 'busy'):.1f}",
            mean_and_worst("stolen"),
            *(f"{mean(part, name):.0f}" for name in ("written_mb_s", "read_mb_s", "writes_per_second")),
            mean_and_worst("write_ms", "writes_per_second"),
        ]

    header = ["from s", "longest wait: half / last", "cores", "stolen", "MB/s written", "read", "writes/s"]
    return table([*header, "ms each"], [row(at) for at in range(0, int(results["seconds"]), length or 1)])


def fault_name(results: Json) -> str:
    """Those of --soak are of several kinds."""
    return str(results["options"]["fault"]["kind"]) if results["options"]["fault"] else "fault"


def failover_table(results: Json) -> Iterator[str]:
    def hosts(names: list[str]) -> str:
        return ",".join(names) if len(names) <= 3 else f"{len(names)} hosts"

    return table(
        [
            fault_name(results),
            "at s",
            "primaries",
            "pause ms",
            "connect ms",
            "others' wait ms",
            "p99 back s",
            "protected s",
            "all protected s",
        ],
        [
            [
                hosts(each["hosts"]),
                f"{each['at_seconds']:.1f}",
                len(each["victims"]),
                f"{each['pause_ms']:.1f}",
                f"{each['handshake_ms']:.1f}",
                f"{each['others_longest_wait_ms']:.1f}",
                *(
                    seconds_text(each[f"{name}_seconds"])
                    for name in ("p99_back", "protected", "all_protected")
                ),
            ]
            for each in results["failovers"]
        ],
    )


def trend_table(results: Json) -> Iterator[str]:
    """For each unit, the sum over all, and the one that came nearest to growing."""
    rows = []
    for unit in soak.NOISE:
        if trends := [each for each in results["trends"] if each["unit"] == unit]:
            most = max(trends, key=soak.growth)
            sums = map(sum, zip(*(each["thirds"] for each in trends)))
            levels = (" / ".join(f"{level:.5g}" for level in thirds) for thirds in (sums, most["thirds"]))
            rows.append([unit, most["of"], *levels])
    return table(["in the run's thirds", "grew most", "all", "that one"], rows)


def slow_lines(slow: Json) -> Iterator[str]:
    yield line(
        "slow",
        "the worst p50/p99 was {p50_before_ms:.2f}/{p99_before_ms:.2f} ms before, "
        "{p50_first_ms:.2f}/{p99_first_ms:.2f} for 5 s, and {p50_after_ms:.2f}/{p99_after_ms:.2f} after, "
        "when it was protected for {protected_after:.1%}".format(**slow),
    )
    yield line("each second", " ".join(f"{p99:.1f}" for p99 in slow["p99_by_second_ms"]))
    yield line("moves", "; ".join(slow["moves"]) or "none")


def metrics(results: Json) -> dict[str, float]:
    """The headline numbers. The worst server is a matcher, unless there are only writers."""
    numbers = {}
    if "link" in results:
        numbers["link_gbit_s"] = results["link"]["gbit_s"]
    if results.get("failovers"):
        for name in ("handshake", "pause"):
            waits = [each[f"{name}_ms"] for each in results["failovers"]]
            numbers |= {f"median_{name}_ms": statistics.median(waits), f"worst_{name}_ms": max(waits)}
    if slow := results.get("slow"):
        numbers |= {name: slow[name] for name in ("p99_before_ms", "p99_after_ms")}
        numbers["moves"] = len(slow["moves"])
    if matchers := results["matchers"]:
        numbers["achieved_rate"] = results["load"]["pooled"]["achieved_rate"]
        numbers["p99_worst_second_ms"] = max(each["worst_second"]["p99_ms"] for each in matchers.values())
    for name in ("p999", "p99"):
        numbers[f"{name}_worst_server_ms"] = max(
            each["latency"][f"{name}_ms"] for each in (matchers or results["writers"]).values()
        )
    return numbers


def report_lines(results: Json) -> Iterator[str]:
    replicated = "link" in results
    yield from setting_lines(results)
    if results["matchers"]:
        yield from load_lines(results)
    if replicated:
        yield from replication_lines(results)
        yield from workload_table(results)
    yield from role_table(results)
    yield from course_table(results)
    if results["matchers"]:
        yield from latency_table(results)
    if results["matchers"] and replicated:
        yield from table(time_spent.HEADER, time_spent.stage_rows(results["matchers"].values()))
    if results.get("failovers"):
        yield from failover_table(results)
    if "trends" in results:
        yield from trend_table(results)
    yield ""
    if freeze := results.get("freeze"):
        yield line("freeze", "longest wait {since_ms:.1f} ms; before it {calm_ms:.1f} ms".format(**freeze))
    if drop := results.get("link_drop"):
        yield line(
            "link drop",
            f"longest wait {drop['longest_wait_ms']:.1f} ms; seconds from the link's return "
            f"until p99 was back: {seconds_text(drop['p99_back_seconds'])}",
        )
    if slow := results.get("slow"):
        yield from slow_lines(slow)
    for each in results["refills"]:
        yield line("refill", f"{each['workloads']} x {each['role']}: protected after {each['seconds']:.2f} s")
    for error in results["errors"]:
        yield line("FAILED", error)
    if results["ok"]:
        yield line("checks", "every answer was right" + (", and every copy is equal" if replicated else ""))
    for name, value in metrics(results).items():
        yield f"{name}={value:.3f}"
