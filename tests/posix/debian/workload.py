"""One workload on a local cluster of its own, and the means to break that."""

import os
import signal

from harness.local_cluster import LocalCluster
from harness.processes import Process, run, signal_group
from harness.sandbox import Disk, mount_private_memory
from harness.scope import wait_for

HOSTS = [f"host{number}" for number in range(1, 6)]


def make_disks(scope, folder):
    """One for each host of the cluster in that new folder, which can lose power. It needs root."""
    mount_private_memory(scope, folder)
    (folder / "cluster").mkdir()
    return [Disk(scope, folder / "cluster" / host, "4G") for host in HOSTS]


def has_ended(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task")) < 2
    except (FileNotFoundError, ProcessLookupError):
        return True


class Workload:
    def __init__(self, scope, binaries, folder, name):
        self.scope, self.folder, self.name = scope, folder, name
        self.cluster = LocalCluster(scope, binaries / "ccr", folder, ["--hosts", len(HOSTS)])
        self.control, self.port = self.cluster.control, self.cluster.workload_ports[0]
        self.pids = {host: self.cluster.process(host)["pid"] for host in HOSTS}

    def ccr(self, verb, *arguments):
        return run(self.control.command(verb, self.name, *arguments), 300)

    def restart(self, hosts, disks=()):
        """Those disks lose what has not been synced."""
        for host in hosts if disks else ():
            signal_group(self.pids[host], signal.SIGSTOP)
        for disk in disks:
            disk.lose_power()
        for host in hosts:
            signal_group(self.pids[host], signal.SIGKILL)
        for host in hosts:
            wait_for(f"{host} to end", lambda: has_ended(self.pids[host]))
        for disk in disks:
            disk.power_on()
        for host in hosts:
            self.pids[host] = Process(self.scope, host, self.cluster.process(host)["argv"], self.folder).pid

    def kill(self, *roles):
        self.restart([self.control.status()[self.name][role] for role in roles])

    def replace_gateways(self):
        for name in "gateway1", "gateway2":
            command = [*self.cluster.process(name)["argv"], "--take-over"]
            Process(self.scope, f"{name}-next", command, self.folder).wait_for_output("serves on")

    def fail_over(self, cause):
        term = self.control.wait_until_protected(120)[self.name]["term"]
        cause()
        wait_for("a new primary", lambda: self.control.status()[self.name]["term"] > term, 120)
        self.control.wait_until_protected(120)
