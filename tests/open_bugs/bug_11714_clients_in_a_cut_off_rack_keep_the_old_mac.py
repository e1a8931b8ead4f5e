"""A rack is cut off for 12 s, and its workload goes on in another. A client in that rack misses the address's
announcements.

The control's client is outside the rack."""
import time

from lab import Counter, main, now, say, until
from rack_lib import Racks, ask


ADDRESS = "10.98.9.1"


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1 c2 d1")
    racks.create("kv", "--survive", "rack", "--primary", "a1", "--address", f"{ADDRESS}/16")

    def there(make):
        return racks.client_in("a" if trigger else "d", make)

    client = there(lambda: Counter(9000, ADDRESS, pace=0.02))
    outside = Counter(9000, ADDRESS, key="m", pace=0.02)
    time.sleep(2)
    racks.cut("a"), time.sleep(12), racks.heal("a")
    assert lab.protected(seconds=40) and not outside.error
    healed = now()
    reached = until(lambda: there(lambda: ask(ADDRESS, 9000, "PING", seconds=0)), 100)
    waited, check = now() - healed, lab.ccr("status", "--check")[0]
    say(f"a new connection worked {waited:.0f} s after the rack's return; the open one: {client.error}")
    if waited > 15:
        return (
            "after its rack returned, a client could not connect for"
            f" {'' if reached else 'over '}{waited:.0f} s while the workload was protected, and `status"
            f" --check` exits {check}"
        )


main(scenario, hosts=0)
