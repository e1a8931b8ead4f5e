#!/usr/bin/env python3
"""M10, G17: new credentials come with the heap in place, even a full one.

The previous release's matcher is upgraded to this one, which copies its heap, as documented. Then the
credentials change three times. Trigger: orders had filled the old matcher's heap. In the control they fill
the new one's instead."""
import os
from pathlib import Path

from fix_lib import BUY, credentials, order, refusals, trader
from lab import main, say


NAMES = [f"T{n}" for n in range(61)]


def fill(traders):
    say(traders[0].rest(3_000_000) + sum(one.rest(4000) for one in traders[1:]), "orders rest")
    assert refusals(traders[-1].ask(order("more", BUY, 1, 5)))


def scenario(lab, trigger):
    arguments = ("--credentials", "traders")

    def upgrade():
        return lab.ccr(
            "upgrade", "book", "--file", credentials(lab, NAMES), "--", "ccr-matcher", *arguments, timeout=90
        )

    lab.create(
        "book",
        memory="256MiB",
        flags=("--file", credentials(lab, NAMES)),
        program=(Path(os.environ["CCR_PREVIOUS_BIN"]) / "ccr-matcher", *arguments),
    )
    traders = [trader(name) for name in NAMES]
    if trigger:
        fill(traders)
    code, text = upgrade()
    assert code == 0, text
    if not trigger:
        fill(traders)
    copied = []
    for _ in range(3):
        assert lab.protected("book", 40)
        code, text = upgrade()
        say(text)
        copied += [text] * (code != 0 or "stays in place" not in text)
    return copied and f"{len(copied)} of 3 changes of credentials copied the heap: {copied[-1]}"


main(scenario)
