"""The standby host `as` was started without `--rack`. The workload gets `--survive rack`, and its primary
dies. The control gives it a rack."""
import signal
import time

from lab import Counter, main
from rack_lib import GATEWAY, Racks


G = GATEWAY["g1"]


def scenario(lab, trigger):
    racks = Racks(
        lab,
        "a1 a2 a3 as b1 b2 c1 c2",
        flags=lambda host: ("--roles", "standby" if host == "as" else "primary,witness"),
    )
    if trigger:
        lab.signal("as", signal.SIGTERM), time.sleep(1), lab.kill("as")
        del lab.processes["as"]["argv"][-2:]
        lab.start("as")
    racks.create("kv", "--primary", "a1")
    client = Counter(9000, G)
    if racks.run("set", "kv", "--survive", "rack")[0]:
        return None  # a refusal is fine
    time.sleep(15)
    before, check = racks.brief(), lab.ccr("status", "--check")[0]
    if before["state"] != "protected":
        return None
    client.worst(), lab.kill(before["primary"])
    time.sleep(40)
    after, waited = racks.brief(), client.worst()
    if waited > 3:
        return (
            f"it was protected with SURVIVES {before['survives']} and --check {check}; after its primary's"
            f" death clients have waited {waited:.0f} s, and it is {after['state']}: {after['reason']}"
        )


main(scenario, hosts=0)
