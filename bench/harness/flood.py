"""Runs ccr-flood, whose rate can be changed at any time."""

import json
import subprocess
from contextlib import ExitStack, suppress
from dataclasses import dataclass

from harness.processes import Command, last_line
from harness.scope import Failure


@dataclass(frozen=True)
class Period:
    throughput: float
    p99_ms: float
    max_ms: float
    silence_ms: float  # the longest, of a connection that was owed an answer
    open: int  # requests, at its end


class Flood:
    def __init__(self, scope: ExitStack, command: Command) -> None:
        """Returns once it has dialled every connection. It ends when its input does."""
        pipe = subprocess.PIPE
        words = [str(word) for word in command]
        self._child = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0)
        scope.enter_context(self._child)
        self.offer(0, 0)

    def offer(self, rate: float, most_open: float) -> Period:
        """Returns what was seen since the last call. Fails after a wrong answer or a dropped connection."""
        assert self._child.stdin and self._child.stdout and self._child.stderr
        with suppress(BrokenPipeError):
            self._child.stdin.write(f"{rate} {round(most_open)}\n".encode())
        if not (line := self._child.stdout.readline()):
            raise Failure(last_line(self._child.stderr.read().decode()))
        return Period(**json.loads(line))
