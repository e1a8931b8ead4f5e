"""stutter.py GROUP SHARE: stops a process group for that share of the time, in a hypervisor's slices."""

import os
import random
import signal
import sys
import time

SLICE_SECONDS = 0.002, 0.006


def stutter(group: int, share: float) -> None:
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    except OSError:
        print("the slices will be longer while cores are short", file=sys.stderr)
    while True:
        for number, weight in ((signal.SIGSTOP, 1), (signal.SIGCONT, (1 - share) / share)):
            os.killpg(group, number)
            time.sleep(weight * random.uniform(*SLICE_SECONDS))


if __name__ == "__main__":
    stutter(int(sys.argv[1]), float(sys.argv[2]))
