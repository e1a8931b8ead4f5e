"""Three clients of an address fall 40 MiB behind each, under --client-buffer, and then leave. `--control`:
they read."""
import os
import time
from contextlib import suppress

from address_lib import SERVICE, create_at_address, machines
from disk_lib import describe, free_mib
from lab import Kv, main, say, until


def scenario(lab, trigger):
    machines(lab, count=3, disk="200M")
    create_at_address(lab, memory="64MiB")
    assert lab.protected()
    kv, readers = Kv(ip=SERVICE, timeout=20), [Kv(ip=SERVICE) for _ in range(3)]
    assert kv("SET", "v", os.urandom(1 << 20)) == b"+OK"
    with suppress(OSError):  # to reset them would be a right answer
        for reader in readers:
            for _ in range(40):
                reader.send("GET", "v") if trigger else reader("GET", "v")
                time.sleep(0.02)
    with suppress(TimeoutError):
        for _ in range(600):
            assert kv("SET", "x", os.urandom(1 << 18)) == b"+OK"
            time.sleep(0.01)
    for reader in readers:
        reader.file.close(), reader.socket.close()
    say("the readers have left; free MiB:", [free_mib(lab, host) for host in lab.hosts])

    def answers():
        with suppress(OSError):
            return Kv(ip=SERVICE, timeout=3)("INCR", "n")

    if not until(answers, 50):
        return (
            "the image has 3 MiB and each disk 200, and 50 s after the slow readers left nobody is served;"
            f" {describe(lab)[:250]}"
        )


main(scenario, hosts=0)
