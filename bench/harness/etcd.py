"""An etcd cluster whose members share one address."""

from contextlib import ExitStack
from pathlib import Path

from harness.processes import Command, Process

MEMBERS = 3


class Etcd:
    def __init__(
        self, scope: ExitStack, address: str, first_port: int, data: Path, logs: Path, enter: Command = ()
    ) -> None:
        """Takes two ports for each member, and returns once all serve clients."""
        clients = [f"http://{address}:{first_port + 2 * index}" for index in range(MEMBERS)]
        peers = {f"etcd{index}": f"http://{address}:{first_port + 2 * index + 1}" for index in range(MEMBERS)}
        self.urls = ",".join(clients)
        self.members = [
            Process(
                scope,
                name,
                [
                    *enter,
                    "etcd",
                    "--name",
                    name,
                    "--data-dir",
                    data / name,
                    "--listen-client-urls",
                    client,
                    "--advertise-client-urls",
                    client,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    ",".join(f"{other}={url}" for other, url in peers.items()),
                    "--heartbeat-interval",
                    20,
                    "--election-timeout",
                    150,
                ],
                logs,
            )
            for (name, peer), client in zip(peers.items(), clients)
        ]
        for member in self.members:
            member.wait_for_output("ready to serve client requests")
