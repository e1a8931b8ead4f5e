"""A program that tries again finds a gateway that has a way.

Trigger: the program tries a main and a fallback peer in turn. The main one admits only gateway2, and the
fallback only gateway1. In the control it tries only the main one.
"""

import time

from gateway_lib import GROUP, Peer, dialler_through_gateway1, firewall
from lab import main, say


def scenario(lab, trigger):
    Peer("127.0.0.10", 4000), Peer("127.0.0.11", 4001)
    client = dialler_through_gateway1(lab, "127.0.0.10:4000", "127.0.0.11:4001")
    firewall(
        f"meta skgid {GROUP['gateway1']} tcp dport 4000 reject with tcp reset",
        f"meta skgid {GROUP['gateway2']} tcp dport 4001 reject with tcp reset",
    )
    for peer in ["127.0.0.10 4000", "127.0.0.11 4001"][: 1 + trigger] * 20:
        say(peer, answer := client(peer))
        if answer == "ok":
            return
        time.sleep(0.2)
    return f"40 dials of 40 failed ({answer}), though each peer admits one of the two gateways"


main(scenario)
