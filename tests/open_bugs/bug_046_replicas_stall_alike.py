"""Replicas that keep stalling give way to idle hosts, and cost under a second.

Trigger: the hosts of both replicas run for 5 ms in each 300, while a client stores 6 MB a second. Two
hosts are idle. In the control only the standby's stalls.
"""

import os
import signal
import threading
import time

from lab import Kv, main, now, say


def scenario(lab, trigger):
    lab.create()
    kv, sent, waits = Kv(timeout=60), [], []
    hosts = ["host2", "host3"] if trigger else ["host2"]

    def store():
        for number in range(1600):
            sent.append(now())
            kv.send("SET", number, os.urandom(30000))
            time.sleep(0.005)

    def read():
        for number in range(1600):
            kv.read()
            waits.append(now() - sent[number])

    threads = [threading.Thread(target=work, daemon=True) for work in (store, read)]
    for thread in threads:
        thread.start()
    for _ in range(26):
        for number, seconds in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.005)):
            for host in hosts:
                lab.signal(host, number)
            time.sleep(seconds)
    threads[1].join()
    say(f"the longest wait was {max(waits):.1f} s")
    return max(waits) > 2 and f"a request waited {max(waits):.1f} s, while two hosts were idle"


main(scenario, hosts=5)
