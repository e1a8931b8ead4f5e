"""One session's unconfirmed fills cannot take the heap from the others: the room taken ahead serves
anybody's orders.

Trigger: --cancel-on-disconnect is on, and a trader that answers no TestRequest trades until it is refused.
Then others enter 100,000 orders, which need about half of that room. The control lacks the flag.
"""

from fix_lib import BUY, SELL, fills, matcher, order, refusals, trader
from lab import main, say

NAMES = [f"T{n}" for n in range(10)]


def scenario(lab, trigger):
    matcher(lab, ["SILENT", *NAMES], *["--cancel-on-disconnect"] * trigger, memory="96MiB")
    silent, others = trader("SILENT", receipts=False), [trader(name) for name in NAMES]
    assert silent.ask(order("big", SELL, 1_000_000, 50))[0][150] == "0"
    for start in range(0, 150_000, 1000):
        answers = silent.ask(*[order(f"b{n}", BUY, 1, 50) for n in range(start, start + 1000)])
        if len(fills(answers)) < 2000:
            say(f"stopped after about {start} trades:", [message.get(58) for message in answers[-1:]])
            break
    accepted = sum(other.rest(10_000) for other in others)
    refused = refusals(others[-1].ask(*[order(f"last{n}", BUY, 1, 5) for n in range(100)]))
    say(accepted, "accepted")
    return (
        accepted < 100_000
        and f"other traders' orders are rejected after {accepted} of 100000: {refused and refused[0].get(58)}"
    )


main(scenario)
