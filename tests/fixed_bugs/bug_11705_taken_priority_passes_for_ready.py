"""All devices but the primary's have somebody's u32 filter at tc's priority 1. Then the primary's process
dies."""
import time

from lab import Counter, main, say
from network_lib import V4, looks_fine, run, site, try_create, verdicts


def scenario(lab, trigger):
    site(
        lab,
        5,
        lambda host, n: host != "host1"
        and run(
            lab,
            host,
            "tc qdisc add dev cli clsact",
            (
                f"tc filter add dev cli ingress prio {1 if trigger else 10} protocol ip u32 match ip dport"
                " 5555 0xffff flowid 1:1"
            ),
        ),
    )
    code, text = try_create(lab)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    counter = Counter(ip=V4)
    time.sleep(1)
    lab.kill("host1")
    time.sleep(15)
    wait = counter.worst()
    moves = lab.ccr("events", "kv")[1].count("became primary") - 1
    say("longest wait", wait, counter.error, "moves", moves, verdicts(lab))
    if wait > 3 or counter.error:
        return (
            f"create, status and doctor passed, and the failover kept a client waiting {wait:.1f} s"
            f" ({counter.error}), through {moves} moves"
        )


main(scenario, hosts=0)
