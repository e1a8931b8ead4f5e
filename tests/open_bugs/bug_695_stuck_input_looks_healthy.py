"""A gateway that serves nobody fails its /health while another serves, and `status --check` exits with 2.

Trigger: the path from gateway2 to the hosts loses full-sized packets, as with a wrong MTU, and one client
sends 4 KB. The control loses no packets.
"""

import os
import time
from contextlib import suppress

from gateway_lib import health, lose_large_packets, mark_links
from lab import Kv, main, say


def is_served():
    with suppress(OSError):
        return Kv(ip="127.0.0.2", timeout=2)("PING") == b"+PONG"


def scenario(lab, trigger):
    mark_links(lab, "gateway2")
    lab.create()
    client = Kv(ip="127.0.0.2")
    assert client("PING") == b"+PONG"
    if trigger:
        lose_large_packets("original")
    client.send("SET", "k", os.urandom(4000))
    time.sleep(15)
    looks = [(bool(is_served()), health(lab, "gateway2"), lab.ccr("status", "--check")[0]) for _ in range(10)]
    doctor = lab.ccr("doctor", "--data", lab.dir)[0]
    say("served, /health, --check:", looks, "doctor:", doctor, lab.ccr("status", "kv")[1])
    assert Kv()("PING") == b"+PONG"
    missed = [(code, check) for served, code, check in looks if not served and (code == 200 or check != 2)]
    return len(missed) > 5 and (
        "gateway2 has answered no client for 35 s, yet its /health was 200 in "
        f"{sum(code == 200 for code, _ in missed)} of 10 looks, "
        f"`status --check` exited with {sorted({check for _, check in missed})}, and `doctor` with {doctor}"
    )


main(scenario)
