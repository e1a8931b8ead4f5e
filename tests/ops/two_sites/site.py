"""A cluster of four hosts with short logs, and what can be done to it."""

import shutil
import signal
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.full_size import has_ended
from harness.local_cluster import LocalCluster
from harness.processes import Process, run
from harness.scope import wait_for
from operating import signal_host

HOSTS = "host1", "host2", "host3", "host4"
DISK_SIZE = "size=20G"


def mount_disk(scope, folder):
    run(["mount", "-t", "tmpfs", "-o", DISK_SIZE + ",mode=700", "none", folder])
    scope.callback(run, ["umount", "--lazy", folder])


@contextmanager
def full_disks(folders):
    for folder in folders:
        slack = 4096
        while subprocess.call(
            ["mount", "-o", f"remount,size={shutil.disk_usage(folder).used + slack}", folder],
            stderr=subprocess.DEVNULL,
        ):
            slack *= 2  # it has grown meanwhile
    yield
    for folder in folders:
        run(["mount", "-o", "remount," + DISK_SIZE, folder])


class Site(LocalCluster):
    def __init__(self, scope, options, logs):
        self.scope, self.directory = scope.enter_context(ExitStack()), Path(tempfile.mkdtemp(dir=logs))
        super().__init__(self.scope, options.bin / "ccr", self.directory, ["--hosts", len(HOSTS)])
        self.hosts, self.archivers = {}, []
        self.disks = [self.directory / "cluster" / host for host in HOSTS]
        for host, disk in zip(HOSTS, self.disks):
            signal_host(self, host)
            wait_for(f"{host} to end", lambda: has_ended(self.process(host)["pid"]))
            if options.full_disks:
                mount_disk(self.scope, disk)
            words = [*self.process(host)["argv"], "--log-limit", options.log_limit]
            self.hosts[host] = Process(self.scope, host, words, self.directory)
        for process in self.hosts.values():
            process.wait_for_output("is listening")

    def ccr(self, *words):
        return run(self.control.command(*words), 120)

    def begin(self, name, *words):
        return Process(self.scope, name, self.control.command(*words), self.directory)

    def cut_power(self):
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in [*self.hosts.values(), *self.archivers]:
                process.signal(number)

    def repair(self):
        for process in [*self.hosts.values(), *self.archivers]:
            process.signal(signal.SIGCONT) if process.running() else process.restart()
