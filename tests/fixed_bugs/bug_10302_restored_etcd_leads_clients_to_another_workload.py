"""Port 9100 has gone from `blue` to `green` by `ccr set --port`. etcd is then restored from a backup made
before that."""
import time

from lab import Kv, main, now, say
from rack_lib import GATEWAY, Racks, ask


G = GATEWAY["g1"]


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    for name, port in (("blue", 9100), ("green", 9200)):
        racks.create(name, port=port)
        assert ask(G, port, "SET", "who", name)
    racks.save_etcd()
    assert racks.run("set", "blue", "--port", 9101)[0] == racks.run("set", "green", "--port", 9100)[0] == 0
    assert ask(G, 9100, "GET", "who") == [b"green"]
    strays, refused = [], 0
    for attempt in range(4):  # it depends on which record the hosts put back first
        time.sleep(3)
        if trigger:
            racks.restore_etcd()
        end = now() + 6
        while now() < end:
            try:
                client = Kv(9100, G, 2)
                if client("GET", "who") != b"green":
                    strays.append(client)
            except OSError:
                refused += 1
            time.sleep(0.02)
        say(f"{len(strays)} clients of port 9100 have reached blue, and {refused} were refused")
        if strays:
            break
    if not strays:
        return None
    assert lab.protected("green") and lab.protected("blue")
    stored = strays[0]("SET", "order", "filled")
    return (
        f"{len(strays)} clients of green's port were answered by blue, and stay there: one's SET got"
        f" {stored} when all was protected again, and green has {ask(G, 9100, 'GET', 'order')}"
    )


main(scenario, hosts=0)
