"""The clients. They judge nothing, and write down all that they send and get."""
import itertools
import json
import random
import socket
import threading
import time
from contextlib import closing, suppress

from fix_lib import Trader
from lab import Kv

PORTS = {"kv": 9000, "book": 9001, "server": 9002, "idle": 9003}
GATEWAYS = {"gateway1": "127.0.0.1", "gateway2": "127.0.0.2"}
PATIENCE = 600
serial = itertools.count(1)


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()

    def __call__(self, kind, **facts):
        with self.lock:
            if not self.file.closed:
                self.file.write(json.dumps({"kind": kind, "at": time.time(), **facts}) + "\n")

    def close(self):
        with self.lock:
            self.file.close()


class User(threading.Thread):
    """Connects again whenever its connection ends. An era ends with a forced recovery."""

    def __init__(self, site, workload, gateway):
        super().__init__(daemon=True)
        self.site, self.workload, self.gateway = site, workload, gateway
        self.address = GATEWAYS[gateway], PORTS[workload]

    def note(self, kind, **facts):
        self.site.record(kind, workload=self.workload, connection=self.connection, era=self.era, **facts)

    def run(self):
        while True:
            time.sleep(0.2)
            self.site.may_connect.wait()
            self.connection, self.era = next(serial), self.site.eras[self.workload]
            with suppress(OSError), closing(self.connect()):
                self.note("open", gateway=self.gateway)
                try:
                    self.talk()
                except OSError as error:
                    self.note("close", gateway=self.gateway, error=repr(error))


class Writer(User):
    """Each write names the one before it, so that all replies must form one chain."""

    def talk(self):
        while True:
            if self.workload == "idle":
                self.site.wake.wait()
            batch = [(random.choice("wwwr"), f"q{next(serial)}", random.randrange(64))
                     for _ in range(random.choice([1, 1, 1, 4]))]
            for verb, name, slot in batch:
                self.note("request", verb=verb, id=name, slot=slot)
                self.send(verb, name, slot)
            for verb, name, _ in batch:
                self.note("reply", id=name, **self.read(verb))
            time.sleep(random.random() * 0.03)


def blob(name):
    return name.encode() + b" " + random.Random(name).randbytes(4000)


class KvWriter(Writer):
    def connect(self):
        self.kv = Kv(self.address[1], self.address[0], 3)
        self.kv.socket.settimeout(PATIENCE)
        return self.kv.socket

    def send(self, verb, name, slot):
        write = ("INCR", "n"), ("MGET", "last", slot), ("MSET", "last", name, slot, blob(name))
        for command in (("MULTI",), *write, ("EXEC",)) if verb == "w" else [("MGET", "n", "last")]:
            self.kv.send(*command)

    def read(self, verb):
        if verb == "r":
            count, last = self.kv.read()
            return {"count": int(count or 0), "previous": (last or b"-").decode()}
        count, (last, old), _ = [self.kv.read() for _ in range(5)][-1]
        name = (old or b"-").split(b" ")[0].decode(errors="replace")
        return {"count": count, "previous": (last or b"-").decode(),
                "old": "torn" if old and old != blob(name) else name}


class ServerWriter(Writer):
    def connect(self):
        self.socket = socket.create_connection(self.address, 3)
        self.socket.settimeout(PATIENCE)
        self.file = self.socket.makefile()
        return self.socket

    def send(self, verb, name, slot):
        self.socket.sendall(f"{verb} {name} {slot}\n".encode())

    def read(self, _verb):
        line = self.file.readline()
        if not line.endswith("\n"):
            raise ConnectionError("closed")
        count, previous, old, clock = line.split()
        return {"count": int(count), "previous": previous, "old": old, "clock": int(clock)}


class Dealer(User):
    """Keeps its FIX numbers within an era, and trades that era's symbol. It never sends an order twice."""

    def __init__(self, site, gateway, name):
        super().__init__(site, "book", gateway)
        self.trader, self.numbered_in = Trader(name), None

    def connect(self):
        trader = self.trader
        trader.socket, trader.unread, trader.at = socket.create_connection(self.address, 3), b"", 0
        trader.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        trader.socket.settimeout(PATIENCE)
        return trader.socket

    def read(self):
        trader = self.trader
        expected, message = trader.next_in, trader.read()
        if message is None:
            raise ConnectionError("closed")
        self.note("fix", trader=trader.name, expected=expected, message=message)
        if message[35] == "2":
            following, trader.next_out = trader.next_out, int(message[7])
            try:
                trader.send("4", {43: "Y", 122: message[52][:17], 123: "Y", 36: following})
            finally:
                trader.next_out = following
        return message

    def talk(self):
        trader, names = self.trader, []
        kind, fields = trader.logon(reset=self.numbered_in != self.era)
        trader.send(kind, {**fields, 789: trader.next_in})
        self.read()
        self.numbered_in = self.era
        while True:
            name, side = f"o{next(serial)}", random.choice([1, 2])
            if names and random.random() < 0.3:
                kind, (original, side) = "F", names.pop(random.randrange(len(names)))
                fields = {41: original}
            else:
                kind = "D"
                fields = {38: random.randint(1, 9), 40: 2, 44: random.randint(48, 52),
                          59: random.choice([0, 0, 0, 3, 4])}
                names.append((name, side))
            fields = {11: name, 55: f"S{self.era}", 54: side, **fields}
            self.note("request", verb=kind, id=name, fields=fields)
            trader.send(kind, fields)
            while (message := self.read()).get(11) != name and message[35] != "2":
                pass
            self.note("reply", id=name)
            time.sleep(random.random() * 0.04)


def start_users(site):
    for number, gateway in enumerate(GATEWAYS):
        for user in (KvWriter(site, "kv", gateway), KvWriter(site, "idle", gateway),
                     ServerWriter(site, "server", gateway), Dealer(site, gateway, f"T{number}")):
            user.start()
