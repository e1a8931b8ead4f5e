"""With --cancel-on-disconnect, no order trades once its connection has ended.

Every machine loses power, and the hosts return some seconds before the gateways. The seller stays away.
Trigger: a switchover as soon as the workload is protected. The control has none.
"""

import time

from fix_lib import SELL, EarlyBuyer, fills, matcher, order, trader
from lab import main, now, until

BUYERS = [f"B{n}" for n in range(4)]
GATEWAYS = ("gateway1", "gateway2")


def scenario(lab, trigger):
    matcher(lab, ["SELLER", *BUYERS], "--cancel-on-disconnect")
    seller = trader("SELLER", heartbeat=30)
    assert seller.ask(order("offer", SELL, 100, 50))[0][150] == "0" and lab.protected("book")
    time.sleep(1)
    lab.kill(*lab.processes)
    assert seller.read() is None
    ended = now()
    lab.start(*[name for name in lab.processes if name not in GATEWAYS])
    assert lab.protected("book", 30)
    if trigger:
        assert (done := lab.ccr("switchover", "book"))[0] == 0, done
    lab.start(*GATEWAYS)
    buyers = [EarlyBuyer(name, "127.0.0.1") for name in BUYERS]
    assert until(lambda: all(buyer.answers for buyer in buyers), 40), lab.status("book")
    sold = sum(len(fills(buyer.answers)) for buyer in buyers)
    return sold and f"{sold} buyers traded with an order {now() - ended:.0f} s after its connection ended"


main(scenario, hosts=5)
