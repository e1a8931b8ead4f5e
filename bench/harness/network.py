"""Network namespaces and a shaped link between two of them. Needs root.

A namespace has no name, so any number of runs can share a machine, and it goes with its last process.
"""

import json
import os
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
    """A veth pair with jumbo frames, shaped to the same rate each way."""

    def __init__(self, near: Namespace, far: Namespace, rate: str) -> None:
        self._ends = (near, far)
        near.run(f"ip link add uplink mtu 9000 type veth peer name uplink mtu 9000 netns {far.pid}")
        for end in self._ends:
            end.run(f"ip address add {end.address}/24 dev uplink")
            end.run("ip link set uplink up")
        self.set_rate(rate)

    def set_rate(self, rate: str) -> None:
        for end in self._ends:
            end.run(f"tc qdisc replace dev uplink root tbf rate {rate} burst 2mb latency 5ms")

    def counters(self) -> dict[str, int]:
        """As the kernel counts them, headers included."""
        out, back = (json.loads(end.run("tc -s -j qdisc show dev uplink"))[0] for end in self._ends)
        return {"bytes": out["bytes"], "return_bytes": back["bytes"], "drops": out["drops"] + back["drops"]}
