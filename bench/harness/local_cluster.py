"""A cluster run by `ccr up`, on free loopback ports. Needs no root."""

import json
import random
import signal
import socket
from contextlib import ExitStack
from pathlib import Path

from harness.control import Control
from harness.processes import Command, Process
from harness.scope import Json, wait_for

GATEWAYS = ("127.0.0.1", "127.0.0.2")
CLUSTER_PORTS = 100
WORKLOAD_PORTS = 20
BLOCK_PORTS = CLUSTER_PORTS + WORKLOAD_PORTS + 1


def free_ports(scope: ExitStack, count: int) -> range:
    """Consecutive free ports, below those that the kernel gives to outgoing connections. The last port of
    their block stays bound, so that no other cluster takes the same ones before they are in use."""
    claim = scope.enter_context(socket.socket())

    def try_a_block() -> range | None:
        first = random.SystemRandom().randrange(10_000, 32_000 - BLOCK_PORTS, BLOCK_PORTS)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind((GATEWAYS[0], port))
            claim.bind((GATEWAYS[0], first + BLOCK_PORTS - 1))
        except OSError:
            return None
        return range(first, first + count)

    # A used block stays in TIME_WAIT for a minute, and many short tests can use them all.
    return wait_for(f"{count} free ports in a row", try_a_block, 90, interval=0.005)


class LocalCluster:
    def __init__(
        self, scope: ExitStack, ccr: Path, directory: Path, flags: Command = (), enter: Command = ()
    ) -> None:
        """The flags are for `ccr up`, and every ccr command starts with the words of `enter`."""
        ports = free_ports(scope, CLUSTER_PORTS + WORKLOAD_PORTS)
        self.workload_ports = ports[CLUSTER_PORTS:]
        self._file = directory / "cluster" / "cluster.json"
        self._up = Process(
            scope,
            "up",
            [*enter, ccr, "up", "--dir", self._file.parent, "--port", ports[0], *flags],
            directory,
        )
        scope.callback(self._stop)
        self._up.wait_for_output("^ready$")
        description = self._description()
        self.control = Control(ccr, description["etcd"], Path(description["secret_file"]), enter)

    def process(self, name: str) -> Json:
        """Its entry in cluster.json."""
        found: Json = next(entry for entry in self._description()["processes"] if entry["name"] == name)
        return found

    def _description(self) -> Json:
        description: Json = json.loads(self._file.read_text())
        return description

    def _stop(self) -> None:
        self._up.signal(signal.SIGTERM)
        self._up.wait(timeout=60)
