"""B2, B5: a client that proves a rollback before the guest has resumed halts the workload, whichever primary
hears it.

Trigger: in a power cut all hosts' disks go back to one snapshot. The client that has had later replies
returns a little after the hosts. Meanwhile the restored primary, whose guest still waits for it, is killed.
With --switchover it is moved instead. The control leaves it alone, and the workload halts."""
import sys
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, say, sh, until
from moving_disk_lib import fate, get, put_back, show, snapshot


def scenario(lab, trigger):
    machines(lab, disk="1G")
    create_at_address(lab, memory="64MiB")
    kv = Kv(ip=SERVICE)
    kv("INCR", "n")
    time.sleep(2)
    snapshot(lab, lab.hosts)
    told = [kv("INCR", "n") for _ in range(200)][-1]
    lab.kill(*lab.hosts)
    put_back(lab, lab.hosts)
    rules = "chain in { type filter hook input priority 0; tcp sport 9000 counter drop; }"
    sh("nft", f"table inet away {{ {rules}; }}", check=True)
    lab.start(*lab.hosts)
    assert until(lambda: "packets 0 " not in sh("nft", "list table inet away").stdout, 60), "no probe came"
    time.sleep(1)
    primary = show(lab, "it probes")["primary"]
    if trigger and "--switchover" in sys.argv:
        say(lab.ccr("switchover", "kv"))
    elif trigger:
        lab.kill(primary)
    sh("nft", "delete table inet away", check=True)
    say("the client is back")
    got = get(lab, seconds=15)
    row, old = show(lab, "after"), fate(kv, "GET", "n")
    say(lab.ccr("events", "kv")[1])
    if got != "NO ANSWER" and int(got or 0) < told:
        return f"a client was told {told}, and gets {old}; others are served {got}, and it is {row['state']}"


main(scenario, hosts=0)
