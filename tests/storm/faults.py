"""The faults of storm.py."""
import os
import random
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from clients import GATEWAYS, Client, background, serial
from lab import sh

FAULTS = """none kill freeze stutter cut cut_pair lossy narrow kill_guest kill_two power blackout power_wipe
    wipe roll_back fill_disk etcd_down etcd_back etcd_lost kill_gateway freeze_gateway cut_gateway poison
    sweep flood""".split()
COSTS_A_DISK = {"power_wipe", "wipe", "roll_back"}
ETCD = ["etcd1", "etcd2", "etcd3"]


class Faults:
    """Each method applies a fault, waits, and heals it."""

    def __init__(self, site):
        self.site, self.lab, self.due = site, site.lab, []

    def strike(self):
        fault = self.due.pop(0)
        self.site.record("fault", fault=fault)
        getattr(self, fault)()

    def wait(self, away=()):
        """The next fault may come while this one lasts."""
        if self.due and random.random() < 0.6:
            self.site.await_news()
            self.strike()
        for _ in range(8 if self.site.options.alone else 0):
            time.sleep(0.1)  # for about so long, an answer still counts as fresh
            self.site.record("status", away=away, status=self.lab.status())
        time.sleep(random.choice([0.05, 0.15, 0.4, 1, 1.5, 3]))

    def restart(self, *names, meanwhile=lambda: None):
        self.lab.kill(*names)
        meanwhile()
        self.wait(names)
        self.lab.start(*[name for name in names if not self.lab.processes[name]["pid"]])

    def pause(self, *names, meanwhile=None):
        for name in names:
            self.lab.signal(name, signal.SIGSTOP)
        meanwhile() if meanwhile else self.wait(names)
        for name in names:
            self.lab.signal(name, signal.SIGCONT)

    def sever(self, name, others, condition=""):
        pairs = [self.site.bits[name] | self.site.bits[other] for other in others if other != name]
        table = f"cut{next(serial)}"
        self.site.firewall(table, 0, [f"ct mark and {pair} == {pair} {condition} drop" for pair in pairs])
        self.wait([name] if others is self.lab.processes and not condition else [])
        sh("nft", "delete", "table", "inet", table, check=True)

    def empty(self, *names):
        sh("find", *map(self.lab.data, names), "-mindepth", 1, "-delete")

    def go_back(self, *names, also=()):
        def save():
            for name in names:
                sh("cp", "-a", self.lab.data(name), self.lab.dir / name)

        def put_back():
            for name in names:
                self.empty(name)
                sh("cp", "-aT", self.lab.dir / name, self.lab.data(name), check=True)
                shutil.rmtree(self.lab.dir / name)

        self.pause(*names, meanwhile=save)
        time.sleep(random.random() * 2)
        self.restart(*{*names, *also}, meanwhile=put_back)

    def none(self):
        pass

    def kill(self):
        self.restart(self.site.host())

    def freeze(self):
        self.pause(self.site.host())

    def stutter(self):
        for _ in range(8):
            self.pause(random.choice(self.lab.hosts), meanwhile=lambda: time.sleep(random.random() * 0.3))

    def cut(self):
        self.sever(self.site.host(), self.lab.processes)

    def cut_pair(self):
        self.sever(self.site.host(), random.choice([ETCD, GATEWAYS, random.sample(self.lab.hosts, 3)]))

    def lossy(self):
        self.sever(self.site.host(), self.lab.processes, "numgen random mod 100 < 30")

    def kill_guest(self):
        pid = self.lab.processes[self.site.host()]["pid"]
        with suppress(OSError):
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                for child in children.read_text().split():
                    os.kill(int(child), signal.SIGKILL)

    def kill_two(self):
        self.restart(*map(self.site.host, random.sample(["primary", "standby", "witness"], 2)))

    def power(self):
        self.restart(*self.lab.hosts)

    def power_wipe(self):
        self.restart(*self.lab.hosts, meanwhile=lambda: self.empty(self.site.host()))

    def wipe(self):
        host = self.site.host()
        self.restart(host, meanwhile=lambda: self.empty(host))

    def roll_back(self):
        self.go_back(self.site.host(), also=self.lab.hosts)

    def etcd_down(self):
        self.restart(*ETCD)

    def etcd_back(self):
        self.go_back(*ETCD)

    def etcd_lost(self):
        self.restart(*ETCD, meanwhile=lambda: self.empty(*ETCD))
        time.sleep(random.uniform(1, 5))
        self.site.ccr("recover", "--all")

    def all_back(self):
        """Beyond what ccr promises: check.py must find the loss."""
        self.go_back(*self.lab.hosts, *ETCD, also=GATEWAYS)

    def blackout(self):
        self.restart(*self.lab.processes)

    def fill_disk(self):
        disk = self.lab.data(self.site.host())
        sh("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (1 << 20)}", disk)
        time.sleep(2)
        self.wait()
        sh("mount", "-o", "remount,size=4G", disk, check=True)

    def narrow(self):
        self.sever(self.site.host(), self.lab.hosts, "limit rate over 1 mbytes/second")

    def kill_gateway(self):
        self.restart("gateway2")

    def freeze_gateway(self):
        self.pause("gateway2")

    def cut_gateway(self):
        self.sever("gateway2", self.lab.processes)

    def ask(self, habit, *requests):
        def work():
            with suppress(OSError), Client(self.site.record, "gateway1") as client:
                client.facts["habit"] = habit
                for request in requests:
                    client.send(*request)
                    client.read()

        background(work)
        time.sleep(random.random() * 0.3)

    def poison(self):
        self.ask("poison", ("x", random.choice([0, 300, self.site.blobs])))

    def sweep(self):
        self.ask("sweep", ("f", random.randrange(self.site.blobs * 2)), ("m", self.site.blobs))

    def flood(self):
        self.ask("flood", ("w", 40 << 20))
