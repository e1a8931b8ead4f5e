#!/usr/bin/env python3
"""M19, M21, M10: what waits in the line takes turns, so no trader's valid input holds up the others, or halts
the matcher.

There is no fault, and all settings are the defaults. A bystander asks for a status every 2 ms. Trigger: one
trader sends 5,000 Logons with ResetSeqNumFlag and its right Password amid its session, in one write. In the
control it sends each after the answer to the last. With --many, 200 traders send one each at the same moment
instead. With --previous it is the previous release's matcher."""
import os
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from fix_lib import BUY, credentials, status, trader
from lab import main, now, say


NAMES = [f"T{n}" for n in range(200 if "--many" in sys.argv else 1)]
EACH = 1 if "--many" in sys.argv else 5000


def reset_numbers(traders, trigger):
    with suppress(OSError):
        for one in traders:
            if trigger:
                one.socket.sendall(b"".join(one.frame(*one.logon(reset=True)) for _ in range(EACH)))
            for _ in range(0 if trigger else EACH):
                one.ask(one.logon(reset=True))


def scenario(lab, trigger):
    program = (
        Path(os.environ["CCR_PREVIOUS_BIN"]) / "ccr-matcher" if "--previous" in sys.argv else "ccr-matcher"
    )
    lab.create(
        "book",
        memory="128MiB",
        flags=("--file", credentials(lab, ["OTHER", *NAMES])),
        program=(program, "--credentials", "traders"),
    )
    other, traders = trader("OTHER", ip="127.0.0.2", timeout=45), [trader(name) for name in NAMES]
    threading.Thread(target=reset_numbers, args=(traders, trigger), daemon=True).start()
    longest, end = 0, now() + 15
    while (began := now()) < end:
        try:
            assert other.ask(status("none", BUY))
        except TimeoutError:
            state = lab.status("book")
            return (
                f"a bystander had no answer for 45 s, and the workload is {state['state']}: {state['reason']}"
            )
        longest = max(longest, now() - began)
        time.sleep(0.002)
    say(f"the bystander waited {longest:.2f} s at most")
    return longest > 1 and f"a bystander waited {longest:.2f} s for another session's requests"


main(scenario)
