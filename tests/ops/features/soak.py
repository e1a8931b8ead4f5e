"""The rounds: every workload begins a job, one fault meets them all, and everything is checked."""

import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from features.workload import JOBS, Workload, wait_for
from lab import GATEWAYS, Lab, run
from record import ETCD

FAULTS = ["kill", "cut_power", "cut_power", "black_out", "black_out", "fill_disks", "fill_disks", "wipe"]
FAULTS += ["freeze", "freeze_etcd", "kill_guests", "kill_commands", "cut_vault", "patch_host", "new_gateway"]


class Soak:
    def __init__(self, options, out, scratch):
        self.options, self.met = options, Counter()
        flags = {f"h{number}": ["--overcommit"] for number in range(1, 6)}
        self.lab = Lab(options, out, scratch, 5, options.programs, flags, {}, options.log_limit)
        (scratch / "vault").mkdir()
        self.lab.format_disk("vault")
        self.lab.mount("vault")
        self.vault = scratch / "vault"

        builds = [self.build("callbacks.c", f"-DPADDING={size}") for size in (1, 70000)]
        self.workloads = []
        for number, kind in enumerate(options.guests):
            port = 9000 + number
            programs = [self.build("server.c", f"-DPORT={port}")] if kind == "s" else builds
            self.workloads.append(Workload(self, f"{kind}{number}", port, programs))
        self.settle()

    def build(self, source, flag):
        program = self.lab.scratch / (source + flag)
        os.environ["PKG_CONFIG_PATH"] = str(self.options.programs.parent / "lib/pkgconfig")
        flags = run("pkg-config", "--cflags", "--libs", "ccr-guest").split() if source != "server.c" else []
        compiler = self.options.programs / "ccr-cc"
        run(compiler, "-O2", flag, Path(__file__).with_name(source), "-o", program, *flags)
        return program

    def remove(self, file):
        file.unlink()
        run("sync", "--file-system", self.vault)

    def retry(self, call, *arguments):
        for _ in range(200):
            with suppress(ConnectionError):
                return call(*arguments)
            time.sleep(0.25)
        return call(*arguments)

    def play_round(self):
        fault = random.choice(self.options.fault or FAULTS)
        jobs = {each: random.choice(self.options.job or JOBS) for each in self.workloads}
        self.ready, self.mended = (threading.Barrier(len(jobs) + 1, timeout=200) for _ in range(2))
        self.running, self.delay = {}, 0.3 + 0.7 * random.random() ** 2
        print(time.strftime("%T"), fault, *(f"{each.name}:{job}" for each, job in jobs.items()), flush=True)
        pool = ThreadPoolExecutor(len(jobs))
        outcomes = [pool.submit(each.do, job) for each, job in jobs.items()]
        for outcome in outcomes:
            outcome.add_done_callback(lambda done: done.exception() and self.ready.abort())
        try:
            self.ready.wait()
        except threading.BrokenBarrierError:
            errors = [each.exception() for each in outcomes if each.done()]
            raise min(errors, key=lambda error: isinstance(error, threading.BrokenBarrierError)) from None
        time.sleep(self.delay)
        for each, job in jobs.items():
            runs = any(one.poll() is None for one in self.running.get(each, []))
            self.met[job, fault] += runs or job == "merge"
        getattr(self, fault)()
        self.lab.restore()
        self.mended.wait()
        for outcome in outcomes:
            outcome.result()
        self.settle()

    def settle(self):
        began, rows = time.time(), {}

        def is_well():
            rows.update({row["name"]: (row["state"], row["reason"]) for row in self.lab.status()})
            for each in self.workloads:
                each.start_archivers()
                if each.has_main and each.may_cut_off and "--restart" in rows.get(each.name, "  ")[1]:
                    self.lab.ccr(*each.upgrade())
            serve = all(min(each.chain.answered) > began for each in self.workloads)
            return serve and all(rows.get(each.name, " ")[0] == "protected" for each in self.workloads)

        wait_for(lambda: rows, is_well)
        with ThreadPoolExecutor(len(self.workloads)) as pool:
            list(pool.map(Workload.check, self.workloads))
        ended = [node for node, process in self.lab.processes.items() if process.poll() is not None]
        assert not ended, f"{ended} ended by themselves"

    def some_hosts(self, most=2):
        return random.sample(self.lab.hosts, random.randint(1, most))

    def kill(self):
        self.lab.kill(*self.some_hosts())
        time.sleep(random.random())

    def cut_power(self):
        self.lab.power_off(*self.some_hosts(3))
        time.sleep(random.random())

    def black_out(self):
        self.lab.power_off(*self.lab.hosts, silent=False)
        self.cut_vault()

    def wipe(self):
        self.lab.power_off(*self.lab.hosts, silent=False)
        self.lab.wipe(random.choice(self.lab.hosts))

    def cut_vault(self):
        """With the machine that runs the archivers and the commands."""
        self.lab.stop_disk("vault")
        time.sleep(max(0, 0.6 - self.delay))  # until every command has begun
        self.kill_commands([signal.SIGKILL])
        self.lab.remount("vault")

    def kill_commands(self, signals=(signal.SIGKILL, signal.SIGINT)):
        for each in self.workloads:
            for process in [*self.running.get(each, []), *each.archivers]:
                process.send_signal(random.choice(signals))

    def fill_disks(self):
        with ExitStack() as scope:
            for disk in random.sample([*self.lab.hosts, "vault"], random.randint(1, 6)):
                scope.enter_context(self.lab.full_disk(disk))
            time.sleep(2 * random.random())

    def freeze(self):
        self.lab.freeze(*self.some_hosts())
        time.sleep(2 * random.random())

    def freeze_etcd(self):
        self.lab.freeze(*ETCD)
        time.sleep(4 * random.random())

    def kill_guests(self):
        for host in self.some_hosts(5):
            with suppress(OSError):
                self.lab.kill_guests(host)

    def replace(self, node):
        """Starts a successor, and returns the old process."""
        old = self.lab.processes[node]
        words = ["nsenter", f"--net=/run/netns/{node}", *self.lab.command(node), "--take-over"]
        with self.lab.open_log(node) as log:
            self.lab.processes[node] = subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True)
        return old

    def patch_host(self):
        """`ccr host --take-over`, which may itself meet a fault."""
        host, other = random.sample(self.lab.hosts, 2)
        both = [self.replace(host), self.lab.processes[host]]
        time.sleep(0.1 + 0.4 * random.random())
        random.choice([both[0].kill, both[1].kill, lambda: self.lab.power_off(other), self.fill_disks])()
        wait_for("one of the two to end", lambda: any(each.poll() is not None for each in both))
        time.sleep(1)
        del self.lab.processes[host]
        self.lab.processes.update({host: each for each in both if each.poll() is None})

    def new_gateway(self):
        for each in self.workloads:
            each.may_cut_off = True
        self.lab.kill(GATEWAYS[1])
