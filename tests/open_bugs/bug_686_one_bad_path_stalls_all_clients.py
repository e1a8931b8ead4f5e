"""A gateway that fails or is cut off costs only its own clients.

Trigger: the path from the hosts to gateway2 loses full-sized packets, as with a wrong MTU. A client there
asks for a value of 20 MiB. A client of gateway1, whose paths are sound, counts meanwhile. The first 15 s
are not judged. The control loses no packets.
"""

import os
import time

from gateway_lib import lose_large_packets, mark_links
from lab import Counter, Kv, main, say


def scenario(lab, trigger):
    mark_links(lab, "gateway2")
    lab.create()
    assert Kv()("SET", "large", os.urandom(20 << 20)) == b"+OK"
    other, counter = Kv(ip="127.0.0.2"), Counter()
    assert other("PING") == b"+PONG"
    if trigger:
        lose_large_packets("reply")
    other.send("GET", "large")
    time.sleep(15)
    say("longest wait at first:", round(counter.worst(), 2))
    waits, first = [], counter.last
    for _ in range(6):
        time.sleep(5)
        waits.append(round(counter.worst(), 2))
    say(waits, counter.last - first, "replies", counter.error, lab.ccr("status", "kv", "--check"))
    return sum(wait > 0.6 for wait in waits) >= 4 and (
        "15 to 45 s after gateway2's path went bad, a client of gateway1 still stalls; its "
        f"longest wait in each 5 s: {waits}"
    )


main(scenario)
