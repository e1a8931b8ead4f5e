"""The cluster of bench/faults, whose nodes each have a network namespace, and its faults. Needs root."""

import os
import re
import signal
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import NamedTuple

from harness.control import Control
from harness.etcd import MEMBERS, Etcd
from harness.processes import Process, run
from harness.sandbox import CPU_CGROUPS, Disk, Network, cpu_quota, mount_private_memory
from harness.scope import wait_for

HOSTS = [f"host{index}" for index in range(4)]
GATEWAYS = ["gateway0", "gateway1"]
ETCD = [f"etcd{index}" for index in range(MEMBERS)]
ETCD_PORT, HOST_PORT, METRICS_PORT = 6000, 7000, 9400
PROTECTED = 3  # in the metric ccr_primary_state


class Lab:
    """Disks are in memory. It belongs to the thread that made it, and to those that this starts."""

    def __init__(self, scope: ExitStack, ccr: Path, logs: Path, with_disks: bool) -> None:
        self.network = Network(scope, logs)
        data = logs / "data"
        mount_private_memory(scope, data)
        secret = data / "secret"
        secret.touch(0o600)
        secret.write_bytes(os.urandom(32))
        etcd = Etcd(scope, [self.network.add(name) for name in ETCD], ETCD_PORT, data, logs)
        self.processes = dict(zip(ETCD, etcd.members))
        self.control = Control(ccr, etcd.urls, secret)
        self.disks = {host: Disk(scope, data / host, "5G") for host in HOSTS if with_disks}
        notaries = ["notary0"] if "notary" in run([ccr, "host", "--help"]) else []  # 0.4.0 has none
        for name in GATEWAYS + HOSTS + notaries:
            node = self.network.add(name)
            flags = [f"--name={name}", f"--metrics={node.address}:{METRICS_PORT}"]
            if name in GATEWAYS:
                command = self.control.command("gateway", *flags, f"--bind={node.address}")
            else:
                flags += [f"--listen={node.address}:{HOST_PORT}", f"--data={data / name / 'ccr'}"]
                flags += ["--overcommit", *["--roles=notary"] * (name in notaries)]
                command = self.control.command("host", *flags)
            self.processes[name] = Process(scope, name, [*node.enter, *command], logs)
        for disk in self.disks.values():
            scope.callback(disk.resume)  # a process that waits for a frozen disk cannot be killed
        self.control.wait_for_nodes(len(HOSTS + notaries), len(GATEWAYS))

    def address(self, name: str) -> str:
        return self.network.nodes[name].address

    def metric(self, name: str, metric: str) -> float | None:
        """The first series of that name, or None if there is none or the node does not answer."""
        server = f"http://{self.address(name)}:{METRICS_PORT}"
        if name in ETCD:
            server = self.control.etcd.split(",")[ETCD.index(name)]
        opener = urllib.request.OpenerDirector()  # with no proxy
        opener.add_handler(urllib.request.HTTPHandler())
        with suppress(OSError, HTTPException), opener.open(f"{server}/metrics", timeout=0.3) as page:
            if found := re.search(rf"^{metric}(?:{{.*}})? (\S+)$", page.read().decode(), re.MULTILINE):
                return float(found[1])
        return None

    def etcd_leader(self) -> str:
        def look() -> str | None:
            return next((name for name in ETCD if self.metric(name, "etcd_server_is_leader")), None)

        return wait_for("etcd to have a leader", look)

    def bytes_to_hosts(self) -> int:
        return sum(map(self.network.received_bytes, HOSTS))


class State(NamedTuple):
    time: float
    host: str
    is_protected: bool


class StateWatch:
    """Asks each host every 25 ms for the state that it reports as a primary."""

    def __init__(self, scope: ExitStack, lab: Lab) -> None:
        self._states: list[State] = []
        self._over = threading.Event()
        for host in HOSTS:
            thread = threading.Thread(target=self._watch, args=(lab, host))
            thread.start()
            scope.callback(thread.join)
            scope.callback(self._over.set)

    def _watch(self, lab: Lab, host: str) -> None:
        while not self._over.wait(0.025):
            if (state := lab.metric(host, "ccr_primary_state")) is not None:
                self._states.append(State(time.monotonic(), host, state == PROTECTED))

    def protected_since(self) -> float | None:
        """When the present primary last became protected, if that has lasted half a second."""
        states = list(self._states)
        last = next((state for state in reversed(states) if state.is_protected), None)
        if last is None or time.monotonic() - last.time > 0.2:
            return None
        since = None
        for state in states:
            if state.host == last.host:
                since = (since or state.time) if state.is_protected else None
        return since if since and last.time - since > 0.5 else None


# A fault is given a node, and the seconds for which to keep on. Kill, freeze and cut are for good.
Fault = Callable[[Lab, str, float], None]


def stall(lab: Lab, node: str, seconds: float) -> None:
    lab.processes[node].signal(signal.SIGSTOP)
    time.sleep(seconds)
    lab.processes[node].signal(signal.SIGCONT)


def stall_disk(lab: Lab, node: str, seconds: float) -> None:
    lab.disks[node].stall()
    time.sleep(seconds)
    lab.disks[node].resume()


def once(fault: Fault, seconds: float) -> Fault:
    return lambda lab, node, _: fault(lab, node, seconds)


def repeat(fault: Fault, stopped: float, running: float, lab: Lab, node: str, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        fault(lab, node, stopped)
        time.sleep(running)


def ration(share: float, lab: Lab, node: str, seconds: float) -> None:
    with cpu_quota(lab.processes[node].pid, share):
        time.sleep(seconds)


def lose_packets(_: Lab, node: str, seconds: float) -> None:
    """One in a hundred, each way."""
    rules = "".join(f"{way} {node} numgen random mod 100 < 1 drop; " for way in ("iifname", "oifname"))
    run(["nft", f"table ip loss {{ chain loss {{ type filter hook forward priority 0; {rules}}}; }}"])
    time.sleep(seconds)
    run(["nft", "delete table ip loss"])


FAULTS: dict[str, Fault] = {
    "none": lambda lab, node, _: None,
    "kill": lambda lab, node, _: lab.processes[node].retire(),
    "restart": lambda lab, node, _: lab.processes[node].restart(),
    "freeze": lambda lab, node, _: lab.processes[node].signal(signal.SIGSTOP),
    "cut": lambda lab, node, _: lab.network.cut([node], lab.network.nodes),
    "stall-50": once(stall, 0.05),
    "stall-200": once(stall, 0.2),
    "stall-1000": once(stall, 1),
    "starve": partial(repeat, stall, 0.020, 0.005),
    "quota": partial(repeat, stall, 0.033, 0.067),  # as a CPU quota does to a host that needs half more
    "loss": lose_packets,
    "disk-stall-200": once(stall_disk, 0.2),
    "slow-disk": partial(repeat, stall_disk, 0.020, 0.005),
}
if CPU_CGROUPS.exists():
    FAULTS["cgroup-50"] = partial(ration, 0.5)  # enough for the default load, but not for polling
    FAULTS["cgroup-3"] = partial(ration, 0.03)
