"""Which process runs at which address. An address may have any number of them."""

import json
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.etcd import client_urls
from harness.scope import Failure

ETCD_PORT = 6000
FIRST_HOST_PORT = 7000
FIRST_WORKLOAD_PORT = 9000
SPARE_RACK = "spare"


@dataclass(frozen=True)
class Daemon:
    kind: str  # etcd, primary, standby or gateway
    name: str
    address: str
    rack: str = ""
    port: int = 0


@dataclass(frozen=True)
class Book:
    """A matcher, with its client."""

    name: str
    port: int
    rack: str
    primary: str
    witness: str
    client: str  # an address
    seed: int


@dataclass(frozen=True)
class Layout:
    daemons: list[Daemon]
    books: list[Book]

    @staticmethod
    def read(path: Path) -> "Layout":
        try:
            fields = json.loads(path.read_text())
            return Layout(
                [Daemon(**one) for one in fields["daemons"]], [Book(**one) for one in fields["books"]]
            )
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise Failure(f"{path} is not a layout: {error}") from error

    def text(self) -> str:
        return json.dumps(asdict(self))

    def with_books_of(self, racks: Sequence[str]) -> "Layout":
        if unknown := set(racks) - {book.rack for book in self.books}:
            raise Failure(f"the layout has no workload in rack {min(unknown)}")
        return Layout(self.daemons, [book for book in self.books if book.rack in racks])

    def addresses(self, kind: str, rack: str | None = None) -> list[str]:
        return [one.address for one in self.daemons if one.kind == kind and rack in (None, one.rack)]

    def address_of(self, name: str) -> str:
        return next(one.address for one in self.daemons if one.name == name)

    def etcd_urls(self) -> list[str]:
        return client_urls(self.addresses("etcd"), ETCD_PORT)

    def gateways_of(self, book: Book) -> list[str]:
        """A client uses only the gateway on its own machine, if there is one."""
        gateways = self.addresses("gateway", book.rack)
        return [book.client] if book.client in gateways else gateways


def deal(
    books_per_rack: int,
    etcd: Sequence[str],
    standbys: Sequence[str],
    spare_standbys: Sequence[str],
    primaries: Sequence[str],
    gateways: Sequence[str],
    clients: Sequence[str],
    first_seed: int = 1,
) -> Layout:
    """Each standby heads a rack, and the other lists are dealt out to the racks like cards."""
    racks = len(standbys)
    if len(primaries) < racks * max(books_per_rack, 2):
        raise Failure(f"{racks} racks need {racks * max(books_per_rack, 2)} primaries")
    if min(len(gateways), len(clients)) < racks:
        raise Failure("each rack needs a gateway and a client")
    daemons = [Daemon("etcd", f"etcd{index}", address) for index, address in enumerate(etcd)]
    books: list[Book] = []

    def add(kind: str, name: str, address: str, rack: str) -> str:
        port = FIRST_HOST_PORT + sum(one.address == address for one in daemons)
        daemons.append(Daemon(kind, name, address, rack, port))
        return name

    for number, standby in enumerate(standbys):
        rack = f"r{number}"
        add("standby", f"{rack}-standby", standby, rack)
        for index, address in enumerate(gateways[number::racks]):
            add("gateway", f"{rack}-gateway{index}", address, rack)
        own = primaries[number::racks]
        hosts = [add("primary", f"{rack}-host{index}", address, rack) for index, address in enumerate(own)]
        own_clients = clients[number::racks]
        for index in range(books_per_rack):
            witness = hosts[(index + 1) % max(books_per_rack, 2)]
            client = own_clients[index % len(own_clients)]
            port, seed = FIRST_WORKLOAD_PORT + len(books), first_seed + len(books)
            # `ccr apply` goes by name, so it fills all racks side by side.
            books.append(Book(f"book{index}-{rack}", port, rack, hosts[index], witness, client, seed))
    for index, address in enumerate(spare_standbys):
        add("standby", f"spare{index}", address, SPARE_RACK)
    return Layout(daemons, books)
