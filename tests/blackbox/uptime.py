"""Runs a command whose monotonic clock is ahead, as on a machine that started earlier: SECONDS COMMAND..."""

import ctypes
import os
import sys
from pathlib import Path

CLONE_NEWTIME = 0x80

if ctypes.CDLL(None).unshare(CLONE_NEWTIME):
    sys.exit("cannot make a time namespace")
seconds, nanoseconds = divmod(round(float(sys.argv[1]) * 1e9), 10**9)  # unshare(1) takes only whole seconds
Path("/proc/self/timens_offsets").write_text(f"monotonic {seconds} {nanoseconds}\n")
os.execvp("nsenter", ["nsenter", "--time=/proc/self/ns/time_for_children", *sys.argv[2:]])
