"""New credentials come with the heap in place, so the pause does not depend on its size.

Trigger: orders once filled the heap, and a fifth have been canceled since. Then the operator takes a
trader off the list. In the control the orders stop short of that. The measure is the same change made
before there were any.
"""

import threading
import time

from fix_lib import credentials, matcher, trader
from lab import main, now, say


def revoke(lab, firm, leaver, kept):
    """The longest that `firm` waits meanwhile."""
    done, longest = [], 0
    argv = (
        "upgrade",
        "book",
        "--file",
        credentials(lab, kept),
        "--",
        "ccr-matcher",
        "--credentials",
        "traders",
        "--cancel-on-disconnect",
    )
    threading.Thread(target=lambda: done.append(lab.ccr(*argv, timeout=90))).start()
    while not done:
        began = now()
        firm.ask()
        longest = max(longest, now() - began)
        time.sleep(0.005)
    say(f"a trader waited {longest:.2f} s:", done[0])
    assert done[0][0] == 0 and any(message[35] == "5" for message in iter(leaver.read, None))
    return longest, done[0][1]


def scenario(lab, trigger):
    names = ["FIRM", "MAKER", "SECOND", "FIRST"]
    matcher(lab, names, "--cancel-on-disconnect", memory="512MiB")
    firm, maker, second, first = map(trader, names)
    usual, _ = revoke(lab, firm, first, names[:3])
    say(
        firm.rest(1_700_000),
        "orders stay, and",
        maker.rest(1_000_000 if trigger else 100_000),
        "are canceled",
    )
    maker.socket.close()
    time.sleep(3)
    assert second.rest(2000) == 2000 and lab.protected("book", 40)
    longest, text = revoke(lab, firm, second, names[:2])
    return (
        longest > max(0.2, 2 * usual)
        and "stays in place" not in text
        and f"traders waited {longest:.2f} s, against {usual:.2f} s before: {text}"
    )


main(scenario)
