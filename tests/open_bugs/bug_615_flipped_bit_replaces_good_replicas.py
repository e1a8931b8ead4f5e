"""Three sound copies must not be replaced, with no command, by the one whose memory has gone wrong.

Trigger: one bit of a confirmed value flips in the primary's image, on a page that nothing writes again,
while a client counts. Later the operator does what the manual asks: `verify`, and `switchover` if that
fails. The value must then be the confirmed one. It is right to fail over, or to leave the choice to the
operator. In the control the bit flips on the standby.
"""

import time

from lab import Counter, Kv, main, say
from ops_lib import SOUND, SPOILT, balance, spoil, store_balance


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    store_balance(Kv())
    time.sleep(2)
    assert lab.ccr("verify", "kv")[0] == 0
    Counter()
    assert spoil(lab, "host1" if trigger else "host2", SOUND, SPOILT)
    time.sleep(20)
    row, check = lab.status(), lab.ccr("status", "--check")[0]
    say(row["state"], row["reason"], "\n" + lab.ccr("events")[1])
    code, text = lab.ccr("verify", "kv")
    say("verify:", code, text)
    if code:
        say("switchover:", lab.ccr("switchover", "kv", timeout=60))
    got = balance(Kv())
    if got != SOUND:
        return (
            f"{SOUND} was confirmed, and 20 s after one bit flipped on the primary alone it reads "
            f"{got}: the state is {row['state']}, "
            f"`status --check` exits {check} and `verify` {code}"
        )


main(scenario)
