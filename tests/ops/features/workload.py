"""What an operator does to one workload. Each job calls `meet` with the command that a fault is to meet, and
afterwards finishes what it must, and checks it."""

import random
import signal
import subprocess
import time
from datetime import datetime, timezone

from features.clients import Chain
from lab import GATEWAYS

COMMANDS = ["upgrade", "convert", "grow", "shrink", "switch_over", "move_copy", "tune", "apply", "rebalance"]
JOBS = COMMANDS + ["two_at_once", "merge", "pieces", "back_up", "restore"]
JOBS += ["go_back", "hand_over", "take_over"]


def wait_for(what, look, limit=90):
    deadline = time.time() + limit
    while not look():
        assert time.time() < deadline, f"waited {limit} s for {what() if callable(what) else what}"
        time.sleep(0.25)


class Workload:
    def __init__(self, soak, name, port, programs):
        self.soak, self.lab, self.name, self.port, self.programs = soak, soak.lab, name, port, programs
        self.has_main, self.memory_kib, self.killed_children = len(programs) == 1, 256 << 10, 0
        self.program = programs[0]
        self.key = "--key-file", self.lab.scratch / "secret"
        self.to, self.url = ("--to", soak.vault, *self.key), soak.vault / name
        self.repeat("create", name, f"--memory={self.memory_kib}KiB", f"--port={port}", "--", self.program)
        self.chain = Chain([(self.lab.address[gateway], port) for gateway in GATEWAYS])
        self.archivers = [None] * random.randint(1, 2)
        self.may_cut_off = self.may_kill_child = False
        self.cut_off = 0

    def begin(self, *words):
        with open(self.lab.out / f"{self.name}.log", "a") as log:
            print(datetime.now().time(), *words, file=log, flush=True)
            return subprocess.Popen([self.lab.program, *map(str, words)], stdout=log, stderr=log)

    def repeat(self, *words, or_until="\0"):
        def succeeds():
            self.last = self.lab.ccr(*words, extra_s=60)
            with open(self.lab.out / f"{self.name}.log", "a") as log:
                print(datetime.now().time(), *words, "\n", self.last.stdout, self.last.stderr, file=log)
            return self.last.returncode == 0 or or_until in self.last.stderr

        wait_for(lambda: self.last, succeeds)

    def meet(self, *commands):
        """Returns whether all succeeded."""
        self.soak.ready.wait()
        time.sleep(random.random() * 0.5)
        running = [self.begin(*words) for words in commands]
        self.soak.running[self] = running
        self.soak.mended.wait()
        return all([process.wait(150) == 0 for process in running])

    def start_archivers(self):
        keep = ["--keep", self.soak.options.keep] if self.soak.options.keep else []
        for index, process in enumerate(self.archivers):
            if process is None or process.poll() is not None:
                self.archivers[index] = self.begin("archive", self.name, *self.to, *keep)

    def do(self, job):
        if job in COMMANDS:
            self.meet(getattr(self, job)())
        else:
            getattr(self, job)()

    def check(self):
        """Once it serves again."""
        self.chain.check()
        _, killed = self.chain.audit(self.chain.addresses[0], self.chain.last)
        assert killed == self.killed_children or self.may_kill_child, f"{self.name} lost a child"
        assert self.chain.cut_off == self.cut_off or self.may_cut_off, f"{self.name} lost a connection"
        self.killed_children, self.cut_off = killed, self.chain.cut_off
        self.may_cut_off = self.may_kill_child = False
        self.repeat("verify", self.name, or_until="differ")
        assert self.last.returncode == 0 and "differ" not in self.last.stdout, self.last

    def upgrade(self, *flags):
        self.may_cut_off = self.may_kill_child = self.has_main
        self.program = random.choice(self.programs)
        flags = ["--restart", "--force"] if self.has_main else flags  # a resize may have cost it a child
        return "upgrade", self.name, *flags, "--", self.program

    def convert(self):
        return self.upgrade("--convert")

    def grow(self, sign=1):
        self.memory_kib += sign * random.choice([64, 1024, 8192])
        self.may_kill_child = True
        return "resize", self.name, f"--memory={self.memory_kib}KiB"

    def shrink(self):
        return self.grow(-1)

    def switch_over(self):
        return "switchover", self.name

    def move_copy(self):
        role = random.choice(["primary", "standby", "witness"])
        return "set", self.name, f"--{role}={random.choice(self.lab.hosts)}"

    def tune(self):
        return "set", self.name, f"--hang-limit={random.randint(20, 60)}s", "--unset=primary,standby,witness"

    def apply(self):
        self.grow()
        keys = {"program": self.program, "memory": f"{self.memory_kib}KiB", "hang-limit": "30s"}
        keys.update(zip(["primary", "standby", "witness"], random.sample(self.lab.hosts, 3)))
        lines = [f"[workloads.{self.name}]", f"port = {self.port}"]
        lines += [f'{key} = "{value}"' for key, value in keys.items()]
        (file := self.lab.scratch / f"{self.name}.toml").write_text("\n".join(lines))
        return "apply", file

    def rebalance(self):
        return ("rebalance",)

    def two_at_once(self):
        self.meet(*(getattr(self, job)() for job in random.choices(COMMANDS, k=2)))

    def merge(self):
        """Which also makes the guest spill its pages, and come back to them."""
        self.chain.wishes.append(f"noise {random.choice([9, 12, 35])}")
        self.meet()

    def pieces(self):
        for process in self.archivers:
            process.send_signal(signal.SIGSTOP)
        asked = time.time()
        self.chain.wishes += ["noise 6"] * 3
        wait_for("the noise", lambda: not self.chain.wishes and min(self.chain.answered) > asked)
        self.soak.ready.wait()
        time.sleep(max(0, self.soak.delay - random.random() * 0.5))
        self.soak.running[self] = self.archivers
        for process in self.archivers:
            process.send_signal(signal.SIGCONT)
        self.soak.mended.wait()

    def create_past(self, *origin):
        return "create", f"{self.name}-past", f"--port={self.port + 100}", *self.key, "--from", *origin

    def audit_past(self, serial):
        reached, _ = self.soak.retry(self.chain.audit, (self.chain.addresses[0][0], self.port + 100), serial)
        self.repeat("delete", f"{self.name}-past", "--yes", or_until="no workload")
        return reached

    def back_up(self):
        """If it succeeds, or leaves a file at all, that must be whole."""
        file, serial = self.soak.vault / f"{self.name}.ccr", self.chain.last
        if self.meet(("backup", self.name, file, *self.key)) or file.exists():
            self.repeat(*self.create_past(file), or_until="exists already")
            self.audit_past(serial)
            self.soak.remove(file)

    def restore(self):
        file, serial = self.soak.vault / f"{self.name}.ccr", self.chain.last
        self.repeat("backup", self.name, file, *self.key)
        if not self.meet(self.create_past(file)):
            self.repeat(*self.create_past(file), or_until="exists already")
        self.audit_past(serial)
        self.soak.remove(file)

    def go_back(self):
        self.await_archive()
        serial = self.archived - random.randrange(3)
        until = datetime.fromtimestamp(self.chain.heard.get(serial, time.time()), timezone.utc).isoformat()
        words = self.create_past(self.url, "--until", until)
        if not self.meet(words):
            words = self.create_past(self.url) if self.soak.options.keep else words
            self.repeat(*words, or_until="exists already")
        reached = self.audit_past(serial)
        if "--until" in words and serial in self.chain.heard:
            assert reached <= serial + 2, (reached, serial)

    def await_archive(self):
        def has_all_before(moment):
            rows = [row for row in self.lab.status() if row["name"] == self.name]
            age = time.time() - moment - 1.1  # a report may be a second old
            archives = [one for row in rows for one in row["archives"]]
            return any(one["lag_us"] / 1e6 < age and not one["problem"] for one in archives)

        for _ in "the base", "a moment after it":
            self.archived, moment = self.chain.last, time.time()
            wait_for(f"the archive of {self.name}", lambda: has_all_before(moment))

    def hand_over(self):
        words = "archive", self.name, *self.to
        if self.meet((*words, "--hand-over")) and random.random() < 0.5:
            self.delete()
            self.repeat(*self.create_successor(), or_until="in this cluster has taken over")
        else:
            self.repeat(*words, "--take-back", or_until="it is not handed over")

    def take_over(self):
        self.repeat("archive", self.name, *self.to, "--hand-over")
        self.delete()
        if not self.meet(*[self.create_successor()] * random.randint(1, 2)):
            self.repeat(*self.create_successor(), or_until="in this cluster has taken over")

    def delete(self):
        self.may_cut_off = True
        self.repeat("delete", self.name, "--yes", or_until="no workload")

    def create_successor(self):
        return "create", self.name, f"--port={self.port}", *self.key, "--from", self.url, "--take-over"
