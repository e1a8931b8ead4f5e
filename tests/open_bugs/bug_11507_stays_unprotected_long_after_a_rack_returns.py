"""Three racks. A witness's rack is cut off for 7 s, several times, each time once the workload is protected.
The control cuts it once."""
import time

from lab import BEGAN, Counter, main, now, say
from rack_lib import GATEWAY, Racks


LIMIT = 25  # seconds with every host well and empty


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1 c2")
    racks.create("kv", "--survive", "rack", "--primary", "a1")
    Counter(9000, GATEWAY["g1"], pace=0.05)
    waits = []
    while len(waits) < (5 if trigger else 1) and now() - BEGAN < 130:
        racks.cut("c"), time.sleep(7), racks.heal("c")
        healed = now()
        if not lab.protected(seconds=LIMIT):
            hosts = racks.json("status", "--hosts")["hosts"]
            return (
                f"after {len(waits) + 1} cuts it is still unprotected {LIMIT} s after the rack's return"
                f" (earlier: {waits} s), with {len(hosts)} hosts up: {racks.brief()['reason']}"
            )
        waits.append(round(now() - healed))
        say("protected after", waits[-1], "s")


main(scenario, hosts=0)
