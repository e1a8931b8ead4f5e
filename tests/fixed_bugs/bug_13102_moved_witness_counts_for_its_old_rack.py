"""F1, F2: with `--survive rack`, no reply leaves before a witness in another rack has it.

The primary is in rack a, and the witnesses in b and c. Rack c is down. Trigger: b1 is carried to rack a, and
starts there with `--rack a`, before it has a way to etcd. In the
control b1 reaches etcd. It is right to hold replies."""
import time

from lab import Counter, main, say, sh, until
from rack_lib import CORE, GATEWAY, Racks, ip


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 c1 c2", lambda host: ("--no-move-back",))
    racks.create("kv", "--survive", "rack", "--primary", "a1", "--standby", "a2")
    assert lab.protected() and "b1" in racks.brief()["witnesses"]
    counter = Counter(ip=GATEWAY["g1"])
    racks.lose("c")
    time.sleep(14)
    racks.brief()

    lab.kill("b1")
    time.sleep(8)
    before = counter.last
    ip("link set h-b1 master sw-a")
    lab.processes["b1"]["argv"][-1] = "a"
    if trigger:
        rule = f"type filter hook output priority 0; ip daddr {CORE} tcp dport 2379 drop;"
        table = f"table inet cut {{ chain out {{ {rule} }}; }}"
        sh(*racks.inside["b1"], "nft", "-f", "-", input=table, check=True)
    lab.start("b1")
    until(lambda: counter.last > before + 100, 20)
    row = racks.brief()
    say("confirmed before b1 returned:", before, "and now:", counter.last)

    racks.lose("a"), lab.kill("b1")
    told = counter.last
    if told > before:
        return (
            f"while every host that ran was in rack a, it confirmed the counts {before + 1} to {told}, with"
            f" witnesses {row['witnesses']}; that rack's loss loses them"
        )


main(scenario, hosts=0)
