"""Wall clocks of their own for hosts, through libfaketime. Errors are whole days, which logs cannot hide."""

import time

DAY = 86_400
LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"


class WallClock:
    def __init__(self, path, error):
        self._path = path
        self.set(error)
        # What a command is prefixed with.
        self.enter = [
            "env",
            f"LD_PRELOAD={LIBRARY}",
            f"FAKETIME_TIMESTAMP_FILE={path}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
        ]

    def set(self, error):
        """In seconds. A running process sees it at once."""
        draft = self._path.with_suffix(".new")
        draft.write_text(f"{error:+}\n")
        draft.replace(self._path)


def true_time(stamp):
    """Of a recent moment, which a wrong clock may have stamped."""
    return stamp - DAY * round((stamp - time.time()) / DAY)
