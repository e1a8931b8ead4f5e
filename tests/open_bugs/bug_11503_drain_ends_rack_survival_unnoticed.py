"""Three racks with six hosts. A host of rack b is drained and stopped, which leaves the documented three
racks and five hosts."""
import time

from lab import main
from rack_lib import GATEWAY, Racks, ask


G = GATEWAY["g1"]


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1")
    racks.create("kv", "--survive", "rack", "--primary", "a1")
    assert ask(G, 9000, "INCR", "n") == [1]
    if trigger:
        code, text = racks.run("drain", "b2")
        if code or "rack" in text:
            return None  # a refusal or a warning is fine
        lab.kill("b2")
    time.sleep(12)
    status, check, doctor = racks.brief(), lab.ccr("status", "--check")[0], lab.ccr("doctor")
    if status["state"] != "protected" or check:
        return None
    racks.lose("a")
    if ask(G, 9000, "GET", "n", seconds=40) == [b"1"]:
        return None
    return (
        "after `drain` said that b2 can be stopped, kv was protected, --check exited 0 and doctor"
        f" {doctor[0]}; 40 s after its rack's loss it is down with both witnesses well, and force says:"
        f" {lab.ccr('recover', 'kv', '--force', '--dry-run')[1][-330:]}"
    )


main(scenario, hosts=0)
