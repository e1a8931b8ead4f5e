"""Two bare TCP round trips in a row, on a reply's way: from the client's machine through the primary's to the
standby's, and back. Probes leave on time whether or not earlier ones have returned."""

import asyncio
import struct
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from harness.fleet.layout import Book, Layout
from harness.scope import Json

ECHO_PORT = 8000
RELAY_PORT = 8001
INTERVAL = 0.02
LEAD_SECONDS = 2  # by then, every machine listens
LINGER_SECONDS = 1
STAMP = struct.Struct("dd")  # when it was sent: Unix and monotonic


async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(ConnectionError):
        while data := await reader.read(4096):
            writer.write(data)
    writer.close()


async def relay(standby: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    echo_reader, echo_writer = await asyncio.open_connection(standby, ECHO_PORT)
    await asyncio.gather(forward(reader, echo_writer), forward(echo_reader, writer))


async def probe(primary: str, begin: float, end: float) -> list[tuple[float, float]]:
    """When each probe left, and its milliseconds."""
    await asyncio.sleep(begin - LEAD_SECONDS - time.time())
    reader, writer = await asyncio.open_connection(primary, RELAY_PORT)
    trips = []

    async def receive() -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                unix, sent = STAMP.unpack(await reader.readexactly(STAMP.size))
                trips.append((unix, round(1000 * (time.monotonic() - sent), 3)))

    receiver = asyncio.create_task(receive())
    while time.time() < end and not receiver.done():
        writer.write(STAMP.pack(time.time(), time.monotonic()))
        await asyncio.sleep(INTERVAL)
    await asyncio.sleep(LINGER_SECONDS)
    writer.close()
    await receiver
    return trips


async def take_part(layout: Layout, addresses: Sequence[str], begin: float, end: float) -> Json:
    """Echoes, relays and probes, as befits these addresses. Returns the trips of their clients' books."""

    def primary_of(book: Book) -> str:
        return layout.address_of(book.primary)

    servers = [
        await asyncio.start_server(forward, standby, ECHO_PORT)
        for standby in layout.addresses("standby")
        if standby in addresses
    ]
    for primary, rack in {primary_of(book): book.rack for book in layout.books}.items():
        if primary in addresses:
            standby = layout.addresses("standby", rack)[0]
            servers.append(await asyncio.start_server(partial(relay, standby), primary, RELAY_PORT))
    books = [book for book in layout.books if book.client in addresses]
    trips = await asyncio.gather(*(probe(primary_of(book), begin, end) for book in books))
    await asyncio.sleep(end + 2 * LINGER_SECONDS - time.time())
    for server in servers:
        server.close()
    return {book.name: own for book, own in zip(books, trips)}
