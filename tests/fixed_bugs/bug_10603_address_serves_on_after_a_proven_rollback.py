"""B2, B5: once a client has proved that confirmed replies are missing, nobody is served from the older
history without an operator.

Trigger: in a power cut all hosts' disks go back to one snapshot, a second old. A client that has had later
replies is still connected, and its ACK shows that. Behind a gateway this halts the workload. The control has
the power cut alone. It is right to halt, or to have every reply."""
import time

from address_lib import SERVICE, create_at_address, machines
from moving_disk_lib import fate, get, put_back, show, snapshot
from lab import Kv, main, say


def scenario(lab, trigger):
    machines(lab, disk="1G")
    create_at_address(lab, memory="64MiB")
    kv = Kv(ip=SERVICE)
    kv("INCR", "n")
    time.sleep(2)
    snapshot(lab, lab.hosts)
    told = [kv("INCR", "n") for _ in range(200)][-1]
    lab.kill(*lab.hosts)
    if trigger:
        put_back(lab, lab.hosts)
    lab.start(*lab.hosts)
    got = get(lab, seconds=30)
    lab.protected(seconds=10)
    row, check, old = show(lab, "after"), lab.ccr("status", "--check")[0], fate(kv, "GET", "n")
    say(lab.ccr("events", "kv")[1])
    assert trigger or (got == old == b"%d" % told), (got, old)
    if got != "NO ANSWER" and int(got or 0) < told:
        return (
            f"a client was told {told}, and gets {old} after the outage; others are then served a count of"
            f" {got}, the state is {row['state']}, and `status --check` exits {check}"
        )


main(scenario, hosts=0)
