"""The cluster. Each host has an ext4 disk, and each daemon a group by which the firewall knows it."""
import fcntl
import os
import shutil
import signal
import struct
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from fix_lib import credentials
from lab import BIN, say, sh, until
from release_lib import port
from users import PORTS, Record, serial
from verdict import is_replicated

SHUT_DOWN, WITHOUT_FLUSHING, FREEZE, THAW = 0x8004587D, 2, 0xC0045877, 0xC0045878


class Site:
    def __init__(self, lab, out, is_tight):
        self.lab, self.record, self.hosts = lab, Record(out / "record.jsonl"), lab.hosts + lab.notaries
        self.bits = {name: 2 << i for i, name in enumerate(lab.processes)}
        self.eras, self.rows, self.is_tight = dict.fromkeys(PORTS, 0), {}, is_tight
        self.may_connect, self.wake = threading.Event(), threading.Event()
        self.may_connect.set()
        lab.kill(*lab.processes)
        self.mark_packets()
        self.make_disks()
        self.start(*lab.processes)
        time.sleep(7)  # until the killed daemons' names are free
        self.create(("--primary", "host1", "--standby", "host2", "--witness", "host3") if is_tight else ())
        if is_tight:
            self.tighten()

    def mark_packets(self):
        marks = ["meta skgid 0 ct mark set ct mark or 1"]
        for group, (name, process) in enumerate(self.lab.processes.items(), 4200):
            process["argv"][:0] = "setpriv", f"--regid={group}", "--clear-groups"
            mark = f"ct mark set ct mark or {self.bits[name]}"
            marks.append(f"meta skgid {group} {mark}")
            if name in self.hosts:
                marks.append(f"th dport {port(self.lab, name)} {mark}")
        self.firewall("marks", -10, marks)

    def make_disks(self):
        for host in self.hosts:
            sh("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init=1", self.image(host), "1500M", check=True)
            self.mount(host)
            self.lab.mounts.append(self.lab.data(host))

    def create(self, places):
        server = self.lab.dir / "server"
        sh(BIN / "ccr-cc", "-O2", Path(__file__).with_name("server.c"), "-o", server, check=True)
        matcher = "--file", credentials(self.lab, ["T0", "T1"]), "--", "ccr-matcher"
        programs = {"book": (*matcher, "--credentials", "traders"), "server": ("--", server)}
        for name, number in PORTS.items():
            memory = "256MiB" if name == "server" else "128MiB"
            program = programs.get(name, ("--", "ccr-kv"))
            assert self.ccr("create", name, "--memory", memory, "--port", number, *places, *program)[0] == 0

    def tighten(self):
        """host2 takes no witness, and host3 nothing else."""
        self.lab.kill("host2", "host3")
        second, third = (self.lab.processes[host]["argv"] for host in ("host2", "host3"))
        second.remove("--overcommit")
        second += "--disk", "1MiB"
        if "--roles" in third:
            del third[third.index("--roles"):third.index("--roles") + 2]
        third += "--roles", "witness"
        self.start("host2", "host3")

    def ccr(self, *argv):
        began = time.time()
        code, text = self.lab.ccr(*argv, timeout=60)
        self.record("command", argv=[str(word) for word in argv], began=began, code=code, text=text)
        say("  ", *argv[:4], "->", code, text[-900:] if code or argv[0] == "recover" else "")
        return code, text

    def look(self, away=()):
        began = time.time()
        rows = {name: self.lab.status(name) for name in PORTS}
        keys = "state", "reason", "primary", "standby", "witness", "witnesses", "awaited", "notaries"
        self.rows = {name: {key: row.get(key) for key in keys} for name, row in rows.items()}
        self.record("status", began=began, away=list(away), rows=self.rows)
        return all(is_replicated(row) if self.is_tight else row["state"] == "protected"
                   for row in self.rows.values())

    def settle(self):
        """Waits for `protected`, with a plain `recover` for what stays down."""
        for seconds in (20, 15, 30):
            if until(self.look, seconds):
                return True
            say("   late:", {name: row["reason"] for name, row in self.rows.items() if row["reason"]})
            if any(row["state"] in ("down", "?") for row in self.rows.values()):
                self.record("needs operator", rows=self.rows)
                self.ccr("recover", "--all")
        self.record("stuck", rows=self.rows)
        return False

    def start(self, *names):
        self.lab.start(*[name for name in dict.fromkeys(names) if not self.lab.processes[name]["pid"]])

    def image(self, host):
        return self.lab.dir / f"{host}.img"

    def mount(self, host):
        sh("mount", "-o", "loop,noinit_itable,discard", self.image(host), self.lab.data(host), check=True)

    def control_disk(self, host, request, argument=0):
        assert os.path.ismount(self.lab.data(host))
        folder = os.open(self.lab.data(host), os.O_RDONLY)
        try:
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)

    def power_off(self, *names, gap=0):
        """In that order. Hosts lose what they have not synced."""
        self.record("stop", names=names)
        hosts = [name for name in names if name in self.hosts]
        for name in names:
            self.lab.signal(name, signal.SIGSTOP)
            if name in hosts:
                self.control_disk(name, SHUT_DOWN, WITHOUT_FLUSHING)
            time.sleep(gap)
        self.lab.kill(*names)
        for host in hosts:
            assert until(lambda: sh("umount", self.lab.data(host)).returncode == 0, 20)
            self.mount(host)

    def wipe(self, *names):
        sh("find", *map(self.lab.data, names), "-mindepth", 1, "-delete")

    def save(self, *names):
        with self.paused(*names):
            for name in names:
                sh("cp", "-a", "--sparse=always", self.lab.data(name), self.lab.dir / name)

    def put_back(self, *names):
        for name in names:
            self.wipe(name)
            sh("cp", "-aT", self.lab.dir / name, self.lab.data(name), check=True)
            sh("sync", "-f", self.lab.data(name))
            shutil.rmtree(self.lab.dir / name)

    def firewall(self, table, priority, rules):
        chain = f"type filter hook output priority {priority}; {'; '.join(rules)};"
        sh("nft", "-f", "-", input=f"table inet {table} {{ chain out {{ {chain} }}; }}", check=True)

    @contextmanager
    def paused(self, *names):
        for name in names:
            self.lab.signal(name, signal.SIGSTOP)
        yield
        for name in names:
            self.lab.signal(name, signal.SIGCONT)

    @contextmanager
    def parted(self, names, others):
        pairs = {self.bits[one] | self.bits[other] for one in names for other in others if other not in names}
        table = f"cut{next(serial)}"
        self.firewall(table, 0, [f"ct mark and {pair} == {pair} drop" for pair in pairs])
        yield
        sh("nft", "delete", "table", "inet", table, check=True)
