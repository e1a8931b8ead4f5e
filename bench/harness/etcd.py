"""An etcd cluster on the short timeouts that `ccr up` sets."""

from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.network import Namespace
from harness.processes import Command, Process, run
from harness.scope import Failure, wait_for

MEMBERS = 3
READY = "ready to serve client requests"
TRUE = '{"format":1,"order":"","value":true}'


def client_urls(addresses: Sequence[str], first_port: int) -> list[str]:
    """Each member has two ports of its own, so that members may share an address."""
    return [f"http://{address}:{first_port + 2 * index}" for index, address in enumerate(addresses)]


def member_command(addresses: Sequence[str], first_port: int, index: int, data: Path) -> Command:
    client = client_urls(addresses, first_port)[index]
    peers = client_urls(addresses, first_port + 1)
    return [
        "etcd",
        f"--name=etcd{index}",
        f"--data-dir={data}/etcd{index}",
        f"--listen-client-urls={client}",
        f"--advertise-client-urls={client}",
        f"--listen-peer-urls={peers[index]}",
        f"--initial-advertise-peer-urls={peers[index]}",
        "--initial-cluster=" + ",".join(f"etcd{other}={url}" for other, url in enumerate(peers)),
        "--heartbeat-interval=20",
        "--election-timeout=150",
        "--pre-vote",
        "--auto-compaction-retention=5m",
    ]


def has_succeeded(command: Command) -> bool:
    with suppress(Failure):
        return bool(run(command))
    return False


class Etcd:
    def __init__(
        self, scope: ExitStack, places: Sequence[Namespace], first_port: int, data: Path, logs: Path
    ) -> None:
        """Starts a member in each place, and returns once all serve clients."""
        addresses = [place.address for place in places]
        self.urls = ",".join(client_urls(addresses, first_port))
        self.members = [
            Process(
                scope,
                f"etcd{index}",
                [*place.enter, *member_command(addresses, first_port, index, data)],
                logs,
            )
            for index, place in enumerate(places)
        ]
        for member in self.members:
            member.wait_for_output(READY)
        self.etcdctl = [*places[0].enter, "env", "ETCDCTL_API=3", "etcdctl", "--endpoints", self.urls]
        # No host is older than this etcd, so the first `ccr create` need not wait for any.
        wait_for("etcd", lambda: has_succeeded([*self.etcdctl, "put", "/ccr/hosts-listed", TRUE]))
        wait_for("etcd", lambda: has_succeeded([*self.etcdctl, "put", "/ccr/founded", TRUE]))
