"""After a power cut, the witness restores once it has read its files, however long that takes.

Trigger: reading the witness's log takes over a minute. Here the log has 8 MiB and the disk is slowed to
match; the default log of up to 1 GiB needs only a disk that gives this witness under 17 MB/s. The
control's disk is three times as fast.
"""

import ctypes
import mmap
import os
import signal
import struct
import time
from contextlib import suppress

from lab import Kv, main, say, sh


class SlowDisk:
    """ext4 on a loop device, whose file is served through FUSE. `limit` sets how many MB a second it
    reads."""

    def __init__(self, lab, host, size):
        self.rate, backing, front = mmap.mmap(-1, 8), lab.dir / "backing", lab.dir / "fuse"
        sh("mkfs.ext4", "-q", "-m0", "-b4096", backing, f"{size >> 20}M", check=True)
        front.touch()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = b"fd=%d,rootmode=100000,user_id=0,group_id=0" % fuse
        assert ctypes.CDLL(None).mount(b"slow", bytes(front), b"fuse", 0, options) == 0
        if os.fork() == 0:
            with suppress(OSError):
                self.serve(fuse, os.open(backing, os.O_RDWR), size)
            os._exit(0)
        os.close(fuse)
        lab.mounts.append(front)
        lab.kill(host)
        sh("mount", "-o", "loop", front, lab.data(host), check=True)
        lab.mounts.append(lab.data(host))

    def limit(self, rate):
        self.rate[:] = struct.pack("d", rate)

    def serve(self, fuse, file, size):
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # ends with the script
        while True:
            request = os.read(fuse, 1 << 18)
            kind, number = struct.unpack_from("<IQ", request, 4)
            error, reply = 0, b""
            if kind == 26:  # init
                reply = struct.pack("<IIIIHHI", 7, 22, 0, 32, 0, 0, 1 << 17)
            elif kind == 3:  # getattr
                reply = struct.pack("<Q8xQQ44xII20x", 3600, 1, size, 0o100600, 1)
            elif kind == 14:  # open, past the page cache
                reply = struct.pack("<QI4x", 0, 1)
            elif kind in (15, 16):  # read and write
                offset, count = struct.unpack_from("<QI", request, 48)
                if kind == 16:
                    reply = struct.pack("<I4x", os.pwrite(file, request[80:], offset))
                else:
                    reply, rate = os.pread(file, count, offset), struct.unpack("d", self.rate)[0]
                    time.sleep(rate and count / rate / 1e6)
            elif kind in (2, 36, 42):  # these take no answer
                continue
            elif kind not in (18, 20, 25):  # release, fsync and flush
                error = -38
            os.write(fuse, struct.pack("<IiQ", 16 + len(reply), error, number) + reply)


def scenario(lab, trigger):
    disk = SlowDisk(lab, "host3", 1 << 30)
    lab.start("host3")
    time.sleep(2)
    lab.create()
    kv = Kv()
    for _ in range(9):
        kv("SET", "filler", os.urandom(1 << 18))
        told = kv("INCR", "n")
    assert lab.protected() and lab.status()["witness"] == "host3"
    time.sleep(0.3)
    written = lab.status()["witness_bytes"]
    lab.kill("host1", "host2")
    disk.limit(written / 1e6 / (66 if trigger else 20))
    lab.start("host1", "host2")
    got = lab.get(seconds=100)
    disk.limit(0)
    if got != b"%d" % told:
        say(lab.ccr("events", "kv", "--limit", 8)[1], lab.log("host1", 3), lab.log("host3", 3))
        return (
            f"the client was told {told}, and 100 s later gets {got}, though the disk can read the log in"
            " about 75 s"
        )


main(scenario)
