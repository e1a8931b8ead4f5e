"""What the scripts of all the bugs share: `ccr up` in private namespaces, its faults, and a client of
ccr-kv. Needs root.

A script calls `main(scenario)`. The scenario gets a Lab and whether to apply the trigger, and returns a
sentence if the bug showed.
"""

import ctypes
import json
import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path


BIN = Path(os.environ["CCR_BIN"]).resolve()
now, BEGAN = time.monotonic, time.monotonic()


def sh(*argv, **more):
    return subprocess.run([str(a) for a in argv], capture_output=True, text=True, errors="replace", **more)


def say(*words):
    print(f"[{now() - BEGAN:5.1f}]", *words, flush=True)


def until(test, seconds):
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(0.1)
    return result


class Kv:
    """One connection to ccr-kv: `Kv()("INCR", "n")`."""

    def __init__(self, port=9000, ip="127.0.0.1", timeout=30):
        self.socket = socket.create_connection((ip, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def send(self, *words):
        words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))

    def read(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        if line[:1] == b"$":
            return None if line[1:2] == b"-" else self.file.read(int(line[1:]) + 2)[:-2]
        if line[:1] == b"*":
            return [self.read() for _ in range(int(line[1:]))]
        return int(line[1:]) if line[:1] == b":" else line.strip()

    def __call__(self, *words):
        self.send(*words)
        return self.read()


class Counter(threading.Thread):
    """Counts with INCR until `stop` is set. `last` is the last confirmed count, and `error` says what ended
    it early."""

    def __init__(self, port=9000, ip="127.0.0.1", key="n", pace=0.005):
        super().__init__(daemon=True)
        self.kv, self.key, self.pace = Kv(port, ip, 120), key, pace
        self.last = self.error = self.sent = None
        self.gap, self.stop = 0, False
        self.start()

    def run(self):
        try:
            while not self.stop:
                self.sent = now()
                count = self.kv("INCR", self.key)
                self.gap, self.sent = max(self.gap, now() - self.sent), None
                if self.last is not None and count != self.last + 1:
                    self.error = f"WRONG: {count} after {self.last}"
                    return
                self.last = count
                time.sleep(self.pace)
        except OSError as error:
            self.error, self.sent = repr(error), None

    def worst(self):
        """The longest wait in seconds since the last call, one that still lasts included."""
        gap, self.gap = max(self.gap, now() - (self.sent or now())), 0
        return gap


class Lab:
    """etcd1 to etcd3, host1 to hostN, and gateway1 and gateway2 on 127.0.0.1 and 127.0.0.2. `processes` is
    cluster.json's list, by name."""

    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="ccr-repro-"))
        self.env, self.children, self.processes, self.mounts = dict(os.environ), [], {}, []
        self.mount(self.dir, "8G")

    def up(self, hosts):
        self.spawn(
            [BIN / "ccr", "up", "--dir", self.dir / "c", "--hosts", hosts, "--port", 12000, "--with-metrics"],
            "up",
        )
        assert until(lambda: "ready" in (self.dir / "up").read_text().split(), 60), (
            self.dir / "up"
        ).read_text()
        cluster = json.loads((self.dir / "c/cluster.json").read_text())
        self.processes = {p["name"]: p for p in cluster["processes"]}
        self.hosts = [name for name in self.processes if name.startswith("host")]
        self.notaries = [name for name in self.processes if name.startswith("notary")]
        self.env.update(CCR_ETCD=cluster["etcd"], CCR_SECRET_FILE=cluster["secret_file"])

    def mount(self, path, size):
        sh("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", path, check=True)
        self.mounts.append(path)

    def spawn(self, argv, log):
        with open(self.dir / log, "a") as out:
            self.children.append(
                subprocess.Popen(
                    [str(a) for a in argv],
                    env=self.env,
                    stdout=out,
                    stderr=out,
                    stdin=subprocess.DEVNULL,
                    start_new_session=True,
                )
            )
        return self.children[-1]

    def new_cluster(self):
        """The flag that a new cluster's first `apply` needs, in a version that has it."""
        return ["--new-cluster"] * ("--new-cluster" in self.ccr("apply", "--help")[1])

    def ccr(self, *argv, timeout=40):
        """The exit code and the output. A version that asks for `--yes` is given it."""
        try:
            done = sh(BIN / "ccr", *argv, env=self.env, stdin=subprocess.DEVNULL, timeout=timeout)
        except subprocess.TimeoutExpired:
            return 124, f"no end in {timeout} s"
        if (
            done.returncode
            and "--yes" in done.stderr
            and "--yes" not in argv
            and argv[0] in ("delete", "recover")
        ):
            return self.ccr(*argv, "--yes", timeout=timeout)
        return done.returncode, (done.stdout + done.stderr).strip()

    def create(
        self,
        name="kv",
        port=9000,
        memory="512MiB",
        flags=(),
        program=("ccr-kv",),
        on=("host1", "host2", "host3"),
    ):
        roles = [word for pair in zip(("--primary", "--standby", "--witness"), on) for word in pair]
        code, text = self.ccr(
            "create", name, "--memory", memory, "--port", port, *roles, *flags, "--", *program
        )
        assert code == 0, text

    def guest(self, source, *flags, name="guest", compiler="c++"):
        """Compiles C++ text against the installed tree, and returns the program's path."""
        (self.dir / f"{name}.cpp").write_text(source)
        found = sh(
            "pkg-config",
            "--cflags",
            "--libs",
            "ccr-guest",
            env={**os.environ, "PKG_CONFIG_PATH": str(BIN.parent / "lib/pkgconfig")},
        )
        built = sh(
            compiler, "-O2", self.dir / f"{name}.cpp", "-o", self.dir / name, *flags, *found.stdout.split()
        )
        assert built.returncode == 0, built.stderr
        return self.dir / name

    def status(self, name="kv"):
        text = self.ccr("status", name, "--json")[1]
        try:
            return json.JSONDecoder().raw_decode(text)[0]["workloads"][0]
        except (ValueError, LookupError):
            return {"state": "?", "reason": text[:300]}

    def protected(self, name="kv", seconds=20):
        return until(lambda: self.status(name)["state"] == "protected", seconds)

    def signal(self, name, number):
        if self.processes[name]["pid"]:
            with suppress(ProcessLookupError):
                os.killpg(self.processes[name]["pid"], number)

    def confine(self, cores):
        """Every thread of the daemons, and so what they start from now on."""
        for process in self.processes.values():
            for thread in os.listdir(f"/proc/{process['pid']}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    def kill(self, *names):
        """All at once: none sees another's death."""
        for name in names:
            self.signal(name, signal.SIGSTOP)
        for name in names:
            self.signal(name, signal.SIGKILL)
            self.processes[name]["pid"] = 0
        time.sleep(0.5)

    def start(self, *names, before=(), after=()):
        for name in names:
            self.processes[name]["pid"] = self.spawn(
                [*before, *self.processes[name]["argv"], *after], f"c/{name}.log"
            ).pid

    def data(self, name):
        return self.dir / "c" / name

    def log(self, name, lines=8):
        return "\n".join((self.dir / f"c/{name}.log").read_text(errors="replace").splitlines()[-lines:])

    def get(self, key="n", port=9000, seconds=20):
        """GET on new connections until one answers. Returns "NO ANSWER" if none does."""

        def once():
            with suppress(OSError):
                return [Kv(port, timeout=3)("GET", key)]

        return (until(once, seconds) or ["NO ANSWER"])[0]

    def close(self):
        for name in self.processes:
            self.signal(name, signal.SIGKILL)
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        time.sleep(0.5)
        for path in reversed(self.mounts):
            sh("umount", "-l", path)
        self.dir.rmdir()


def main(scenario, hosts=3):
    """Exits with 1 if the bug showed, 0 if not, and 2 if the script itself broke. `--control` leaves the
    trigger out."""
    assert (
        ctypes.CDLL(None).unshare(0x20000 | 0x40000000) == 0
    ), "needs root, for mount and network namespaces"
    sh("mount", "--make-rprivate", "/", check=True)
    sh("ip", "link", "set", "lo", "up", check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    lab = Lab()
    try:
        if hosts:
            lab.up(hosts)
        bug = scenario(lab, "--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        lab.close()
    print("BUG: " + " ".join(str(bug).split()) if bug else "no bug showed")
    sys.exit(1 if bug else 0)
