#!/usr/bin/env python3
"""M13, and docs/matcher.md, Fills: a session is restricted only "until its receipts come", so one that
answers each TestRequest at once is not.

A taker buys a deep book, in 1,600 orders of 1,000 fills each. Both traders answer each TestRequest at once.
There is no fault. Trigger: the taker sends them all at once, in 240 KB, so they wait for its allowance. In
the control it sends 100 at a time."""
import re
import threading
import time
from contextlib import suppress

from fix_lib import BUY, SELL, matcher, order, trader
from lab import main, now, say, until


ORDERS, EACH = 1600, 1000
RESTING = ORDERS * EACH


class Engine(threading.Thread):
    """Reads quickly, answers TestRequests, and counts its orders that have ended."""

    def __init__(self, one):
        super().__init__(daemon=True)
        self.one, self.lock, self.asked, self.ended, self.refused, self.first_fill = (
            one,
            threading.Lock(),
            [],
            0,
            [],
            None,
        )
        self.start()

    def send(self, *request):
        with self.lock:
            self.one.send(*request)

    def run(self):
        rest = b""
        with suppress(OSError):
            while more := self.one.socket.recv(1 << 20):
                text, mark, rest = (rest + more).rpartition(b"8=FIX.4.4\x01")
                text, rest = (
                    (text + mark + rest, b"") if re.search(b"\x0110=...\x01$", rest) else (text, mark + rest)
                )
                self.first_fill = self.first_fill or (b"\x01150=F\x01" in text and now())
                for name in re.findall(b"\x01112=([0-9]+)\x01", text) if b"\x0135=1\x01" in text else ():
                    self.asked.append(now())
                    self.send("0", {112: name.decode()})
                refused = re.findall(b"\x0158=([^\x01]*)", text) if b"\x01150=8\x01" in text else []
                self.refused += [(now(), why.decode()) for why in refused]
                self.ended += text.count(b"\x0139=2\x01") + len(refused)


def scenario(lab, trigger):
    matcher(lab, ["MAKER", "TAKER"], memory="640MiB")
    maker = trader("MAKER")
    assert maker.rest(RESTING, SELL, lambda n: 100) == RESTING and lab.protected("book")
    maker, taker = Engine(maker), Engine(trader("TAKER", heartbeat=30))
    for start in range(0, ORDERS, step := ORDERS if trigger else 100):
        with taker.lock:
            taker.one.socket.sendall(
                b"".join(
                    taker.one.frame(*order(f"t{n}", BUY, EACH, 100, "S1", {59: 3}))
                    for n in range(start, start + step)
                )
            )
        until(lambda: taker.ended >= start + step, 30), time.sleep(0.25)
    refused = [(moment, why) for moment, why in taker.refused if "receipt" in why]

    def since(moments):
        return [round(moment - taker.first_fill, 1) for moment in moments[:8]]

    say(
        "after the first fill, the taker answered TestRequests at",
        since(taker.asked),
        "and the maker at",
        since(maker.asked),
    )
    return refused and (
        f"{len(refused)} of {ORDERS} orders of a taker that answered every TestRequest at once were refused, "
        f"from {since([refused[0][0]])[0]} s on: {refused[0][1]}"
    )


main(scenario)
