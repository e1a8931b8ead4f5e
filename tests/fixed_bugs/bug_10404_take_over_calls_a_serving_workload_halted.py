"""R11, B4: a forced take-over halts the old workload if that is in its own cluster, or says that it could
not.

A workload at an address has its copies in rack a, and three of its five notaries in other racks. Trigger:
rack a's hosts are cut off from the rest of the cluster, but not from their clients. It is then taken over by
force in rack b. The control has no cut. A warning is right."""
import time

from archive_lib import archiver, await_well
from lab import Counter, Kv, main, say, sh, until
from rack_lib import Racks


OLD, NEW = "10.98.9.1", "10.98.9.2"


def scenario(lab, trigger):
    site, store = Racks(lab, "a1 a2 a3 b1 b2 b3 c1 c2", gateways=(), disk="1G"), lab.dir / "store"
    store.mkdir()
    lab.create(memory="64MiB", flags=("--address", f"{OLD}/16"), on=("a1", "a2", "a3"))
    running, counter = archiver(lab, store), Counter(ip=OLD)
    time.sleep(2), await_well(lab)
    assert until(lambda: sum("'a" in repr(one) for one in lab.status()["notaries"]) <= 2, 30), lab.status()[
        "notaries"
    ]
    for host in ("a1", "a2", "a3") if trigger else ():
        sh(
            *site.inside[host],
            "nft",
            "-f",
            "-",
            check=True,
            input=(
                "table inet cut { chain out { type filter hook output priority 0; "
                "ip saddr 10.98.1.0/24 ip daddr != 10.98.1.0/24 drop; }; }"
            ),
        )
    running.kill()
    time.sleep(8)
    code, text = lab.ccr(
        "create",
        "kv2",
        "--port",
        9000,
        "--address",
        f"{NEW}/16",
        "--primary",
        "b1",
        "--from",
        store / "kv",
        "--take-over",
        "--force",
        timeout=90,
    )
    say("take-over:", code, text)
    time.sleep(2)
    before = counter.last
    time.sleep(10)
    row = lab.status()
    say(row["state"], row["reason"])
    doubts = [
        line
        for line in text.splitlines()
        if line.startswith("warning") and ("halt" in line or "serve" in line)
    ]
    if code == 0 and counter.last > before and not doubts:
        return (
            f"`create` says `{next(line for line in text.splitlines() if 'halted' in line)}`, and `status`"
            f" says {row['state']}; it went on to confirm {counter.last - before} more, beside its successor"
            f" at {Kv(ip=NEW)('INCR', 'n')}"
        )


main(scenario, hosts=0)
