"""A client's machine that is some milliseconds from the switch of address_lib."""
import ctypes
import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

from address_lib import ip
from lab import now, until


def tap(name):
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))
    return fd


def relay(a, b, delay, loss, jitter):
    queue, order, end = [], itertools.count(), now() + 600
    while now() < end:
        for fd in select.select([a, b], [], [], max(0, queue[0][0] - now()) if queue else 1)[0]:
            with suppress(BlockingIOError):
                for _ in range(64):
                    frame = os.read(fd, 2048)
                    if random.random() >= loss:
                        late = jitter * random.random() if random.random() < 0.03 else 0
                        heapq.heappush(queue, (now() + delay + late, next(order), a + b - fd, frame))
        while queue and queue[0][0] <= now():
            with suppress(OSError):
                os.write(*heapq.heappop(queue)[2:])


def socket_in(pid, family=socket.AF_INET):
    """A socket of that process's network namespace."""
    made = []

    def make():
        with open(f"/proc/{pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        made.append(socket.socket(family))

    thread = threading.Thread(target=make)
    thread.start(), thread.join()
    return made[0]


def far_machine(lab, delay=0.001, loss=0.0, jitter=0.0, address="10.98.0.2"):
    """Each frame takes `delay` seconds each way. Returns a pid for `socket_in`."""
    pid = lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    near, far = tap("near"), tap("far")
    ip("link set near master switch up", f"link set far netns {pid}")
    ip("link set far up", f"addr add {address}/24 dev far", inside=["nsenter", f"--net=/proc/{pid}/ns/net"])
    code = f"from far_client_lib import *; relay({near}, {far}, {delay}, {loss}, {jitter})"
    lab.children.append(
        subprocess.Popen(
            [sys.executable, "-B", "-c", code],
            cwd=Path(__file__).parent,
            pass_fds=(near, far),
            start_new_session=True,
        )
    )
    return pid
