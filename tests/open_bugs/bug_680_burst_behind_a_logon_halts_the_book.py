"""One trader's input costs at worst its own connection, and never halts the workload.

Trigger: a book has 700,000 prices, and a trader sends 430 fill-or-kill orders that are too large for it,
right behind its Logon. Forty other traders log on at that moment. In the control it first waits for the
answer to its Logon.
"""

import time

from fix_lib import BUY, SELL, Trader, matcher, order, trader
from lab import main, say

CROWD = [f"T{n}" for n in range(40)]


def scenario(lab, trigger):
    matcher(lab, ["MAKER", "TAKER", "OTHER", *CROWD], memory="320MiB")
    maker, other = trader("MAKER"), trader("OTHER", ip="127.0.0.2", timeout=45)
    say(maker.rest(700_000, SELL, lambda n: 100 + n), "orders rest")
    crowd = [Trader(name).connect() for name in CROWD]
    for one in crowd:
        one.send(*one.logon())
    taker = Trader("TAKER").connect() if trigger else trader("TAKER")
    requests = [taker.logon()] * trigger + [
        order(n, BUY, 999_999, 999_999, "S1", {59: 4}) for n in range(430)
    ]
    taker.socket.sendall(b"".join(taker.frame(*request) for request in requests))
    time.sleep(5)
    try:
        assert other.ask(order("mine", BUY, 1, 5, "S2"))[0][150] == "0"
    except TimeoutError:
        state = lab.status("book")
        return f"a trader of another symbol had no answer in 45 s: {state['state']}, {state['reason']}"


main(scenario)
