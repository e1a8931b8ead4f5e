#!/usr/bin/env python3
"""Bug 1803: a primary that can serve nobody is replaced.

Trigger: every packet over 1,400 bytes that its host sends is lost. The control loses all of them.
"""
import os
import time

from lab import Counter, Kv, main, say, sh


def nft(text):
    done = sh("nft", "-f", "-", input=text)
    assert done.returncode == 0, done.stderr


def brief(lab, name="kv"):
    status = lab.status(name)
    return {key: status.get(key) for key in ("state", "reason", "term", "primary", "standby")}


def scenario(lab, trigger):
    sh("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1", check=True)
    lab.kill("host1")
    lab.start("host1", before=("setpriv", "--regid", "4243", "--clear-groups"))
    nft(
        "table inet marks { chain out { type filter hook output priority 0; meta skgid 4243 meta mark set 1;"
        " }; }"
    )
    time.sleep(3)
    lab.create(memory="128MiB")
    counters = [Counter(ip=ip, key=ip) for ip in ("127.0.0.1", "127.0.0.2")]
    large = [Kv(ip=ip) for ip in ("127.0.0.1", "127.0.0.2")]
    time.sleep(2)
    assert lab.protected()
    match = "meta mark 1 meta length > 1400" if trigger else "meta mark 1"
    nft(f"table inet hole {{ chain in {{ type filter hook input priority 0; {match} drop; }}; }}")
    for kv in large:
        kv.send("SET", "large", os.urandom(4096))
    time.sleep(60)
    waits, state = [counter.worst() for counter in counters], brief(lab)
    say([round(wait, 2) for wait in waits], [counter.error for counter in counters], state)
    say(lab.ccr("events")[1][700:3000])
    if min(waits) > 50:
        return (
            f"no client of either gateway was answered for {min(waits):.0f} s, and the primary is still"
            f" {state['primary']} in term {state['term']}"
        )


main(scenario, 5)
