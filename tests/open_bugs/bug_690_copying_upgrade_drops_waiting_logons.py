"""An upgrade keeps all of the matcher's state and its clients' connections.

Trigger: `ccr upgrade --convert` runs while 300 traders' Logons wait for their turns, each with 50 orders
behind it. The control's upgrade leaves the heap in place.
"""

import time

from fix_lib import BUY, Trader, matcher, order
from lab import main, now

NAMES = [f"T{n}" for n in range(300)]


def scenario(lab, trigger):
    matcher(lab, NAMES)
    firms = [Trader(name).connect(timeout=30) for name in NAMES]
    for firm in firms:
        firm.socket.sendall(
            b"".join(
                firm.frame(*request) for request in (firm.logon(), *[order(n, BUY, 1, 5) for n in range(50)])
            )
        )
    time.sleep(0.5)
    code, text = lab.ccr(
        "upgrade",
        "book",
        *["--convert"] * trigger,
        "--file",
        lab.dir / "traders",
        "--",
        "ccr-matcher",
        "--credentials",
        "traders",
    )
    assert code == 0, text
    began = now()
    dropped = sum(not all(firm.read() for _ in range(51)) for firm in firms)
    return dropped and (
        f"the upgrade succeeded, but {dropped} of {len(NAMES)} traders had no answer, and were "
        f"disconnected {now() - began:.0f} s later"
    )


main(scenario)
