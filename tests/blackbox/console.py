"""What an operator does with the `ccr` command, with each outcome marked in the record."""

import contextlib
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

from judge import ROLES
from record import Marks

FIRST_PORT = 9000


class Console:
    """Needs CCR_ETCD and CCR_SECRET_FILE."""

    def __init__(self, program, out, patience):
        self.out, self.patience = out, patience
        self.use(program)
        self.mark = Marks(out / "marks.jsonl")
        self.workloads = {}
        self.addresses = {}  # by port, of the workloads that have one
        self.feed = None  # the address to which they publish
        self.recorders = []
        self.clients = None

    def use(self, program):
        """From now on, also for the recorder of status: an older command cannot read newer records."""
        self.program = str(program)
        (link := self.out / "next-ccr").symlink_to(program)
        link.replace(self.out / "ccr")

    def ccr(self, *words, extra_s=0):
        forces = words[0] == "recover" and "--force" in words
        with self.mark.resets() if forces else contextlib.nullcontext():
            return self.call(words, extra_s)

    def call(self, words, extra_s):
        try:
            return subprocess.run(
                [self.program, *map(str, words)],
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=self.patience + extra_s,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, -1, "", "timed out")

    def must(self, *words):
        done = self.ccr(*words)
        self.mark.expect(f"ccr {words[0]} succeeds", done.returncode == 0, done.stdout + done.stderr)
        return done.returncode == 0

    def create(self, guest, placements, manner="first", addresses=(), feed=None):
        """`addresses` has an IP interface for each workload, or none for any."""
        self.addresses = {FIRST_PORT + number: each for number, each in enumerate(addresses)}
        self.feed = feed
        for number, hosts in enumerate(placements):
            name, port = f"w{number}", FIRST_PORT + number
            places = [f"--{role}={host}" for role, host in zip(ROLES, hosts)]
            flags = ["--memory=128MiB", f"--port={port}", "--hang-limit=2s", *places]
            flags += [f"--address={self.addresses[port]}"] if addresses else []
            flags += [f"--publish={feed}:{port}"] if feed else []
            if not self.must("create", name, *flags, "--", guest, manner):
                raise RuntimeError(f"{name} was not created")
            self.workloads[name] = port

    def status(self):
        return json.loads(self.ccr("status", "--json").stdout or "{}").get("workloads", [])

    def await_protected(self):
        """Returns the first workload's primary, standby and witness."""
        deadline = time.time() + self.patience
        while time.time() < deadline:
            reports = self.status()
            if [each["state"] for each in reports] == ["protected"] * len(self.workloads):
                return [reports[0][role] for role in ROLES]
            time.sleep(0.03)
        raise RuntimeError(f"not protected again: {[(r['name'], r['state'], r['reason']) for r in reports]}")

    def await_report(self, what, is_wanted):
        deadline = time.time() + self.patience
        while not any(map(is_wanted, reports := self.status())) and time.time() < deadline:
            time.sleep(0.1)
        self.mark.expect(what, any(map(is_wanted, reports)), reports)

    def await_no_disk(self):
        self.await_report(
            "no disk, no reply", lambda each: each["state"] == "holding" and "disk" in each["reason"]
        )

    def settle(self):
        """Every workload must become protected, with equal copies."""
        self.await_protected()
        for name in self.workloads:
            self.must("verify", name)
        return self.await_protected()

    def observe(self, *words):
        script = Path(__file__).with_name("observe.py")
        self.recorders.append(subprocess.Popen([sys.executable, script, "--out", self.out, *map(str, words)]))

    def start_load(self, gateways, rate, noise, idle=(), dozing=False):
        self.mark.phase("calm")
        ports = [f"{name}={port}" for name, port in self.workloads.items()]
        if self.feed:
            self.observe("feed", "--bind", self.feed, "--workload", *ports)
        if self.addresses:
            ports = [f"{name}={self.addresses[port].ip}:{port}" for name, port in self.workloads.items()]
        self.observe("status", "--ccr", self.out / "ccr", *(["--every=1"] if dozing else []))
        self.observe(
            "clients",
            *(["--idle-rate=0.3"] if dozing else []),
            "--rate",
            rate,
            "--noise",
            noise,
            "--idle",
            *idle,
            "--gateway",
            *(f"{name}={address}" for name, address in gateways.items()),
            "--workload",
            *ports,
        )
        self.clients = self.recorders[-1]
        while not (self.out / "clients.jsonl").exists() and self.clients.poll() is None:
            time.sleep(0.01)
        time.sleep(1)

    @contextlib.contextmanager
    def surge(self):
        """Gives the idle workloads the full load."""
        self.clients.send_signal(signal.SIGUSR1)
        try:
            yield
        finally:
            self.clients.send_signal(signal.SIGUSR2)

    def stop_load(self):
        self.mark.phase("calm")
        time.sleep(1)
        for recorder in self.recorders:
            recorder.terminate()
        for recorder in self.recorders:
            self.mark.expect("the recorders work", recorder.wait() == 0)
