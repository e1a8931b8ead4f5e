"""Records the datagrams between a lab's hosts, and sends those hosts old or spoilt ones."""

import contextlib
import hmac
import socket
import threading
import time
from collections import namedtuple

from lab import HOST_PORT

MAGIC = b"CCRD"
EVERY_PROTOCOL = 3
CONTENTS = 20  # where they start, after the magic and the signature

Datagram = namedtuple("Datagram", "header payload")  # the header is IP's and UDP's


def signed(secret, contents):
    key = hmac.digest(secret, b"ccr datagram key", "sha256")
    return MAGIC + hmac.digest(key, contents, "sha256")[:16] + contents


def is_signed(secret, payload):
    return payload == signed(secret, payload[CONTENTS:])


@contextlib.contextmanager
def repeating(action):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextlib.contextmanager
def recorded(host):
    """Yields a list that fills with the datagrams that pass the host's port of the switch."""
    seen = []

    def read():
        with contextlib.suppress(TimeoutError):
            packet = tap.recv(2048)
            if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP and packet[28:32] == MAGIC:
                seen.append(Datagram(packet[:28], packet[28:]))

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind((f"to-{host}", EVERY_PROTOCOL))
        tap.settimeout(0.1)
        with repeating(read):
            yield seen


def spoilt(payload, dice):
    """Packets that a host must ignore. The last is a later pulse under another cluster's secret."""
    flipped = bytearray(payload)
    flipped[dice.randrange(len(payload))] ^= 1 << dice.randrange(8)
    later = payload[CONTENTS:-1] + bytes([payload[-1] | 0x80, dice.randrange(1, 128)])
    return [
        bytes(flipped),
        payload[: dice.randrange(len(payload))],
        payload + dice.randbytes(dice.randrange(1, 1200)),
        dice.randbytes(dice.randrange(1400)),
        signed(dice.randbytes(32), later),
    ]


@contextlib.contextmanager
def replayed(seen, dice):
    """Sends the datagrams again and again between their own addresses, each with spoilt forms of it."""

    def send():
        header, payload = dice.choice(seen)
        receiver = socket.inet_ntoa(header[16:20])
        for each in [payload, *spoilt(payload, dice)]:
            length_and_no_checksum = (8 + len(each)).to_bytes(2, "big") + bytes(2)
            raw.sendto(header[:24] + length_and_no_checksum + each, (receiver, 0))
        plain.sendto(MAGIC + dice.randbytes(dice.choice([0, 16, 40, 9000])), (receiver, HOST_PORT))
        time.sleep(0.001)

    with (
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as plain,
        repeating(send),
    ):
        yield
