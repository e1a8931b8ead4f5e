"""Holds back the start of tests while a hypervisor steals the machine's CPU. See journal/ci.md.

While much is stolen, a test that ends is not replaced. Once little is, one held test starts in each window.
A run begins that way too, since an idle machine does not show what a busy one would lose.
No test is held beyond its place in an even schedule that ends at the deadline, so time that calm minutes
have saved can sit out bad ones. The workers of a run share one file.

As a script, it prints the percentage that is stolen while every core is busy."""

import fcntl
import json
import os
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

WINDOW_SECONDS = 2
MOST_STOLEN_SHARE = 0.2  # of the time for which a core was wanted
NEGLIGIBLE_CORES = 0.1
STATE_SIZE = 512  # ext4 writes a file to the disk whenever it is truncated and written again


def cpu_seconds():
    """So far: the time for which a core was wanted, and the stolen part of it."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, irq, softirq, stolen = (int(n) / os.sysconf("SC_CLK_TCK") for n in ticks)
    return user + nice + system + irq + softirq + stolen, stolen


def stolen_percent_when_busy(seconds=4):
    before = cpu_seconds()
    spin = ["timeout", str(seconds), "sh", "-c", "while :; do :; done"]
    for spinner in [subprocess.Popen(spin) for _ in os.sched_getaffinity(0)]:
        spinner.wait()
    wanted, stolen = (new - old for new, old in zip(cpu_seconds(), before))
    return round(100 * stolen / wanted)


class Starts:
    def __init__(self, file, tests, deadline, clock=time, cpu=cpu_seconds):
        self._file, self._tests, self._deadline, self._clock, self._cpu = file, tests, deadline, clock, cpu

    def await_turn(self):
        """Returns for how many seconds the test was held."""
        arrived = self._clock.time()
        with self._state() as state:
            due = state["began"] + (self._deadline - state["began"]) * state["arrivals"] / self._tests
            state["arrivals"] += 1
            if state["is_calm"]:
                return 0
        while self._clock.time() < due:
            self._clock.sleep(WINDOW_SECONDS / 10)
            with self._state() as state:
                if state.pop("has_vacancy", False):
                    break
        return self._clock.time() - arrived

    @contextmanager
    def _state(self):
        with open(os.open(self._file, os.O_RDWR | os.O_CREAT, 0o600), "r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            now, cpu = self._clock.time(), self._cpu()
            first = {"began": now, "arrivals": 0, "is_calm": False, "sampled": now, "cpu": cpu}
            state = json.loads(file.read() or "{}") or first
            if (window := now - state["sampled"]) >= WINDOW_SECONDS:
                wanted, stolen = (new - old for new, old in zip(cpu, state["cpu"]))
                is_calm = stolen <= max(MOST_STOLEN_SHARE * wanted, NEGLIGIBLE_CORES * window)
                state.update(is_calm=is_calm, has_vacancy=is_calm, sampled=now, cpu=cpu)
            yield state
            file.seek(0)
            file.write(json.dumps(state).ljust(STATE_SIZE))


if __name__ == "__main__":
    print(stolen_percent_when_busy())
