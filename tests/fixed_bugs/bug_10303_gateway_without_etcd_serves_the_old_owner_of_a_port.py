"""One of two gateways cannot reach etcd while `ccr set --port` gives blue's port to green."""
import time

from lab import BIN, main, sh
from rack_lib import GATEWAY, Racks, ask


G1, G2 = GATEWAY["g1"], "10.98.1.50"


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    racks.client_in("a", lambda: None)
    lab.processes["g2"] = {
        "pid": 0,
        "argv": [*racks.inside["a-client"], BIN / "ccr", "gateway", "--name", "g2", "--bind", G2],
    }
    lab.start("g2")
    for name, port in (("blue", 9100), ("green", 9200)):
        racks.create(name, port=port)
        assert ask(G2, port, "SET", "who", name)
    if trigger:
        sh(
            "nft",
            "-f",
            "-",
            check=True,
            input=f"""table ip cut {{
            chain in {{ type filter hook input priority 0; ip saddr {G2} tcp dport 2379 drop; }}
            chain out {{ type filter hook output priority 0; ip daddr {G2} tcp sport 2379 drop; }}
            }}\n""",
        )
    if racks.run("set", "blue", "--port", 9101)[0] or racks.run("set", "green", "--port", 9100)[0]:
        return None  # a refusal is fine
    assert ask(G1, 9100, "GET", "who") == [b"green"]
    time.sleep(20)
    if ask(G2, 9100, "GET", "who", seconds=2) != [b"blue"]:
        return None
    stored, check = ask(G2, 9100, "SET", "order", "filled"), racks.run("status", "--check")[0]
    return (
        f"20 s after both commands succeeded, g2 leads green's port to blue: a SET there gets {stored}, green"
        f" has {ask(G1, 9100, 'GET', 'order')}, and `status --check` exits {check}"
    )


main(scenario, hosts=0)
