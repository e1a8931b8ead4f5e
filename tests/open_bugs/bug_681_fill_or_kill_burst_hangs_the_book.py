"""Valid fill-or-kill orders are answered, and stop nobody else for seconds.

Trigger: a book has 700,000 prices, and a trader sends 450 fill-or-kill orders that are too large for it,
in one write. In the control the same orders rest at 100 prices.
"""

import threading
import time
from contextlib import suppress

from fix_lib import BUY, SELL, matcher, order, trader
from lab import main, now, say

BURST = 450


def scenario(lab, trigger):
    matcher(lab, ["MAKER", "TAKER", "OTHER"], memory="320MiB")
    maker, taker, other = (
        trader("MAKER"),
        trader("TAKER", timeout=90),
        trader("OTHER", ip="127.0.0.2", timeout=90),
    )
    say(maker.rest(700_000, SELL, lambda n: 100 + (n if trigger else n % 100)), "orders rest")
    answers, longest = [], 0

    def burst():
        with suppress(OSError):
            answers.extend(taker.ask(*[order(n, BUY, 999_999, 999_999, "S1", {59: 4}) for n in range(BURST)]))

    (sender := threading.Thread(target=burst, daemon=True)).start()
    while sender.is_alive():
        began = now()
        assert other.ask(order(f"o{began}", BUY, 1, 5, "S2"))[0][150] == "0"
        longest = max(longest, now() - began)
        time.sleep(0.05)
    answered = len({message[11] for message in answers if message.get(150) in ("4", "8", "C")})
    say(f"the longest wait was {longest:.1f} s;", lab.ccr("events", "book")[1][-900:])
    return (longest > 2 or answered < BURST) and (
        f"a trader of another symbol waited {longest:.1f} s, and {answered} of {BURST} "
        "fill-or-kill orders were answered"
    )


main(scenario)
