"""Logons take turns, so one trader's do not keep the others out.

Trigger: one trader opens 3,000 connections from one address, each with a Logon that has its right Password.
In the control that Password is wrong.
"""

import time
from contextlib import suppress

from fix_lib import PASSWORD, Trader, matcher
from lab import main, now, say


def scenario(lab, trigger):
    matcher(lab, ["BUSY", "OTHER"])
    flood = []
    for _ in range(3000):
        with suppress(OSError):
            flood.append(busy := Trader("BUSY").connect(source="127.0.0.8"))
            busy.send(*busy.logon(reset=True, password=PASSWORD if trigger else "wrong"))
    time.sleep(0.5)
    began = now()
    is_in = Trader("OTHER").log_on(ip="127.0.0.2", source="127.0.0.9", timeout=70)
    say(f"the Logon took {now() - began:.2f} s")
    return (not is_in or now() - began > 5) and (
        "another trader's Logon, from another address, was "
        f"{'answered' if is_in else 'not accepted'} after {now() - began:.0f} s"
    )


main(scenario)
