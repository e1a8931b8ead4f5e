"""B6: a primary's death costs the clients of an address under a second.

Fifteen clients each send 30 kB ten times a second, and the primary is killed, up to five times. Trigger: the
address also has 600 idle connections, so that a standing window is smaller than a request. The control has
none."""
import os
import random
import threading
import time
from contextlib import suppress

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, now, say


class Client(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.kv, self.longest, self.sent = Kv(ip=SERVICE), 0, None
        self.start()

    def run(self):
        message = os.urandom(30_000)
        with suppress(OSError):
            while True:
                self.sent = now()
                assert self.kv("ECHO", message) == message
                self.longest, self.sent = max(self.longest, now() - self.sent), None
                time.sleep(random.uniform(0.05, 0.15))

    def worst(self):
        longest, self.longest = max(self.longest, now() - (self.sent or now())), 0
        return longest


def scenario(lab, trigger):
    machines(lab, count=4, disk="1G")
    create_at_address(lab, memory="128MiB")
    idle = [Kv(ip=SERVICE) for _ in range(600 * trigger)]
    clients = [Client() for _ in range(15)]
    for _ in range(5):
        assert lab.protected()
        primary = lab.status()["primary"]
        for client in clients:
            client.worst()
        time.sleep(1)
        calm = max(client.worst() for client in clients)
        lab.kill(primary)
        time.sleep(1.5)
        waits = sorted(client.worst() for client in clients)
        say(f"the longest wait was {calm:.2f} s before the death. After it:", *(f"{w:.2f}" for w in waits))
        if waits[-1] > 1 and calm < 0.5:
            return f"beside {len(idle)} idle connections, a failover made a client wait {waits[-1]:.1f} s"
        lab.start(primary)


main(scenario, hosts=0)
