"""A client for guests that echo lines: one line in flight on each, checked and timed.

It runs as a process of its own, so that it can sit in a network namespace and the caller cannot delay it.
"""

import asyncio
import itertools
import json
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.load import SLICE_SECONDS, merged_quantiles
from harness.processes import Command, Process
from harness.scope import Json

THINK_SECONDS = 0.005
TIMEOUT_SECONDS = 60

Wait = tuple[float, int]  # when a line was sent (Unix time), and the µs until its echo


class Probe:
    def __init__(
        self, scope: ExitStack, address: str, ports: Sequence[int], logs: Path, enter: Command = ()
    ) -> None:
        self.process = Process(
            scope,
            "probe",
            [
                *enter,
                "env",
                f"PYTHONPATH={Path(__file__).parent.parent}",
                sys.executable,
                "-m",
                __name__,
                address,
                *ports,
            ],
            logs,
        )
        self.process.wait_for_output("^ready$")

    def results(self, start_unix: float, end_unix: float) -> list[Json]:
        """Stops the probe, and describes the waits of each port between those times."""
        self.process.signal(signal.SIGTERM)
        if self.process.wait(2 * TIMEOUT_SECONDS) != 0:
            self.process.check()
        return [
            describe(waits, start_unix, end_unix)
            for waits in json.loads(self.process.output().split("\n")[1])
        ]


def describe(waits: Sequence[Wait], start_unix: float, end_unix: float) -> Json:
    inside = [(sent - start_unix, wait) for sent, wait in waits if start_unix <= sent < end_unix]
    longest = [0.0] * (int((end_unix - start_unix) / SLICE_SECONDS) + 1)
    for sent, wait in inside:
        index = int(sent / SLICE_SECONDS)
        longest[index] = max(longest[index], wait / 1000)
    # A slice has fewer than a hundred waits, so its p99 is its maximum.
    return {
        "latency": merged_quantiles([[(wait, 1) for _, wait in inside]]),
        "series": {"p99_ms": longest, "max_ms": longest},
    }


async def converse(address: str, port: int, stop: asyncio.Event) -> list[Wait]:
    reader, writer = await asyncio.open_connection(address, port)
    waits: list[Wait] = []
    for number in itertools.count():
        if stop.is_set():
            break
        line = f"probe {number}\n".encode()
        sent, began = time.time(), time.monotonic_ns()
        writer.write(line)
        echo = await asyncio.wait_for(reader.readline(), TIMEOUT_SECONDS)
        if echo != line:
            raise ValueError(f"port {port} answered {line!r} with {echo!r}")
        waits.append((sent, (time.monotonic_ns() - began) // 1000))
        await asyncio.sleep(THINK_SECONDS)
    return waits


async def main(address: str, *ports: str) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    print("ready", flush=True)
    print(json.dumps(await asyncio.gather(*(converse(address, int(port), stop) for port in ports))))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
