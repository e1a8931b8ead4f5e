"""S9: at an address, a client that remembers a later reply than the restored primary "is reset and reported".

Trigger: in a power cut all hosts' disks go back to one snapshot. The client that had the later replies
connected after that snapshot, and is still there. In the control it connected before it. It is right to halt,
to have every reply, or to name that client or a rollback anywhere."""
import time

from address_lib import SERVICE, create_at_address, machines
from moving_disk_lib import fate, get, put_back, show, snapshot
from lab import Kv, main, say


def scenario(lab, trigger):
    machines(lab, disk="1G")
    create_at_address(lab, memory="64MiB")
    early = Kv(ip=SERVICE)
    early("INCR", "n")
    time.sleep(2)
    snapshot(lab, lab.hosts)
    kv = Kv(ip=SERVICE) if trigger else early
    told = [kv("INCR", "n") for _ in range(200)][-1]
    lab.kill(*lab.hosts)
    put_back(lab, lab.hosts)
    kv.send("INCR", "n")
    lab.start(*lab.hosts)
    got = get(lab, seconds=30)
    old = fate(kv, "GET", "n", seconds=20)
    time.sleep(3)
    row, events = show(lab, "after"), lab.ccr("events", "kv")[1]
    say(row.get("clients"), "\n" + events)
    port = str(kv.socket.getsockname()[1])
    reported = (
        f":{port}" in events
        or "roll" in events
        or "has seen" in events
        or (row.get("clients") or {}).get("rollbacks")
    )
    if got != "NO ANSWER" and int(got or 0) < told and not reported:
        return (
            f"a client that was told {told} gets {old}, others are served a count of {got}, and no event or"
            f" counter tells of it: {row['state']}"
        )


main(scenario, hosts=0)
