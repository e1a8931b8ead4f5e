"""The clients of ledger.c. They judge nothing: all that they send and get goes to the record."""
import itertools
import json
import random
import socket
import threading
import time
import zlib
from contextlib import suppress

FIELDS = "step before after conn count now ticks restores damaged build input".split()
GATEWAYS = {"gateway1": "127.0.0.1", "gateway2": "127.0.0.2"}
serial = itertools.count()


class Record:
    """A file with one JSON object a line."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()

    def __call__(self, kind, **facts):
        with self.lock:
            if not self.file.closed:
                self.file.write(json.dumps({"kind": kind, "at": time.time(), **facts}) + "\n")

    def close(self):
        with self.lock:
            self.file.close()


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Client:
    def __init__(self, record, gateway, port=9000, history="main"):
        self.record, self.name, self.count, self.waiting = record, f"c{next(serial)}", 0, []
        self.facts = {"client": self.name, "gateway": gateway, "history": history}
        self.opened = time.time()
        self.socket = socket.create_connection((GATEWAYS[gateway], port), 300 if history == "main" else 40)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, _kind, error, _trace):
        if isinstance(error, OSError):
            answered = self.count - len(self.waiting)
            self.record("dropped", **self.facts, error=repr(error), opened=self.opened, answered=answered)
        self.file.close()
        self.socket.close()

    def send(self, verb="w", size=0, padding=0, split=0):
        self.count += 1
        tag = f"{self.name}.{self.count}"
        data = f"{tag} {verb} {size} {'p' * padding}\n".encode()
        self.waiting.append({"tag": tag, "verb": verb, "size": size, "bytes": len(data), "at": time.time()})
        if split:
            self.socket.sendall(data[:3])
            time.sleep(split)
        self.socket.sendall(data[3:] if split else data)

    def read(self):
        while self.waiting:
            line = self.file.readline()
            if not line.endswith(b"\n"):
                raise ConnectionError("end of file")
            tag, *numbers, padding = line[:-1].split(b" ")
            if len(numbers) != len(FIELDS) or not all(map(bytes.isdigit, numbers)):
                self.record("garbled", **self.facts, line=repr(line[:200]))
                raise ConnectionError("garbled")
            self.record("reply", **self.facts, sent=self.waiting.pop(0), tag=tag.decode(),
                        crc=zlib.crc32(padding), **dict(zip(FIELDS, map(int, numbers))))


def steady(client):
    client.send()
    client.read()
    time.sleep(0.01)


def bursts(client):
    for _ in range(random.randrange(1, 30)):
        client.send(size=random.randrange(300), split=random.choice([0] * 9 + [0.05]))
    client.read()
    time.sleep(0.05)


def large(client):
    client.send(size=random.randrange(600000), padding=random.randrange(600000))
    time.sleep(random.random() / 2)
    client.read()


def brief(client):
    """Half-closes, or has the guest close, with replies still to come."""
    client.send(size=20000)
    client.send("q", 20000)
    if random.random() < 0.5:
        client.socket.shutdown(socket.SHUT_WR)
    client.read()
    client.record("closed", **client.facts, rest=len(client.file.read()))
    return True


def read_feed(record, name, file):
    for line in file:
        if line.endswith(b"\n"):
            record("feed", client=name, line=line.decode(errors="replace"))


def subscriber(client):
    client.send("s")
    client.read()
    read_feed(client.record, client.name, client.file)
    raise ConnectionError("end of file")


def keep_going(record, gateway, habit):
    while True:
        with suppress(OSError), Client(record, gateway) as client:
            client.facts["habit"] = habit.__name__
            while not habit(client):
                pass
        time.sleep(0.05)


def accept_dials(record):
    def serve(link):
        with suppress(OSError), link, link.makefile("rb") as file:
            if conn := file.readline().decode().strip():
                record("dial", conn=conn)
                read_feed(record, f"dial{next(serial)}", file)
        record("dial ended")

    listener = socket.create_server(("127.0.0.1", 8000))
    while True:
        background(serve, listener.accept()[0])


def start_load(record):
    background(accept_dials, record)
    for gateway in GATEWAYS:
        for habit in (steady, bursts, large, brief, subscriber):
            background(keep_going, record, gateway, habit)
