"""Network namespaces, a shaped link between two of them, and a segment for clients. Needs root.

A namespace has no name, so any number of runs can share a machine, and it goes with its last process.
"""

import json
import os
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.processes import Process, run
from harness.scope import Failure


class Namespace:
    def __init__(self, scope: ExitStack, name: str, address: str, logs: Path) -> None:
        """The address is the one that this namespace has once it is linked to another."""
        if os.geteuid() != 0:
            raise Failure("network namespaces need root")
        holder = Process(
            scope,
            f"namespace-{name}",
            ["unshare", "--net", "sh", "-ec", "ip link set lo up; echo ready; exec sleep infinity"],
            logs,
        )
        holder.wait_for_output("^ready$")
        self.address = address
        self.pid = holder.pid
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]  # put it before a command

    def run(self, command: str) -> str:
        return run([*self.enter, *command.split()])


class Link:
    """A veth pair with jumbo frames, shaped to the same rate each way, and a switch at each end."""

    def __init__(self, near: Namespace, far: Namespace, rate: str) -> None:
        self._ends = (near, far)
        near.run(f"ip link add uplink mtu 9000 type veth peer name uplink mtu 9000 netns {far.pid}")
        for end in self._ends:
            end.run("ip link set uplink up")
            self.join(end, end)
        self.set_rate(rate)

    @staticmethod
    def join(machine: Namespace, end: Namespace) -> None:
        """Only what the machine sends to the other end is shaped."""
        end.run(f"ip link add cable link uplink netns {machine.pid} type macvlan mode bridge")
        machine.run(f"ip address add {machine.address}/16 dev cable")
        Link.set_passing(machine, True)

    @staticmethod
    def set_passing(machine: Namespace, passes: bool) -> None:
        machine.run(f"ip link set cable {'up' if passes else 'down'}")

    def set_rate(self, rate: str) -> None:
        for end in self._ends:
            end.run(f"tc qdisc replace dev uplink root tbf rate {rate} burst 2mb latency 5ms")

    def counters(self) -> dict[str, int]:
        """As the kernel counts them, headers included."""
        out, back = (json.loads(end.run("tc -s -j qdisc show dev uplink"))[0] for end in self._ends)
        return {"bytes": out["bytes"], "return_bytes": back["bytes"], "drops": out["drops"] + back["drops"]}


def ip_of(address: str) -> str:
    return address.partition("/")[0]


class Segment:
    """The Ethernet on which clients reach workloads' addresses: a bridge in the clients' namespace."""

    DEVICE = "clients"  # on each host
    CLIENT_ADDRESS = "10.92.0.1"

    def __init__(self, enter: Sequence[str] = ()) -> None:
        """Those words lead into the clients' namespace."""
        self._enter = enter
        self._ports: dict[int, str] = {}  # by the namespace's pid
        self._run("ip link add segment up type bridge mcast_snooping 0")
        self._run("sysctl -qe net.bridge.bridge-nf-call-iptables=0")  # a switch takes no host's CPU for that
        self._run(f"ip address add {self.CLIENT_ADDRESS}/16 dev segment")
        self._run("ip address add fd92::1/64 dev segment nodad")

    @staticmethod
    def address(number: int, ipv6: bool = False) -> str:
        """Of a workload, as `ccr create` takes it."""
        return f"fd92::1:{number:x}/64" if ipv6 else f"10.92.{1 + number // 200}.{1 + number % 200}/16"

    def join(self, host: Namespace) -> None:
        number = len(self._ports) + 2
        port = self._ports[host.pid] = f"port{number}"
        self._run(f"ip link add {port} up master segment type veth peer name {self.DEVICE} netns {host.pid}")
        host.run(f"ip address add 10.92.0.{number}/16 dev {self.DEVICE}")
        host.run(f"ip address add fd92::{number:x}/64 dev {self.DEVICE} nodad")
        host.run(f"ip link set {self.DEVICE} up")

    def set_passing(self, host: Namespace, passes: bool) -> None:
        """If not, its frames are lost, and it still has a carrier."""
        self._run(f"bridge link set dev {self._ports[host.pid]} state {3 if passes else 0}")

    def set_carrier(self, host: Namespace, has_carrier: bool) -> None:
        self._run(f"ip link set {self._ports[host.pid]} {'up' if has_carrier else 'down'}")

    def _run(self, command: str) -> None:
        run([*self._enter, *command.split()])
