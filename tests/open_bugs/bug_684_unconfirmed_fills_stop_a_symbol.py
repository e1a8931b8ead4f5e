"""Traders that keep the rules can trade with each other, whatever a third does about its fills.

Trigger: a trader rests a large offer and goes away, and a buyer takes it a share at a time. Then the buyer
bids for another seller's offer. In the control the first trader stays, and answers TestRequests.
"""

import time

from fix_lib import BUY, SELL, fills, matcher, order, refusals, trader
from lab import main


def scenario(lab, trigger):
    matcher(lab, ["AWAY", "SELLER", "BUYER"], memory="56MiB")
    away, seller, buyer = trader("AWAY"), trader("SELLER"), trader("BUYER")
    assert away.ask(order("big", SELL, 1_000_000, 50))[0][150] == "0"
    if trigger:
        away.socket.close()
    taken = 0
    while taken < 120_000:
        count = len(
            fills(
                buyer.ask(*[order(f"b{buyer.next_out + n}", BUY, 1, 50, more={59: 3}) for n in range(1000)])
            )
        )
        taken += count
        if count < 1000:
            time.sleep(1.5)  # for the receipts
        for present in (buyer,) if trigger else (buyer, away):
            present.ask()
        if count == 0 and not fills(buyer.ask(order(f"b{buyer.next_out}", BUY, 1, 50, more={59: 3}))):
            break
    refused = refusals(seller.ask(order("offer", SELL, 100, 51)))
    for attempt in range(4):
        time.sleep(1.5)
        buyer.ask()
        if fills(answers := buyer.ask(order(f"bid{attempt}", BUY, 100, 51, more={59: 3}))):
            return None
        refused += refusals(answers)
    return (
        f"after {taken} fills of an absent trader, no bid trades though another seller offers: "
        f"{refused and refused[0].get(58)}"
    )


main(scenario)
