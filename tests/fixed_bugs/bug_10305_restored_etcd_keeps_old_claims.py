"""`ccr set` changes a port and an address. etcd is then restored from a backup made before that."""
import time

from lab import main
from rack_lib import Racks, ask, ip


OLD, NEW = "10.98.9.1", "10.98.9.2"


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5 b1 b2 b3")
    racks.create("kv", "--address", f"{OLD}/16", "--primary", "a1", "--standby", "a2", "--witness", "a3")
    racks.create("p", "--primary", "b1", port=9100)
    assert ask(OLD, 9000, "SET", "who", "kv")
    racks.save_etcd()
    assert (
        racks.run("set", "kv", "--address", f"{NEW}/16")[0] == racks.run("set", "p", "--port", 9101)[0] == 0
    )
    if trigger:
        racks.restore_etcd()
    time.sleep(5)
    assert lab.protected("kv") and lab.protected("p") and ask(NEW, 9000, "GET", "who") == [b"kv"]
    bugs = []
    code, text = racks.run(
        "create", "q", "--memory", "64MiB", "--port", 9100, "--primary", "b1", "--", "ccr-kv"
    )
    if code:
        bugs.append(f"port 9100, which no workload has, is refused ({text.splitlines()[-1]})")
    lab.kill("a1", "a2", "a3")  # kv is down for a while, so nobody answers ARP for it
    time.sleep(6)
    code, text = racks.run(
        "create",
        "other",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--address",
        f"{NEW}/16",
        "--primary",
        "b1",
        "--",
        "ccr-kv",
    )
    lab.start("a1", "a2", "a3")
    if code == 0:
        assert ask(NEW, 9000, "SET", "who", "other")
        lab.protected("kv", 30)
        answers = set()
        for attempt in range(6):
            ip("neigh flush dev core")
            answers.add(str(ask(NEW, 9000, "GET", "who")))
        check = racks.run("status", "--check")[0]
        bugs.append(
            f"`create` gave kv's address {NEW} to another workload: clients there hear {sorted(answers)}, and"
            f" `status --check` exits {check}"
        )
    return "; ".join(bugs)


main(scenario, hosts=0)
