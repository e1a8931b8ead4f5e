"""etcd, hosts and gateways, each in a network namespace of its own, and the faults that they can suffer."""

import json
import os
import shutil
import signal
import time
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

from fault_run.clocks import WallClock
from fault_run.record import Outage
from harness.control import Control
from harness.etcd import MEMBERS, Etcd
from harness.network import Segment
from harness.processes import Process, program, run
from harness.sandbox import Disk, Network, mount_private_memory
from harness.scope import Failure, wait_for

HOST_PORT = 7000
ETCD_PORT = 6000
DISK_SIZE = "1G"
NOTARIES = 5


def has_stopped(pid):
    """Once one thread has stopped, no other returns from the kernel."""
    for thread in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(OSError):
            if thread.read_text().rpartition(")")[2].split()[0] in "TZ":
                return True
    return not Path(f"/proc/{pid}").exists()


class Cluster:
    """It belongs to the thread that made it. Nodes are host0, gateway0, etcd0 and so on."""

    def __init__(
        self, scope, binaries, logs, hosts=5, disks=False, flags=None, move_back=False, clocks=None,
        overcommit=True, log_limit="16MiB", notaries=NOTARIES, disk_size=DISK_SIZE, gateway_folders=False,
        by_address=False,
    ):
        """With `disks` each host has a file system to itself. `flags` has more flags for some daemons.

        With `clocks` each host has a wall clock to itself, and those in it start that many seconds ahead.
        Hosts that are only notaries, notary0 and so on, make up for fewer hosts than `notaries`.
        With `by_address` there is no gateway, and the caller shares a segment with the hosts.
        """
        flags = flags or {}
        self.scope = scope
        self.binaries = binaries
        self.logs = logs
        self.hosts = [f"host{index}" for index in range(hosts)]
        self.notaries = [f"notary{index}" for index in range(notaries - hosts)]
        self.gateways = [] if by_address else ["gateway0", "gateway1"]
        self.etcd = [f"etcd{index}" for index in range(MEMBERS)]
        self.processes = {}
        self.outages = []
        self.network = Network(scope, logs)
        self.segment = Segment() if by_address else None
        self.data = logs / "data"
        mount_private_memory(scope, self.data)
        self.clocks = {}
        for name in self.hosts if clocks is not None else []:
            self.clocks[name] = WallClock(self.data / f"{name}.clock", clocks.get(name, 0))
        secret = self.data / "secret"
        secret.touch(0o600)
        secret.write_bytes(os.urandom(32))

        etcd = Etcd(scope, [self.network.add(name) for name in self.etcd], ETCD_PORT, self.data, logs)
        self.processes.update(zip(self.etcd, etcd.members))
        self.control = Control(program(binaries, "ccr"), etcd.urls, secret)
        for name in self.gateways:
            folder = [f"--data={self.folder(name)}"] if gateway_folders else []
            bind = ["--bind", self.network.add(name).address]
            self._start("gateway", name, *bind, *folder, *flags.get(name, []))
        self.disks = {
            name: Disk(scope, self.data / name, disk_size) for name in self.hosts + self.notaries if disks
        }
        for name in self.hosts + self.notaries:
            node = self.network.add(name)
            if has_device := self.segment and name in self.hosts:
                self.segment.join(node)
            self._start(
                "host",
                name,
                f"--listen={node.address}:{HOST_PORT}",
                f"--data={self.folder(name)}",
                *([f"--log-limit={log_limit}"] if log_limit else []),  # small, so that faults meet merges
                *(["--roles=notary"] if name in self.notaries else []),
                *([f"--client-device={Segment.DEVICE}"] if has_device else []),
                *(["--overcommit"] if overcommit else []),
                *([] if move_back else ["--no-move-back"]),
                *flags.get(name, []),
            )
        for disk in self.disks.values():
            scope.callback(disk.resume)  # a process that waits for a frozen disk cannot be killed
        self.control.wait_for_nodes(hosts + len(self.notaries), len(self.gateways))

    def add_gateway(self, name):
        self.gateways.append(name)
        self._start("gateway", name, "--bind", self.network.add(name).address)

    def address(self, name):
        return self.network.nodes[name].address

    def folder(self, host):
        return self.data / host / "ccr"

    def status(self):
        """Empty while etcd does not answer."""
        with suppress(Failure):
            return self.control.status()
        return {}

    def record(self, name):
        """As etcd has it, sealed or not."""
        get = ["etcdctl", f"--endpoints={self.control.etcd}", "get", "--print-value-only"]
        return json.loads(run([*get, f"/ccr/workloads/{name}"]))["value"]

    def etcd_leader(self):
        def look():
            for name, url in zip(self.etcd, self.control.etcd.split(",")):
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                with suppress(OSError), opener.open(f"{url}/v3/maintenance/status", b"{}", 1) as reply:
                    status = json.load(reply)
                    if status.get("leader") == status["header"]["member_id"]:
                        return name
            return None

        return wait_for("etcd to have a leader", look)

    def kill(self, *names):
        self._signal(names, signal.SIGKILL)
        self._note_outages(names, forgets=True)

    def stop(self, name):
        """Asks it to end, and returns its exit code."""
        os.kill(self.processes[name].pid, signal.SIGTERM)
        code = self.processes[name].wait(timeout=60)
        self._note_outages([name], forgets=True)
        return code

    def freeze(self, *names):
        self._signal(names, signal.SIGSTOP)
        self._note_outages(names)

    def isolate(self, *names):
        """They still reach each other."""
        self.network.cut(names, set(self.processes) - set(names))
        self._note_outages(names)

    def die_silently(self, *names):
        """Not even their kernels send a packet any more."""
        self.freeze(*names)
        self._set_passing(names, False)
        self.isolate(*names)
        self.kill(*names)

    def set_clock(self, host, error):
        self.clocks[host].set(error)

    def wipe(self, name):
        """Empties the disk of a node that was killed."""
        self.processes[name].kill()
        shutil.rmtree(self.data / name if name in self.etcd else self.folder(name))

    @contextmanager
    def stand_ins(self, *hosts):
        """Meanwhile those hosts, which were killed, run on empty folders, and are given no work."""
        etcdctl = ["etcdctl", f"--endpoints={self.control.etcd}"]
        for host in hosts:
            process = self.processes[host]
            process.kill()
            self.folder(host).rename(self.data / host / "aside")
            run([*etcdctl, "put", f"/ccr/draining/{host}", '{"format":1,"value":true}'])
            starts = process.output().count("is listening on")
            process.restart()
            wait_for(f"{host} to start", lambda: process.output().count("is listening on") > starts)
        yield
        for host in hosts:
            self.wipe(host)
            (self.data / host / "aside").rename(self.folder(host))
            run([*etcdctl, "del", f"/ccr/draining/{host}"])

    def lose_power(self):
        """Kills every host and etcd, and drops what the hosts had not synced. Gateways are elsewhere."""
        self.cut_power(*self.hosts, *self.notaries, *self.etcd)

    def cut_power(self, *names):
        """Kills those nodes at one moment, and drops what the hosts among them had not synced."""
        disks = {name: disk for name, disk in self.disks.items() if name in names}
        self.freeze(*names)
        # A host that ran on for a moment would report a broken disk, which no power cut lets it do.
        for name in disks:
            wait_for(f"{name} to stop", lambda: has_stopped(self.processes[name].pid), interval=0.001)
        for disk in disks.values():
            disk.lose_power()
        self.kill(*names)
        for name, disk in disks.items():
            self.processes[name].kill()
            wait_for(f"the guests of {name} to end", lambda: succeeds(disk.power_on))

    def repair(self, *names):
        """Heals the network, and wakes or restarts the named nodes, or all."""
        ending = [each for each in self.outages if each.end is None and (not names or each.node in names)]
        for outage in ending:
            outage.end = time.time()
        self.network.heal()
        self._set_passing({outage.node for outage in ending}, True)
        killed = {outage.node for outage in ending if outage.forgets}
        # A host or a gateway refuses to start without etcd.
        for name in sorted({outage.node for outage in ending}, key=lambda name: name not in self.etcd):
            if name not in killed:
                self.processes[name].signal(signal.SIGCONT)
                continue
            if name not in self.etcd:
                self.etcd_leader()
            self.processes[name].restart()

    def check_processes(self):
        """Fails if any has ended that was not killed."""
        killed = {outage.node for outage in self.outages if outage.end is None}
        for name in self.processes.keys() - killed:
            self.processes[name].check()

    def _start(self, kind, name, *flags):
        (self.data / name).mkdir(exist_ok=True)
        command = [*self.network.nodes[name].enter, *self.control.command(kind, "--name", name, *flags)]
        if name in self.clocks:
            command = self.clocks[name].enter + command
        self.processes[name] = Process(self.scope, name, command, self.logs)

    def _set_passing(self, names, passes):
        for name in set(names) & set(self.hosts) if self.segment else ():
            self.segment.set_passing(self.network.nodes[name], passes)

    def _signal(self, names, number):
        for name in names:
            self.processes[name].signal(number)

    def _note_outages(self, names, forgets=False):
        self.outages += [Outage(name, time.time(), forgets) for name in names]


def succeeds(action, *arguments):
    with suppress(Failure):
        action(*arguments)
        return True
    return False
