"""A disk whose syncs take a given time: ext4 on a loop device, whose file this script serves by FUSE.

Unlike a frozen file system or a preloaded library, it also delays what goes through io_uring."""

import ctypes
import mmap
import os
import struct
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.processes import Process, run

SIZE = 16 << 30  # of a sparse file
DELAYS = struct.Struct("dd")  # seconds: of each sync, and for which the disk stops in each second
FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 2, 3, 14, 15, 16, 18, 20, 25, 26
UNANSWERED = (FORGET, 36, 42)
NOT_IMPLEMENTED = -38
FIXED_REPLIES = {
    INIT: struct.pack("<IIIIHHI", 7, 22, 0, 32, 0, 0, 1 << 17),
    OPEN: struct.pack("<QI4x", 0, 1),  # with no page cache
    GETATTR: struct.pack("<Q8xQQ44xII20x", 3600, 1, SIZE, 0o100600, 1),
    **dict.fromkeys((RELEASE, FSYNC, FLUSH), b""),
}


class ModelledDisk:
    """Mounts must be private."""

    def __init__(self, scope: ExitStack, folder: Path, sync_ms: float, logs: Path) -> None:
        platter, front, delays = (folder.with_suffix(end) for end in (".ext4", ".fuse", ".delays"))
        self._usual_ms = sync_ms
        delays.write_bytes(bytes(DELAYS.size))
        self._delays = scope.enter_context(delays.open("r+b", buffering=0))
        self.set_delays()
        front.touch()
        folder.mkdir()
        # With no journal, a durable write is one sync.
        run(["mkfs.ext4", "-q", "-m0", "-b4096", "-N8192", "-O^has_journal", platter, f"{SIZE >> 20}M"])
        server = ["env", "-C", Path(__file__).parents[1], sys.executable, "-m", __name__]
        process = Process(scope, f"{folder.name}-disk", [*server, platter, front, delays], logs)
        process.wait_for_output("^ready")
        scope.callback(run, ["umount", "--lazy", front])
        run(["mount", "-o", "loop", front, folder])
        scope.callback(run, ["umount", "--lazy", folder])

    def set_delays(self, sync_ms: float = 0, stall_ms: float = 0) -> None:
        os.pwrite(self._delays.fileno(), DELAYS.pack((sync_ms or self._usual_ms) / 1000, stall_ms / 1000), 0)


def serve(platter_path: str, front: str, delays_path: str) -> None:
    platter, fuse = os.open(platter_path, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
    delays = mmap.mmap(os.open(delays_path, os.O_RDWR), DELAYS.size)
    flags = b"fd=%d,rootmode=100000,user_id=0,group_id=0" % fuse
    if ctypes.CDLL(None).mount(b"disk", front.encode(), b"fuse", 0, flags) != 0:
        sys.exit("cannot mount a FUSE file")
    with suppress(OSError):  # a disk waits for no core
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    print("ready", flush=True)
    phase = os.getpid() * 0.618 % 1
    room = memoryview(bytearray(1 << 18))
    while True:
        request = room[: os.readv(fuse, [room])]
        kind, number = struct.unpack_from("<IQ", request, 4)
        reply = FIXED_REPLIES.get(kind)
        if kind == READ:
            offset, count = struct.unpack_from("<QI", request, 48)
            reply = os.pread(platter, count, offset)
        elif kind == WRITE:
            (offset,) = struct.unpack_from("<Q", request, 48)
            reply = struct.pack("<I4x", os.pwrite(platter, request[80:], offset))
        elif kind == FSYNC:
            sync, stall = DELAYS.unpack_from(delays)
            time.sleep(max(sync, stall - (time.monotonic() + phase) % 1))
        if kind not in UNANSWERED:
            error, reply = (NOT_IMPLEMENTED, b"") if reply is None else (0, reply)
            os.write(fuse, struct.pack("<IiQ", 16 + len(reply), error, number) + reply)


if __name__ == "__main__":
    serve(*sys.argv[1:])
