"""The operator's commands of storm.py."""
import random
import signal
import time
from datetime import datetime, timezone

from clients import serial
from faults import Faults
from lab import BIN, say, until

COMMANDS = """idle backup restore rewind upgrade convert rehearse resize shrink drain switchover move tune
    verify reload_host reload_gateway interrupt rebalance force hand_back exhaust""".split()
SECOND_COMMANDS = {"resize", "shrink", "drain", "switchover", "move", "tune", "verify", "reload_gateway"}


class Commands:
    def __init__(self, site):
        self.site, self.lab, self.ccr, self.file = site, site.lab, site.ccr, site.lab.dir / "backup"
        self.saved = None

    def idle(self):
        pass

    def copy(self, *source, **facts):
        history = f"copy{next(serial)}"
        if not self.site.options.server and random.random() < 0.5:
            source += ("--", self.site.program(2))
        if self.ccr("create", "copy", "--port", 9001, "--from", *source, history=history, **facts) == 0:
            self.site.audit(9001, history)
        self.ccr("delete", "copy", "--yes")

    def backup(self):
        began = time.time()
        if self.ccr("backup", "kv", self.file) == 0:
            self.saved = began
        if self.saved:
            self.restore()

    def restore(self):
        self.copy(self.file, saved=self.saved) if self.saved else self.backup()

    def rewind(self):
        moment = round(time.time() - random.uniform(2, 20), 3)
        text = datetime.fromtimestamp(moment, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        self.copy(self.site.archive / "kv", "--until", text, until=moment)

    def upgrade(self, *flags):
        build = random.choice([1, 2])
        return self.ccr("upgrade", "kv", *flags, "--", self.site.program(build), next(serial), build=build)

    def convert(self):
        self.upgrade("--convert")

    def rehearse(self):
        self.upgrade("--check")

    def resize(self):
        self.ccr("resize", "kv", "--memory", f"{(self.site.status['memory_bytes'] >> 20) + 18}MiB")

    def shrink(self):
        self.ccr("resize", "kv", "--memory", f"{self.site.memory - random.randrange(16)}MiB")

    def drain(self):
        host = self.site.host()
        self.ccr("drain", host)
        until(lambda: self.ccr("drain", host, "--undo") == 0 or time.sleep(1), 20)

    def switchover(self):
        self.ccr("switchover", "kv")

    def move(self):
        role = random.choice(["primary", "standby", "witness"])
        self.ccr("set", "kv", f"--{role}", random.choice(self.lab.hosts))
        self.ccr("set", "kv", "--unset", role)

    def tune(self):
        self.ccr("set", "kv", "--epoch", random.choice(["adaptive", "adaptive", "fixed:5ms", "fixed:60ms"]))

    def verify(self):
        self.ccr("verify", "kv")

    def rebalance(self):
        self.ccr("rebalance")

    def force(self):
        """Forced only if its dry run says that nothing would be lost."""
        code, text = self.lab.ccr("recover", "kv", "--force", "--dry-run")
        say("   dry run:", text)
        self.ccr("recover", "kv", *["--force"] * (code == 0 and "nothing lost" in text))

    def exhaust(self):
        """Halts a large guest by a full heap, runs a command on it, and resizes it."""
        site, mib = self.site, self.site.options.mib
        if mib < 80 or self.site.options.server or site.status["heap_used_bytes"] < mib * 0.9 * 2**20:
            return
        if self.upgrade("--convert", "--memory", f"{mib * 2}MiB") != 0:
            return
        Faults(site).ask("exhaust", ("g", mib + 16))
        until(lambda: self.lab.status()["state"] == "down", 10)
        random.choice([self.idle, self.backup, self.drain, self.upgrade])()
        until(lambda: self.ccr("resize", "kv", "--memory", f"{site.memory}MiB") == 0 or time.sleep(1), 40)

    def hand_back(self):
        self.ccr("archive", "kv", "--to", self.site.archive, "--hand-over")
        take_back = ("archive", "kv", "--to", self.site.archive, "--take-back")
        until(lambda: self.ccr(*take_back) == 0 or self.lab.protected(seconds=1), 40)

    def reload(self, name):
        process = self.lab.processes[name]
        old = next(child for child in reversed(self.lab.children) if child.args[1] == process["argv"][1])
        new = self.lab.spawn([*process["argv"], "--take-over"], f"c/{name}.log")
        until(lambda: old.poll() is not None or new.poll() is not None, 30)
        if new.poll() is None:
            process["pid"] = new.pid
        self.site.record("reload", name=name, code=new.poll())

    def reload_host(self):
        self.reload(self.site.host())

    def reload_gateway(self):
        self.reload("gateway1")

    def interrupt(self):
        argv = random.choice([["resize", "kv", "--memory", f"{self.site.memory + random.randrange(99)}MiB"],
                              ["backup", "kv", self.file], ["switchover", "kv"]])
        child = self.lab.spawn([BIN / "ccr", *argv], "c/interrupted.log")
        time.sleep(random.random() * 0.6)
        child.send_signal(random.choice([signal.SIGINT, signal.SIGKILL]))
        child.wait(60)
