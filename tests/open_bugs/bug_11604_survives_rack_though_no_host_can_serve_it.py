"""Each rack has a subnet of its own. A workload with an address in rack a's is to survive that rack. The
control has one subnet for all."""
import time

from lab import main, until
from rack_lib import Racks, ask


ADDRESS = "10.98.1.200"


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1 c2", routed=trigger)
    code, text = racks.run(
        "create",
        "kv",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--address",
        f"{ADDRESS}/{24 if trigger else 16}",
        "--primary",
        "a1",
        "--survive",
        "rack",
        "--",
        "ccr-kv",
    )
    if code:
        return None  # a refusal is fine
    assert ask(ADDRESS, 9000, "INCR", "n") == [1]
    time.sleep(5)
    before, check = racks.brief(), lab.ccr("status", "--check")[0]
    if before["survives"] != "rack":
        return None
    racks.lose("a")
    if until(lambda: lab.status()["state"] in ("protected", "unprotected"), 40):
        return None
    return (
        f"it was {before['state']} with SURVIVES rack and --check {check}, and 40 s after its rack's loss it"
        f" is down: {racks.brief()['reason'][-140:]}"
    )


main(scenario, hosts=0)
