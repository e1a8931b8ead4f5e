"""Failures, waiting, and cleaning up however a script ends."""

import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")
Json = dict[str, Any]

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


class Failure(Exception):
    """Ends a run. Its text is one line that names the cause."""


def run_script(main: Callable[[ExitStack], None]) -> NoReturn:
    """Runs main, then unwinds its scope. A signal ends main, and cannot interrupt the unwinding."""

    def ignore_signals() -> None:
        for number in STOP_SIGNALS:
            signal.signal(number, signal.SIG_IGN)

    def stop(number: int, _frame: object) -> None:
        ignore_signals()
        raise SystemExit(128 + number)

    for number in STOP_SIGNALS:
        signal.signal(number, stop)
    try:
        with ExitStack() as scope:
            try:
                main(scope)
            finally:
                ignore_signals()
    except Failure as failure:
        sys.exit(f"{Path(sys.argv[0]).name}: {failure}")
    sys.exit(0)


def temporary_directory(scope: ExitStack, parent: Path | None = None) -> Path:
    try:
        path = Path(tempfile.mkdtemp(prefix="ccr-", dir=parent))
    except OSError as error:
        raise Failure(f"cannot make a directory in {parent}: {error.strerror}") from error
    scope.callback(shutil.rmtree, path)
    return path


def wait_for(what: str, look: Callable[[], T | None], timeout: float = 30, interval: float = 0.05) -> T:
    """Returns the first true value that look gives."""
    deadline = time.monotonic() + timeout
    while not (found := look()):
        if time.monotonic() > deadline:
            raise Failure(f"waited {timeout:g} s for {what}")
        time.sleep(interval)
    return found


def progress(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)
