"""A gateway's clients keep their connections through a take-over, and through an outage.

Every host loses power, and a client of a gateway then sends 300 kB. Trigger: the gateway is taken over by
0.6.0's, which CCR_0_6_BIN has, before the hosts return. In the control the same version takes over.
A take-over that is refused passes, if the running gateway serves on."""
import os
import threading
import time
from pathlib import Path

from lab import Kv, main, say
from release_lib import install

REQUESTS = 30


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    kv, message = Kv(timeout=60), os.urandom(10_000)
    kv("PING")
    time.sleep(1)
    lab.kill(*lab.hosts)
    threading.Thread(target=lambda: [kv.send("ECHO", message) for _ in range(REQUESTS)], daemon=True).start()
    time.sleep(2)
    if trigger:
        install(lab, Path(os.environ["CCR_0_6_BIN"]).resolve(), "gateway1")
    lab.start("gateway1", after=("--take-over",))
    time.sleep(2)
    lab.start(*lab.hosts)
    for answered in range(REQUESTS):
        try:
            assert kv.read() == message
        except OSError as error:
            say(lab.log("gateway1"))
            return f"after {answered} of {REQUESTS} replies the client got {error!r}"


main(scenario, hosts=4)
