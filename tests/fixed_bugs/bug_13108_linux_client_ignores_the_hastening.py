"""D6, T5: after an outage ccr makes Linux resend at once. Only a client that ignores ICMP may hold the guest.

A plain Linux client of an address sends ten requests a second, through a power cut of 15 s. Trigger: its last
request before the cut was committed, but the ACK did not reach it any more. In the control it did."""
import time

from address_lib import SERVICE, add_namespace, create_at_address, machines, plug, unplug
from lab import Kv, main, now, say, sh, until

DROP = "table inet lost { chain in { type filter hook input priority 0; tcp sport 9000 drop; }; }"


def scenario(lab, trigger):
    machines(lab)
    # The clients keep their carrier and the address's MAC, as they would behind a router.
    add_namespace(lab, "bystander", "10.98.0.99")
    sh("sysctl", "-w", "net.ipv4.neigh.switch.base_reachable_time_ms=120000", check=True)
    create_at_address(lab, memory="64MiB")
    busy, other = Kv(ip=SERVICE, timeout=60), Kv(ip=SERVICE, timeout=60)
    assert busy("PING") == other("PING") == b"+PONG"
    time.sleep(0.5)
    if trigger:
        sh("nft", "-f", "-", input=DROP, check=True)
    busy.send("INCR", "n")
    time.sleep(0.1)
    for host in lab.hosts:
        unplug(host)
    for _ in range(5):
        busy.send("INCR", "n")
    lab.kill(*lab.hosts)
    if trigger:
        sh("nft", "delete", "table", "inet", "lost", check=True)
    for _ in range(150):
        busy.send("INCR", "n")
        time.sleep(0.1)
    for host in lab.hosts:
        plug(host)
    lab.start(*lab.hosts)
    assert until(lambda: "restored from" in lab.ccr("events", "kv")[1], 20)
    began = now()
    time.sleep(3)
    say(sh("ss", "-tino", "dst", SERVICE).stdout)
    reason = lab.status()["reason"]
    other("PING")
    if (waited := now() - began) > 5:
        return f"nobody was served until {waited:.0f} s after the restore: {reason}"


main(scenario, hosts=0)
