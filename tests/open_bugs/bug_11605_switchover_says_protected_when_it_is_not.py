"""`ccr switchover` of a `--survive rack` workload while one of three racks is down. The control has all
three."""
import time

from lab import main
from rack_lib import Racks


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1 c2")
    racks.create("kv", "--survive", "rack", "--primary", "a1")
    if trigger:
        racks.lose("c")
    time.sleep(15)
    code, text = racks.run("switchover", "kv")
    if "is protected" in text and not lab.protected(seconds=10):
        return (
            f"switchover said {text.splitlines()[-1]!r}, and it has been unprotected before and since:"
            f" {lab.status()['reason']}"
        )


main(scenario, hosts=0)
