"""An etcd cluster on the short timeouts that `ccr up` sets."""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.network import Namespace
from harness.processes import Process

MEMBERS = 3


class Etcd:
    def __init__(
        self, scope: ExitStack, places: Sequence[Namespace], first_port: int, data: Path, logs: Path
    ) -> None:
        """Starts a member in each place, with two ports of its own, and returns once all serve clients."""
        ports = list(enumerate(range(first_port, first_port + 2 * len(places), 2)))
        clients = [f"http://{places[index].address}:{port}" for index, port in ports]
        peers = {f"etcd{index}": f"http://{places[index].address}:{port + 1}" for index, port in ports}
        self.urls = ",".join(clients)
        self.members = [
            Process(
                scope,
                name,
                [
                    *place.enter,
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
                    "--pre-vote",
                ],
                logs,
            )
            for (name, peer), client, place in zip(peers.items(), clients, places)
        ]
        for member in self.members:
            member.wait_for_output("ready to serve client requests")
