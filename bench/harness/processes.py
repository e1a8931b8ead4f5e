"""Child processes: short commands, and daemons that end with their scope."""

import os
import re
import signal
import socket
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.scope import Failure, wait_for

Command = Sequence[object]  # each word goes through str()


def last_line(text: str) -> str:
    return text.strip().rpartition("\n")[2]


def run(command: Command, timeout: float = 60, all_errors: bool = False) -> str:
    """Returns what the command printed, or fails with its last words, or with all its errors."""
    words = [str(word) for word in command]
    try:
        done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, check=False)
    except OSError as error:
        raise Failure(f"cannot run {words[0]}: {error.strerror}") from error
    except subprocess.TimeoutExpired as error:
        raise Failure(f"no end after {timeout:g} s: {' '.join(words)}") from error
    if done.returncode != 0:
        reason = done.stderr.strip() if all_errors else last_line(done.stderr or done.stdout)
        raise Failure(reason or f"exit {done.returncode}: {' '.join(words)}")
    return done.stdout


def program(directory: Path, name: str) -> Path:
    path = directory.resolve() / name
    if not os.access(path, os.X_OK):
        raise Failure(f"{path} is missing: build it first")
    return path


def signal_group(leader: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(leader, number)


class Process:
    """A daemon in a process group of its own. It dies with the thread that started it, if not before."""

    def __init__(self, scope: ExitStack, name: str, command: Command, logs: Path) -> None:
        self.name = name
        self.log = logs / f"{name}.log"
        self.command = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        self._child = self._spawn()
        self._retired = False
        scope.callback(self.kill)

    @property
    def pid(self) -> int:
        return self._child.pid

    def running(self) -> bool:
        # The child is left unreaped, so that its id names our process group until kill().
        return (
            self._child.returncode is None
            and os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None
        )

    def check(self) -> None:
        if not self._retired and not self.running():
            raise Failure(f"{self.name} has ended: {last_line(self.output())}")

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def signal(self, number: int) -> None:
        """Signals the whole group."""
        if self._child.returncode is None:
            signal_group(self.pid, number)

    def kill(self) -> int:
        """Ends the whole group, and returns its leader's exit code."""
        self.signal(signal.SIGKILL)
        return self._child.wait()

    def retire(self) -> None:
        """Kills it for good, without waiting. That is no failure for check()."""
        self._retired = True
        self.signal(signal.SIGKILL)

    def set_flag(self, flag: str, value: str) -> None:
        """From its next restart."""
        words = list(self.command)
        words[words.index(flag) + 1] = value
        self.command = words

    def restart(self) -> None:
        self.kill()
        self._child = self._spawn()

    def wait(self, timeout: float) -> int:
        wait_for(f"{self.name} to end", lambda: not self.running(), timeout)
        return self.kill()

    def wait_for_output(self, pattern: str, timeout: float = 60) -> re.Match[str]:
        def look() -> re.Match[str] | None:
            running = self.running()
            found = re.search(pattern, self.output(), re.MULTILINE)
            if found is None and not running:
                self.check()
            return found

        return wait_for(f"{self.name} to start", look, timeout)

    def wait_for_listener(self, address: str, port: int, timeout: float = 30) -> None:
        """Waits, without connecting, until something listens there in this process's network namespace."""
        row = f"{socket.inet_aton(address)[::-1].hex().upper()}:{port:04X} 00000000:0000 0A"

        def look() -> bool:
            self.check()
            with suppress(OSError):
                return row in Path(f"/proc/{self.pid}/net/tcp").read_text()
            return False

        wait_for(f"{self.name} to listen on {address}:{port}", look, timeout)

    def _spawn(self) -> "subprocess.Popen[bytes]":
        with self.log.open("ab") as log:
            return subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
