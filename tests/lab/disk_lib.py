"""What the scripts about witnesses' disks and `ccr recover` share."""
import ctypes
import multiprocessing
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from contextlib import suppress

from lab import BIN, Kv, now, say, sh


def rebuild(lab, flags={}, disks={}, overcommit=False):
    """Starts all hosts again, with more flags for good, and some on empty disks of the given sizes."""
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        argv = [word for word in lab.processes[host]["argv"] if overcommit or word != "--overcommit"]
        more = list(flags.get(host, ()))
        for flag in more[::2]:
            if flag in argv:
                del argv[argv.index(flag):argv.index(flag) + 2]
        lab.processes[host]["argv"] = argv + more
        if host in disks:
            lab.mount(lab.data(host), disks[host])
    lab.start(*lab.hosts)
    time.sleep(2.5)


def notaries(*hosts):
    return {host: ("--roles", "notary") for host in hosts}


def port_of(lab, name, flag="--listen"):
    argv = lab.processes[name]["argv"]
    return argv[argv.index(flag) + 1].rsplit(":", 1)[1]


def in_group(group):
    """For `before`: packets are told apart by their sender's group id."""
    return "setpriv", "--regid", group, "--clear-groups"


def cut(*rules):
    sh(
        "nft",
        "-f",
        "-",
        input="table inet cut { chain out { type filter hook output priority 0; %s; }; }" % "; ".join(rules),
        check=True,
    )


def free_mib(lab, host):
    return shutil.disk_usage(lab.data(host)).free >> 20


def fill_disk(lab, host, leave=0):
    """With a file that is not ccr's."""
    sh(
        "fallocate",
        "-l",
        shutil.disk_usage(lab.data(host)).free - leave,
        lab.data(host) / "other",
        check=True,
    )
    return lab.data(host) / "other"


def copies(lab, host):
    return set(lab.data(host).glob("witness/*"))


def churn(kv, mib, keys=8, pace=0.01):
    """Overwrites that many values of 256 KiB of noise. Returns the last confirmed count."""
    for step in range(4 * mib):
        assert kv("SET", step % keys, os.urandom(1 << 18)) == b"+OK"
        told = kv("INCR", "n")
        time.sleep(pace)
    return told


class Writer(threading.Thread):
    """The same until `stop` is set. `mib` is how much was confirmed, and `silence()` how long the present
    reply has taken."""

    def __init__(self, keys=8, pace=0.005, port=9000):
        super().__init__(daemon=True)
        self.kv, self.keys, self.pace, self.mib, self.stop, self.heard = (
            Kv(port, timeout=300),
            keys,
            pace,
            0,
            False,
            now(),
        )
        self.start()

    def run(self):
        with suppress(OSError):
            while (
                not self.stop and self.kv("SET", int(4 * self.mib) % self.keys, os.urandom(1 << 18)) == b"+OK"
            ):
                self.mib, self.heard = self.mib + 0.25, now()
                time.sleep(self.pace)

    def silence(self):
        return now() - self.heard


def describe(lab, name="kv"):
    status = lab.status(name)
    return f"{status['state']}: {status['reason']}"


def power_cut(lab, wiped=None):
    """Nothing is started again."""
    lab.kill(*lab.hosts, *[name for name in lab.processes if name not in lab.hosts])
    for path in lab.data(wiped).iterdir() if wiped else ():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def small_rack(lab, disks={}):
    """Witnesses fit only on host1 and host3, so while one is missing host2 keeps a stopgap log."""
    rebuild(lab, {"host2": ("--disk", "1MiB"), "host4": ("--roles", "witness"), **notaries("host5")}, disks)
    lend_room(lab, "host4")


def lend_room(lab, host):
    """`create` demands room for a witness on three hosts. This one has the role `witness` only while a
    `create` runs, and is else a notary."""
    create, argv = lab.create, lab.processes[host]["argv"]

    def take_role(role):
        if argv[argv.index("--roles") + 1] != role:
            argv[argv.index("--roles") + 1] = role
            lab.kill(host), lab.start(host), time.sleep(2.5)

    def create_with_room(*words, **more):
        take_role("witness"), create(*words, **more), take_role("notary")
        assert not copies(lab, host), f"{host} was given a witness"

    lab.create = create_with_room


def judge_dry_run(lab, told, mend=lambda: None):
    """Follows docs/incidents.md. A dry run that warns is right, and so is a real run that refuses."""
    code, promise = lab.ccr("recover", "kv", "--force", "--dry-run", timeout=60)
    say("dry run:", code, promise)
    if code != 0 or "nothing lost" not in promise:
        return None
    code, text = lab.ccr("recover", "kv", "--force", "--yes", timeout=60)
    say("real run:", code, text)
    mend()
    got = lab.get(seconds=15)
    if got == "NO ANSWER":
        say("again:", *lab.ccr("recover", "kv"))
        got = lab.get(seconds=15)
    if got != b"%d" % told:
        return f"the dry run said `{promise}`; a client was told {told}, and after the real run gets {got}"


class SlowBackup(threading.Thread):
    """`ccr backup kv -` into a pipe that takes about 600 KB a second, as a far site's link would."""

    def __init__(self, lab):
        super().__init__(daemon=True)
        self.process = subprocess.Popen(
            [BIN / "ccr", "backup", "kv", "-"], env=lab.env, stdout=subprocess.PIPE, start_new_session=True
        )
        lab.children.append(self.process)
        self.pause = 0.1
        assert self.process.stdout.read(1)
        self.start()

    def run(self):
        while self.process.stdout.read(1 << 16):
            time.sleep(self.pause)

    def finish(self):
        self.pause = 0
        return self.process.wait(30)


class SlowReads:
    """Puts a host's folder on ext4, on a loop device whose file a FUSE server holds. `rate.value` limits its
    reads, in MB a second."""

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
