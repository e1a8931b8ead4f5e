"""The witnesses' racks cannot reach etcd, and the standby's host restarts. Then the primary dies. The control
leaves etcd in reach."""
import time

from lab import Counter, main, sh
from rack_lib import GATEWAY, Racks


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 b1 b2 c1 c2")
    racks.create("kv", "--primary", "a1", "--standby", "a2", "--survive", "rack")
    client = Counter(9000, GATEWAY["g1"])
    if trigger:
        rules = "".join(f"ip saddr {racks.subnet(rack)}.0/24 tcp dport 2379 drop; " for rack in "bc")
        sh(
            "nft",
            "-f",
            "-",
            check=True,
            input=f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n",
        )
    time.sleep(8)
    for host in ("a2", "a3"):
        lab.kill(host), lab.start(host), time.sleep(3)
    time.sleep(12)
    before, check = racks.brief(), lab.ccr("status", "--check")[0]
    if before["state"] != "protected":
        return None
    client.worst(), lab.kill("a1")
    time.sleep(30)
    after, waited = racks.brief(), client.worst()
    if waited > 3:
        return (
            f"it was protected and --check exited {check}; after its primary's death clients have waited"
            f" {waited:.0f} s, with the witnesses {after['witnesses']} in sync, and it is {after['state']}:"
            f" {after['reason']}"
        )


main(scenario, hosts=0)
