#!/usr/bin/env python3
"""M19, M21: a session never waits for another session's orders, and one beyond its allowance takes turns.

A taker asks for a long resend, and sends 25,000 orders of 32 fills each behind it, which is under 4 MiB. A
bystander asks for a status every 2 ms. There is no fault. The control leaves the resend out. With --close the
taker also disconnects while its orders wait."""
import socket
import sys
import threading
import time
from contextlib import suppress

from fix_lib import BUY, SELL, matcher, order, status, trader
from lab import main, now, say


ORDERS, EACH = 25_000, 32


def drain(one):
    def read():
        with suppress(OSError):
            while one.socket.recv(1 << 20):
                pass

    threading.Thread(target=read, daemon=True).start()


def scenario(lab, trigger):
    matcher(lab, ["TAKER", "OTHER"], "--history", "160MiB", memory="1GiB")
    taker, other = trader("TAKER"), trader("OTHER", ip="127.0.0.2")
    assert taker.rest(ORDERS * EACH, SELL, lambda n: 100) == ORDERS * EACH and lab.protected("book")
    requests = (taker.frame("2", {7: 1, 16: 0}) if trigger else b"") + b"".join(
        taker.frame(*order(f"t{n}", BUY, EACH, 100, "S1", {59: 3})) for n in range(ORDERS)
    )
    drain(taker)

    def send():
        taker.socket.sendall(requests)
        time.sleep(1.5)
        if "--close" in sys.argv:
            taker.socket.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send, daemon=True).start()
    longest, end = 0, now() + 14
    while (began := now()) < end:
        assert other.ask(status("none", BUY))
        longest = max(longest, now() - began)
        if now() - began > 0.3:
            say(f"a wait of {now() - began:.2f} s")
        time.sleep(0.002)
    say(f"the bystander waited {longest:.2f} s at most")
    return longest > 1 and f"a bystander waited {longest:.2f} s for another session's orders"


main(scenario)
