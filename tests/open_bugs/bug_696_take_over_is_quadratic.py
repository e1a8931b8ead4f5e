"""If the new process hangs in a take-over, the old one serves on within about half a second.
docs/formats/handover.md has the figure: 400 ms, plus 2 ms for each workload and 20 us for each socket.

Trigger: the gateway has 14,800 idle clients of one workload, and the new process freezes as the pause begins.
The control spreads as many clients over eight workloads.
"""

import os
import signal
import socket
import time

from lab import Counter, Kv, main, now, say

CLIENTS = 14800


def pause_of_take_over(lab, counter, hangs):
    time.sleep(1)
    counter.worst()
    new = lab.spawn([*lab.processes["gateway1"]["argv"], "--take-over"], "c/gateway1.log")
    end = now() + 2
    while hangs and now() < end and now() - (counter.sent or now()) < 0.015:
        time.sleep(0.001)
    if hangs:
        new.send_signal(signal.SIGSTOP)
        hangs = len(os.listdir(f"/proc/{new.pid}/fd")) < CLIENTS  # or else it may own the clients already
    if not hangs:
        new.send_signal(signal.SIGCONT)
    time.sleep(3)
    if hangs:
        new.kill()
    return round(counter.worst(), 2)


def scenario(lab, trigger):
    ports = range(9000, 9001 if trigger else 9008)
    for port in ports:
        lab.create(f"kv{port}", port, "128MiB")
    counter, clients = Counter(pace=0.001), []
    for number in range(1, CLIENTS + 1):
        clients.append(
            socket.create_connection(
                ("127.0.0.1", ports[number % len(ports)]), 20, (f"127.1.0.{1 + number % 200}", 0)
            )
        )
        if number % 100 == 0:
            assert Kv()("PING") == b"+PONG"
        if number in (CLIENTS // 4, CLIENTS // 2, CLIENTS):
            say(number, "clients: a sound take-over pauses for", pause_of_take_over(lab, counter, False))
    pauses, allowed = (
        [pause_of_take_over(lab, counter, True) for _ in range(5)],
        0.4 + 0.002 * len(ports) + 20e-6 * CLIENTS,
    )
    say("with a new process that hangs:", pauses)
    assert not counter.error, counter.error
    return sorted(pauses)[2] > allowed + 0.1 and (
        f"with {CLIENTS} idle clients, hung take-overs paused replies for {pauses} s, where "
        f"{allowed:.2f} s is promised"
    )


main(scenario)
