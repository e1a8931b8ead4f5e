"""A large matcher, a trader that times its orders, and a disk whose flushes are slow."""
import ctypes
import multiprocessing
import os
import signal
import struct
import threading
import time
from contextlib import suppress

from disk_lib import describe
from fix_lib import BUY, Trader, cancel, order
from lab import BIN, now, sh, until


class SlowReads:
    """Puts a host's folder on ext4, on a loop device whose file a FUSE server holds. `rate.value`
    limits its reads, in MB a second."""

    def __init__(self, lab, host, size):
        self.rate, self.size, front = multiprocessing.RawValue("d", 0), size, lab.dir / "slow"
        sh("mkfs.ext4", "-q", "-m0", "-b4096", lab.dir / "platter", f"{size >> 20}M", check=True)
        front.touch()
        self.fuse, self.file = os.open("/dev/fuse", os.O_RDWR), os.open(lab.dir / "platter", os.O_RDWR)
        assert (
            ctypes.CDLL(None).mount(
                b"slow", bytes(front), b"fuse", 0, b"fd=%d,rootmode=100000,user_id=0,group_id=0" % self.fuse
            )
            == 0
        )
        if os.fork() == 0:
            ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # ends with the script
            with suppress(OSError):
                while True:
                    self.answer(os.read(self.fuse, 1 << 18))
            os._exit(0)
        os.close(self.fuse)
        lab.mounts.append(front)
        sh("mount", "-o", "loop", front, lab.data(host), check=True)
        lab.mounts.append(lab.data(host))

    def answer(self, request):
        kind, number = struct.unpack_from("<IQ", request, 4)
        init, getattr_, open_, read, write = 26, 3, 14, 15, 16
        reply = {
            init: struct.pack("<IIIIHHI", 7, 22, 0, 32, 0, 0, 1 << 17),
            open_: struct.pack("<QI4x", 0, 1),
            18: b"",
            20: b"",
            25: b"",
            getattr_: struct.pack("<Q8xQQ44xII20x", 3600, 1, self.size, 0o100600, 1),
        }.get(kind)
        if kind in (read, write):
            offset, count = struct.unpack_from("<QI", request, 48)
            reply = (
                os.pread(self.file, count, offset)
                if kind == read
                else struct.pack("<I4x", os.pwrite(self.file, request[80:], offset))
            )
            time.sleep(count / self.rate.value / 1e6 if kind == read and self.rate.value else 0)
        if kind not in (2, 36, 42):  # these take no answer
            os.write(
                self.fuse,
                struct.pack("<IiQ", 16 + len(reply or b""), -38 * (reply is None), number) + (reply or b""),
            )


GIB = int(os.environ.get("GIB", 1))  # resident in the matcher


def open_matcher(lab, prefill, memory, name="book", port=9000, on=("host1", "host2", "host3"), more=()):
    """The matcher of 0.5.0 has no --open."""
    flags = ("--open",) if b"--open" in (BIN / "ccr-matcher").read_bytes() else ()
    roles = [word for pair in zip(("--primary", "--standby", "--witness"), on) for word in pair]
    code, text = lab.ccr(
        "create",
        name,
        "--memory",
        memory,
        "--port",
        port,
        *roles,
        "--",
        "ccr-matcher",
        *flags,
        "--prefill",
        prefill,
        *more,
        timeout=180,
    )
    assert code == 0, text
    assert lab.protected(name, 90), describe(lab, name)


class Timer(threading.Thread):
    """Enters and cancels an order every 5 ms. `worst()` is the longest wait since its last call, one
    that still lasts included."""

    def __init__(self, name="TIMER", **where):
        super().__init__(daemon=True)
        self.trader, self.gap, self.sent, self.error, self.count = Trader(name), 0, None, None, 0
        assert self.trader.log_on(password=None, timeout=300, **where)
        self.start()

    def run(self):
        try:
            while True:
                self.sent = now()
                answers = self.trader.ask(order(f"o{self.count}", BUY, 1, 20), cancel(f"o{self.count}", BUY))
                assert [one[150] for one in answers if one[35] == "8"] == ["0", "4"], answers
                self.gap, self.sent, self.count = max(self.gap, now() - self.sent), None, self.count + 1
                time.sleep(0.005)
        except (OSError, AssertionError) as error:
            self.error, self.sent = repr(error), None

    def worst(self):
        gap, self.gap = max(self.gap, now() - (self.sent or now())), 0
        return gap

    def after(self, seconds, most=60):
        """The longest wait of the next seconds. It outwaits one that still lasts then."""
        time.sleep(seconds)
        count = self.count
        until(lambda: self.count > count or self.error, most)
        return self.worst()


def stays_protected(lab, seconds, name="book"):
    """How many of the reports of those seconds said so, and how many there were."""
    states, end = [], now() + seconds
    while now() < end:
        states.append(lab.status(name)["state"])
        time.sleep(0.2)
    return states.count("protected"), len(states)


class SlowSyncs(SlowReads):
    """The same disk, on which each flush takes `delay.value` seconds."""

    def __init__(self, lab, host, size):
        self.delay = multiprocessing.RawValue("d", 0)
        super().__init__(lab, host, size)

    def answer(self, request):
        if struct.unpack_from("<I", request, 4)[0] == 20:
            time.sleep(self.delay.value)
        super().answer(request)
