#!/usr/bin/env python3
"""M11: with --cancel-on-disconnect, no order trades once its connection has ended, also over a power cut of
the site or a restore.

A buyer asks for a long resend, and sends a bid behind it. Trigger: every machine loses power while the bid
waits, and both traders stay away until the matcher serves again. With --restore a backup of that moment is
restored instead. In the control the bid is never sent."""
import sys
import threading
import time
from contextlib import suppress

from fix_lib import BUY, SELL, fills, matcher, order, status, trader
from lab import main, say, until


REPORTS = 600_000
FLAGS = ("--cancel-on-disconnect", "--history", "128MiB")


def drain(one):
    def read():
        with suppress(OSError):
            while one.socket.recv(1 << 20):
                pass

    threading.Thread(target=read, daemon=True).start()


def scenario(lab, trigger):
    matcher(lab, ["BUYER", "SELLER", "OTHER"], *FLAGS, memory="384MiB")
    buyer, seller, other = trader("BUYER"), trader("SELLER"), trader("OTHER")
    assert (
        buyer.rest(REPORTS) == REPORTS
        and seller.ask(order("offer", SELL, 100, 50))[0][150] == "0"
        and lab.protected("book")
    )
    drain(buyer)
    buyer.socket.sendall(
        buyer.frame("2", {7: 1, 16: 0}) + (buyer.frame(*order("bid", BUY, 100, 50)) if trigger else b"")
    )
    time.sleep(0.2)
    other.ask()  # so the replicas have the bid
    if "--restore" in sys.argv:
        assert lab.ccr("backup", "book", lab.dir / "backup")[0] == 0 and lab.ccr("delete", "book")[0] == 0
    else:
        assert not fills(seller.ask()), "the bid did not wait"
        lab.kill(*lab.processes)
    for one in (buyer, seller, other):
        one.socket.close()
    time.sleep(8)
    if "--restore" in sys.argv:
        assert lab.ccr("create", "book", "--port", 9000, "--from", lab.dir / "backup")[0] == 0
    else:
        lab.start(*lab.processes)
    assert until(lambda: seller.log_on(reset=True, timeout=10), 60), lab.status("book")
    state = seller.ask(status("offer", SELL))
    say("the offer's status:", [(message[39], message[14]) for message in state if message.get(150) == "I"])
    # Ids that are made after a restore have 19 digits.
    late = [fill for fill in fills(state) if "--restore" not in sys.argv or len(fill[17]) == 19]
    return (
        late
        and (
            f"{late[0][32]} shares traded after the outage, with ExecID {late[0][17]}, though both "
            "traders' connections had ended 8 s before"
        )
    )


main(scenario, hosts=5)
