"""A9, C9, N9: a restored etcd needs no command, and does not bring a deleted workload back.

`blue` is deleted, and `ccr set` gives its port to `green`. Trigger: etcd is restored from a backup made
before that, and the gateway starts again before the hosts do. The control has the same power cut without a
restore."""
import time

from lab import main, say
from rack_lib import GATEWAY, Racks, ask


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    racks.create("blue", port=9100)
    racks.create("green", port=9200)
    assert ask(GATEWAY["g1"], 9200, "SET", "who", "green")
    racks.save_etcd()
    assert racks.run("delete", "blue", "--yes")[0] == racks.run("set", "green", "--port", 9100)[0] == 0
    lab.kill("g1", *lab.hosts)
    if trigger:
        racks.restore_etcd()
    time.sleep(6)
    lab.start("g1")
    time.sleep(2)
    lab.start(*lab.hosts)
    assert lab.protected("green", 40)
    if ask(GATEWAY["g1"], 9100, "GET", "who", seconds=30) == [b"green"]:
        return None
    say(lab.ccr("status")[1])
    racks.run("recover", "--all")
    if ask(GATEWAY["g1"], 9100, "GET", "who") != [b"green"]:
        return "no client reaches green, even after `ccr recover --all`: the gateway keeps its port for blue"


main(scenario, hosts=0)
