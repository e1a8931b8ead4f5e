"""A client for ccr-writer guests: one line in flight on each, checked and timed.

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

# When a line was sent (Unix time), the µs until its reply, and how many of those followed the guest's send.
Wait = tuple[float, int, int]


class Probe:
    def __init__(
        self, scope: ExitStack, address: str, ports: Sequence[int], logs: Path, enter: Command = ()
    ) -> None:
        """The address may be one for each port, with commas."""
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
    inside = [wait for wait in waits if start_unix <= wait[0] < end_unix]
    longest = [0.0] * (int((end_unix - start_unix) / SLICE_SECONDS) + 1)
    for sent, wait_us, _ in inside:
        index = int((sent - start_unix) / SLICE_SECONDS)
        longest[index] = max(longest[index], wait_us / 1000)
    return {
        "latency": merged_quantiles([[(wait_us, 1) for _, wait_us, _ in inside]]),
        "since_guest_send": merged_quantiles([[(held_us, 1) for _, _, held_us in inside]]),
        # A slice has fewer than a hundred waits, so its p99 is its maximum.
        "series": {"p99_ms": longest, "max_ms": longest},
    }


async def converse(address: str, port: int, stop: asyncio.Event) -> list[Wait]:
    """A reply is the line, a count of replies, the pages that the guest has written, and its clock."""
    reader, writer = await asyncio.open_connection(address, port)
    waits: list[Wait] = []
    pages = 0
    while not stop.is_set():
        number = len(waits) + 1
        sent_ns = time.time_ns()
        writer.write(b"%d\n" % number)
        reply = await asyncio.wait_for(reader.readline(), TIMEOUT_SECONDS)
        now_ns = time.time_ns()
        fields = [int(field) for field in reply.split()]
        if len(fields) != 4 or fields[:2] != [number, number] or fields[2] < pages:
            raise ValueError(f"port {port} answered line {number} with {reply!r}, after {pages} pages")
        pages = fields[2]
        waits.append((sent_ns / 1e9, (now_ns - sent_ns) // 1000, (now_ns - fields[3]) // 1000))
        await asyncio.sleep(THINK_SECONDS)
    return waits


async def main(address: str, *ports: str) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    print("ready", flush=True)
    servers = zip(itertools.cycle(address.split(",")), map(int, ports))
    print(json.dumps(await asyncio.gather(*(converse(*server, stop) for server in servers))))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
