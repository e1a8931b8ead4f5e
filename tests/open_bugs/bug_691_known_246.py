"""Unconfirmed fills cannot take the heap from other traders.

Trigger: six traders each rest one large offer and go away, and a buyer takes these a share at a time. Then
another trader enters 2,000 orders in a symbol of its own. In the control only one is away.
"""

import time

from fix_lib import BUY, SELL, fills, matcher, order, refusals, trader
from lab import main, say

AWAY = [f"AWAY{n}" for n in range(6)]


def scenario(lab, trigger):
    matcher(lab, ["BUYER", "OTHER", *AWAY], memory="56MiB")
    buyer, other, taken = trader("BUYER"), trader("OTHER"), []
    absent = AWAY if trigger else AWAY[:1]
    for n, name in enumerate(absent):
        away = trader(name)
        assert away.ask(order("big", SELL, 1_000_000, 50, f"S{n}"))[0][150] == "0"
        away.socket.close()
    for n in range(len(absent)):
        taken.append(0)
        has_waited = False
        while taken[-1] < 100_000:
            count = len(
                fills(
                    buyer.ask(
                        *[order(f"b{buyer.next_out + i}", BUY, 1, 50, f"S{n}", {59: 3}) for i in range(1000)]
                    )
                )
            )
            taken[-1] += count
            if count < 1000 and has_waited:
                break
            if has_waited := count < 1000:
                time.sleep(1.3)  # for the buyer's own receipt
                buyer.ask()
    time.sleep(1.3)
    buyer.ask()
    buyer.ask()
    refused = refusals(other.ask(*[order(f"o{n}", BUY, 1, 5, "S99") for n in range(2000)]))
    say("the absent traders' fills:", taken)
    return refused and (
        f"with {sum(taken)} unconfirmed fills of absent traders and {len(absent)} resting orders, "
        f"{len(refused)} of another trader's 2000 orders are rejected: {refused[0].get(58)}"
    )


main(scenario)
