"""Faults that strike a crowd while its batches of swaps, signatures and repairs are under way."""

import random
import signal
import time

from harness.crowd import Crowd
from harness.processes import Process
from harness.scope import progress

MOST_HOSTS_AT_ONCE = 3
GAPS = (0.0, 0.02, 0.05, 0.1, 0.3, 0.6)  # in seconds: amid takeovers, their seals, and the first repairs


def rage(crowd: Crowd, chance: random.Random, seconds: float) -> None:
    """The first host to fail also loses its disk. Every process runs again on return."""
    end = time.monotonic() + seconds
    wiped = chance.choice(crowd.hosts)
    progress(f"wiping {wiped.name}")
    crowd.wipe(wiped)
    killed = [wiped]
    while killed or time.monotonic() < end:
        frozen: list[Process] = []
        victims = chance.sample(crowd.hosts, chance.randint(1, MOST_HOSTS_AT_ONCE))
        victims += chance.sample(crowd.etcd, chance.randint(0, len(crowd.etcd)))
        chance.shuffle(victims)
        for victim in victims:
            time.sleep(chance.choice(GAPS))
            group, number = chance.choice([(killed, signal.SIGKILL), (frozen, signal.SIGSTOP)])
            progress(f"{number.name} to {victim.name}")
            victim.signal(number)
            group.append(victim)
        time.sleep(chance.uniform(0.1, 2))
        for victim in frozen:
            victim.signal(signal.SIGCONT)
        while killed:
            killed.pop().restart()
        time.sleep(chance.uniform(0.1, 2))
        crowd.check()
