"""A matcher with credentials, and a FIX 4.4 trader."""
import socket
import threading
import time
from contextlib import suppress

from lab import sh


BUY, SELL, PASSWORD = 1, 2, "right-password"


def credentials(lab, names, password=PASSWORD):
    hashed = sh("openssl", "passwd", "-6", password, check=True).stdout.strip()
    (lab.dir / "traders").write_text("".join(f"{name}:{hashed}\n" for name in names))
    return lab.dir / "traders"


def matcher(lab, names, *arguments, memory="128MiB", flags=()):
    """Creates the workload `book` on port 9000."""
    lab.create(
        "book",
        memory=memory,
        flags=("--file", credentials(lab, names), *flags),
        program=("ccr-matcher", "--credentials", "traders", *arguments),
    )


def stamp():
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())


def order(name, side, quantity, price, symbol="S0", more={}):
    return "D", {11: name, 55: symbol, 54: side, 38: quantity, 40: 2, 44: price, **more}


def cancel(name, side, symbol="S0"):
    return "F", {41: name, 11: f"x{name}", 55: symbol, 54: side}


def status(name, side, symbol="S0"):
    return "H", {11: name, 55: symbol, 54: side}


def fills(messages):
    return [message for message in messages if message.get(150) == "F"]


def refusals(messages):
    return [message for message in messages if message.get(150) == "8" or message[35] in ("3", "9", "j")]


class Trader:
    """One session. Its numbers outlive its connection. It answers TestRequests as it reads, unless `receipts`
    is false."""

    def __init__(self, name, receipts=True):
        self.name, self.receipts, self.next_out, self.next_in = name, receipts, 1, 1

    def connect(self, ip="127.0.0.1", source="127.0.0.1", timeout=60):
        self.socket, self.unread, self.at = socket.create_connection((ip, 9000), timeout, (source, 0)), b"", 0
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self

    def logon(self, reset=False, password=PASSWORD, heartbeat=0):
        if reset:
            self.next_out = self.next_in = 1
        return "A", {
            98: 0,
            108: heartbeat,
            **({141: "Y"} if reset else {}),
            **({554: password} if password else {}),
        }

    def log_on(self, reset=False, password=PASSWORD, heartbeat=0, **where):
        """Connects, and returns the matcher's Logon, or None."""
        answer, number = None, 1 if reset else self.next_out
        with suppress(OSError):
            self.connect(**where).send(*self.logon(reset, password, heartbeat))
            answer = self.read()
        if answer and answer[35] == "A":
            return answer
        self.next_out = number

    def frame(self, kind, fields):
        at = stamp()
        fields = {
            35: kind,
            34: self.next_out,
            49: self.name,
            52: at,
            56: "TIDEWATER",
            **fields,
            **({60: at} if kind in "DFG" else {}),
        }
        return self.wrap("".join(f"{tag}={value}\x01" for tag, value in fields.items()).encode())

    def wrap(self, body):
        self.next_out += 1
        text = b"8=FIX.4.4\x019=%d\x01%s" % (len(body), body)
        return b"%s10=%03d\x01" % (text, sum(text) % 256)

    def send(self, kind, fields):
        self.socket.sendall(self.frame(kind, fields))

    def read(self):
        """The next message by tag, or None at the connection's end."""
        while (end := self.unread.find(b"\x0110=", self.at)) < 0 or len(self.unread) < end + 8:
            try:
                more = self.socket.recv(1 << 16)
            except ConnectionError:
                more = b""
            if not more:
                return None
            self.unread, self.at = self.unread[self.at:] + more, 0
        text, self.at = self.unread[self.at:end].decode(), end + 8
        message = {int(tag): value for tag, value in (field.split("=", 1) for field in text.split("\x01"))}
        if int(message[34]) == self.next_in:
            self.next_in = int(message[36]) if message[35] == "4" else self.next_in + 1
        if message[35] == "1" and self.receipts:
            with suppress(OSError):
                self.send("0", {112: message[112]})
        return message

    def ask(self, *requests):
        """Sends (type, fields) pairs in one write, and returns all that arrives before the answer to a
        TestRequest behind them."""
        mark, answers = f"mark{self.next_out}", []
        self.socket.sendall(b"".join(self.frame(*request) for request in (*requests, ("1", {112: mark}))))
        while (message := self.read()) and message.get(112) != mark:
            answers.append(message)
        return answers

    def rest(self, count, side=BUY, price=lambda n: 5, symbol="S1"):
        """Quickly enters orders of one share that trade with nothing. Stops at a refusal, and returns how
        many were accepted."""
        accepted = 0
        for start in range(0, count, 2000):
            at, batch, mark = stamp(), range(start, min(start + 2000, count)), f"mark{self.next_out}"
            form = (
                f"35=D|34=%d|49={self.name}|52={at}|56=TIDEWATER|11=r%d|55={symbol}|54={side}|38=1|40=2|"
                f"44=%d|60={at}|"
            ).replace(
                "|", "\x01"
            ).encode()
            self.socket.sendall(
                b"".join([self.wrap(form % (self.next_out, self.next_out, price(n))) for n in batch])
                + self.frame("1", {112: mark})
            )
            got = self.unread[self.at:]
            while (end := got.find(f"\x01112={mark}\x01".encode())) < 0:
                more = self.socket.recv(1 << 20)
                assert more, "the connection ended"
                got += more
            self.unread, self.at = got, got.rfind(b"8=FIX.4.4\x01", 0, end)
            self.next_in = int(self.read()[34]) + 1
            accepted += got.count(b"\x01150=0\x01", 0, end)
            if accepted < batch.stop:
                break
        return accepted


def trader(name, receipts=True, **how):
    """One that is logged on."""
    made = Trader(name, receipts)
    assert made.log_on(**how), f"{name} cannot log on"
    return made


class EarlyBuyer(threading.Thread):
    """Connects until it is served, and sends its Logon, an IOC bid and 300 opening orders together. `answers`
    are those to the bid."""

    def __init__(self, name, ip):
        super().__init__(daemon=True)
        self.trader, self.ip, self.answers = Trader(name), ip, []
        self.start()

    def run(self):
        while not self.answers:
            with suppress(OSError):
                got = self.trader.connect(self.ip).ask(
                    self.trader.logon(reset=True),
                    order("bid", BUY, 1, 50, more={59: 3}),
                    *[order(f"q{n}", BUY, 1, 5, "S1") for n in range(300)],
                )
                self.answers = [message for message in got if "bid" in (message.get(11), message.get(379))]
            time.sleep(0.02)
