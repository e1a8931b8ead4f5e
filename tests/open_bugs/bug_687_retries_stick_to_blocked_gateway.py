"""A program that tries again finds a gateway that has a way.

Trigger: a firewall silently drops gateway1's packets to the peer, and the program gives each dial 1.5 s.
gateway2 has a way. In the control the firewall answers with a reset.
"""

import time

from gateway_lib import GROUP, Peer, dialler_through_gateway1, firewall
from lab import main, say


def scenario(lab, trigger):
    Peer("127.0.0.10", 4000)
    client = dialler_through_gateway1(lab, "127.0.0.10:4000")
    firewall(
        f"meta skgid {GROUP['gateway1']} tcp dport 4000 {'drop' if trigger else 'reject with tcp reset'}"
    )
    for attempt in range(20):
        say(answer := client("127.0.0.10 4000"))
        if answer == "ok":
            return
        time.sleep(0.3)
    return (
        f"20 dials of 20 failed ({answer}), though gateway2 has a way; `status --check` exits with "
        f"{lab.ccr('status', '--check')[0]}"
    )


main(scenario)
