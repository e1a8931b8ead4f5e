"""`blue` gives up port 9100, and the new `green` takes it. etcd is then restored from a backup made before
that."""
import time

from lab import main
from rack_lib import GATEWAY, Racks, ask


G = GATEWAY["g1"]


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    racks.create("blue", port=9100)
    if trigger:
        racks.save_etcd()
    assert racks.run("set", "blue", "--port", 9101)[0] == 0
    if not trigger:
        racks.save_etcd()
    racks.create("green", port=9100)
    assert ask(G, 9100, "SET", "who", "green")
    racks.restore_etcd()
    time.sleep(6)
    for argv in (["--all"], ["green"], ["green", "--force"]):
        code, text = racks.run("recover", *argv)
        if ask(G, 9100, "GET", "who", seconds=5) == [b"green"]:
            return None
    return (
        f"green serves nobody, and not even force recovers it: {text}. blue's ports are"
        f" {lab.status('blue')['ports']}"
    )


main(scenario, hosts=0)
