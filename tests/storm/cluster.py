"""The cluster and workload that storm.py works on."""
import random
import time
from contextlib import suppress
from pathlib import Path

from clients import Client, Record
from lab import BIN, say, sh

HERE = Path(__file__).resolve().parent


class Site:
    """The cluster. Each daemon has a group of its own, by which the firewall marks its connections."""

    def __init__(self, lab, options):
        self.options = options
        self.lab, self.record = lab, Record(options.out / "record.jsonl")
        self.blobs, self.memory, self.archive = options.mib * 64, options.mib * 2 + 64, lab.dir / "archive"
        self.bits = {name: 2 << i for i, name in enumerate(lab.processes)}
        sh("mount", "-o", "remount,size=20G", lab.dir, check=True)
        self.restart_in_groups()
        self.build()
        self.create()

    def restart_in_groups(self):
        lab = self.lab
        marks = ["meta skgid 0 ct mark set ct mark or 1"]
        for group, (name, process) in enumerate(lab.processes.items(), 4200):
            argv = process["argv"] = ["setpriv", f"--regid={group}", "--clear-groups", *process["argv"]]
            mark = f"ct mark set ct mark or {self.bits[name]}"
            marks.append(f"meta skgid {group} {mark}")
            if name in lab.hosts:
                marks.append(f"th dport {argv[argv.index('--listen') + 1].split(':')[1]} {mark}")
        self.firewall("marks", -10, marks)
        lab.kill(*lab.processes)
        for host in lab.hosts:
            lab.mount(lab.data(host), "4G")
        lab.start(*lab.processes)

    def build(self):
        for build, compiler in ((1, BIN / "ccr-cc"), (2, "cc")):
            flags = [HERE / "ledger.c", "-O2", f"-DBUILD={build}"]
            self.lab.guest("", *flags, name=f"ledger{build}", compiler=compiler)
        if self.options.server:
            flags = ["-O2", "-DBUILD=1", "-I", BIN.parent / "include"]
            sh(BIN / "ccr-cc", HERE / "server.c", *flags, "-o", self.program(1), check=True)
            self.memory += 512

    def create(self):
        self.record("begin", server=self.options.server)
        time.sleep(7)  # until the killed daemons' names are free
        assert self.ccr("create", "kv", "--memory", f"{self.memory}MiB", "--port", 9000, "--connect",
                        "127.0.0.1:8000", "--", self.program(1), self.blobs) == 0
        self.archive.mkdir()
        if "rewind" in self.options.commands:
            self.lab.spawn([BIN / "ccr", "archive", "kv", "--to", self.archive], "c/archiver.log")

    def program(self, build):
        return self.lab.dir / f"ledger{build}"

    def firewall(self, table, priority, rules):
        chain = f"type filter hook output priority {priority}; {'; '.join(rules)};"
        sh("nft", "-f", "-", input=f"table inet {table} {{ chain out {{ {chain} }}; }}", check=True)

    def ccr(self, *argv, **facts):
        began = time.time()
        code, text = self.lab.ccr(*argv, timeout=90)
        self.record("command", argv=[str(word) for word in argv], began=began, code=code, text=text, **facts)
        say("  ", *argv[:4], "->", code, text[-300:] if code else "")
        return code

    def settle(self):
        """Waits for `protected`, with a plain `recover` if the workload stays down."""
        for seconds in (12, 15, 30):
            if self.lab.protected(seconds=seconds):
                self.status = self.lab.status()
                if self.status["state"] == "protected":
                    return True
            status = self.lab.status()
            self.record("late", state=status["state"], reason=status["reason"])
            say("   LATE", status["state"], status["reason"])
            if status["state"] in ("down", "?"):
                self.ccr("recover", "kv")
        self.record("stuck")
        return False

    def host(self, role=None):
        return self.status[role or random.choice(["primary", "primary", "standby", "witness"])]

    def await_news(self):
        """Returns just after the hosts have logged some lines, which is when copies change their roles."""
        def size():
            return sum(log.stat().st_size for log in logs)

        logs, end = list(self.lab.dir.glob("c/host*.log")), time.time() + 1 + self.options.mib / 100
        for _ in range(random.randrange(1, 10)):
            before = size()
            while size() == before and time.time() < end:
                time.sleep(0.0005)

    def audit(self, port=9000, history="main"):
        with suppress(OSError), Client(self.record, "gateway1", port, history) as client:
            for first in range(0, self.blobs, 1024):
                client.send("a", first)
                client.read()
