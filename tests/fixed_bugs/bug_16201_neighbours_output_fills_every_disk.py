"""Three workloads share small disks. Clients of all three at once fall behind, ask for more than fits, and
ask for nearly that, while a fourth client writes. The replies are zeros, which only a manifest keeps whole.
`--control` only writes."""
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from address_lib import create_at_address, machines
from disk_lib import describe, free_mib
from lab import Kv, main, say, until

NAMES = {f"kv{n}": f"10.98.0.{200 + n}" for n in range(3)}


def misuse(address, value):
    assert Kv(ip=address)("SET", "v", value) == b"+OK"
    clients = []
    for count in (7, 300, 15, 7, 40, 15, 7, 100, 15):
        with suppress(OSError):  # to reset them is a right answer
            clients.append(Kv(ip=address, timeout=20))
            clients[-1].socket.sendall(b"GET v\r\n" * count)
        time.sleep(1)
    return clients


def write(address):
    kv = Kv(ip=address, timeout=20)
    for _ in range(600):
        assert kv("SET", "x", os.urandom(1 << 18)) == b"+OK"
        time.sleep(0.01)


def scenario(lab, trigger):
    machines(lab, count=3, disk="300M")
    for name, address in NAMES.items():
        create_at_address(lab, name, address, memory="64MiB")
    values = bytes(1 << 20), bytes(1 << 20), os.urandom(1 << 20)
    with ThreadPoolExecutor(6) as pool:
        misuses = [pool.submit(misuse, *pair) for pair in zip(NAMES.values(), values) if trigger]
        writes = [pool.submit(write, address) for address in NAMES.values()]
    say("free MiB:", [free_mib(lab, host) for host in lab.hosts], len(misuses), lab.ccr("events")[1])
    for name, written in zip(NAMES, writes):
        if written.exception():
            return f"a modest client of {name} got {written.exception()!r}; {describe(lab, name)}"
    lab.kill(*lab.hosts), lab.start(*lab.hosts)
    for name, address in NAMES.items():
        def answers():
            with suppress(OSError):
                return Kv(ip=address, timeout=3)("INCR", "n")

        if not until(answers, 60):
            return f"{name} did not come back from a power cut; {describe(lab, name)}"


main(scenario, hosts=0)
