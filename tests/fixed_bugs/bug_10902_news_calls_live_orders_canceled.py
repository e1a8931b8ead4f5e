#!/usr/bin/env python3
"""M11, M20: a trader is told that a disconnect has canceled its orders only if one has.

With --cancel-on-disconnect, a trader rests a quote, and sends an order that meets 9,000 others. It then
starts its numbers again on the same connection. Trigger: that comes before its receipt for the cancel of the
order's rest. In the control it comes after."""
import time

from fix_lib import BUY, SELL, fills, matcher, order, refusals, trader
from lab import main, say


def scenario(lab, trigger):
    matcher(lab, ["MAKER", "FIRM", "OTHER"], "--cancel-on-disconnect", memory="256MiB")
    maker, firm, other = trader("MAKER"), trader("FIRM"), trader("OTHER")
    assert maker.rest(9000, SELL, lambda n: 100) == 9000 and not refusals(
        firm.ask(order("quote", SELL, 10, 50, "S5"))
    )
    firm.receipts = not trigger
    assert any(message.get(150) == "4" for message in firm.ask(order("large", BUY, 9000, 100, "S1")))
    for _ in range(0 if trigger else 10):
        time.sleep(0.2), firm.ask()
    news = [message[148] for message in firm.ask(firm.logon(reset=True)) if message[35] == "B"]
    say("News:", news)
    traded = fills(other.ask(order("hit", BUY, 10, 50, "S5")))
    return (
        traded
        and any("connection ended" in text for text in news)
        and f"no connection ended, yet the trader was told '{news[0]}', and its quote then traded"
    )


main(scenario)
