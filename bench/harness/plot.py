"""SVG plots on logarithmic scales: of latency over time, and of a sweep of the offered load."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence
from xml.sax.saxutils import escape

from harness.load import SLICE_SECONDS
from harness.report import fault_name
from harness.scope import Json

WIDTH, HEIGHT = 900, 380
LEFT, RIGHT, TOP, BOTTOM = 60, 880, 50, 335
COLOURS = ("#999999", "#d55e00", "#0072b2", "#009e73")


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


class Axes:
    def __init__(self, curves: Mapping[str, Sequence[float]]) -> None:
        values = [value for curve in curves.values() for value in curve if value > 0] or [1]
        self._low = math.floor(math.log10(min(values)))
        self._high = math.floor(math.log10(max(values))) + 1
        self._seconds = max(1, *map(len, curves.values())) * SLICE_SECONDS

    def x(self, seconds: float) -> float:
        return LEFT + (RIGHT - LEFT) * seconds / self._seconds

    def y(self, ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (math.log10(ms) - self._low) / (self._high - self._low)

    def grid(self) -> Iterator[str]:
        for power in range(self._low, self._high + 1):
            y = self.y(10**power)
            yield f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="#ddd"/>'
            yield text(LEFT - 6, y + 4, f"{10**power:g} ms", "end")
        steps = (factor * 10**power for power in itertools.count() for factor in (1, 2, 5))
        step = next(step for step in steps if self._seconds / step <= 12)
        for seconds in range(0, int(self._seconds) + 1, step):
            yield text(self.x(seconds), BOTTOM + 18, str(seconds))
        yield text((LEFT + RIGHT) / 2, BOTTOM + 36, "seconds")


def draw(curves: Mapping[str, Sequence[float]], events: Sequence[tuple[float, str]]) -> str:
    """A curve has a value in ms for each slice, or 0 for none. An event is a time and a label."""
    axes = Axes(curves)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" '
        'font-size="12">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        *axes.grid(),
    ]
    for seconds, label in events:
        parts.append(f'<path d="M{axes.x(seconds):.1f} {TOP}V{BOTTOM}" stroke="#888" stroke-dasharray="3"/>')
        parts.append(text(axes.x(seconds), TOP - 6, label))
    for index, ((label, values), colour) in enumerate(zip(curves.items(), COLOURS)):
        points = " ".join(
            f"{axes.x((number + 0.5) * SLICE_SECONDS):.1f},{axes.y(value):.1f}"
            for number, value in enumerate(values)
            if value > 0
        )
        parts.append(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.3"/>')
        parts.append(text(LEFT + 200 * index, 20, f"\N{EM DASH} {label}", "start", colour))
    return "\n".join([*parts, "</svg>\n"])


def draw_sweeps(panels: Mapping[str, Mapping[str, Sequence[tuple[float, float]]]]) -> str:
    """Two panels a row. A point is a load from 0.5 to 10 times the capacity, and a value from 1 to 10^5."""
    width, height, margin = WIDTH // 2, 220, 55

    def x(load: float) -> float:
        return margin + (width - 1.5 * margin) * math.log(2 * load, 20)

    def y(value: float) -> float:
        return height - 30 - (height - 60) * math.log10(min(max(value, 1), 1e5)) / 5

    total = 30 + height * math.ceil(len(panels) / 2)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {total}" font-family="sans-serif" '
        'font-size="12">',
        f'<rect width="{WIDTH}" height="{total}" fill="white"/>',
    ]
    for index, (label, colour) in enumerate(zip(next(iter(panels.values())), COLOURS[1:])):
        parts.append(text(LEFT + 200 * index, 20, f"\N{EM DASH} {label}", "start", colour))
    for index, (title, curves) in enumerate(panels.items()):
        parts.append(f'<g transform="translate({index % 2 * width} {30 + index // 2 * height})">')
        parts.append(text(width / 2, 20, title))
        for value in (10**power for power in range(6)):
            parts.append(f'<path d="M{margin} {y(value):.1f}H{x(10):.1f}" stroke="#ddd"/>')
            parts.append(text(margin - 6, y(value) + 4, str(value), "end"))
        parts += [text(x(load), height - 12, f"{load:g}x") for load in (0.5, 1, 2, 5, 10)]
        for curve, colour in zip(curves.values(), COLOURS[1:]):
            points = " ".join(f"{x(load):.1f},{y(value):.1f}" for load, value in curve)
            parts.append(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.3"/>')
        parts.append("</g>")
    return "\n".join([*parts, "</svg>\n"])


def plot_results(results: Json) -> str:
    """Plots the results of bench/rack."""

    def highest(group: str, column: str) -> list[float]:
        columns = (each["series"][column] for each in results[group].values())
        return [max(values) for values in itertools.zip_longest(*columns, fillvalue=0)]

    curves = {}
    if results["matchers"]:
        curves = {
            "longest wait": highest("matchers", "max_ms"),
            "p99 of the worst server": highest("matchers", "p99_ms"),
            "p50 of all servers": results["load"]["pooled"]["series"]["p50_ms"],
        }
    if results["writers"]:
        curves["longest wait for a writer"] = highest("writers", "max_ms")
    options = results["options"]
    events = [(at, "burst") for at in results["bursts"]]
    events += [(each["at_seconds"], fault_name(results)) for each in results.get("failovers", [])]
    if drop := options["link_drop"]:
        events += [(drop["at"], drop["rate"]), (drop["at"] + drop["seconds"], options["link"])]
    return draw(curves, events)
