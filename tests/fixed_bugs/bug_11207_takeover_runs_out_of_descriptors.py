"""Each host may open 4,096 files. Five workloads have 900 clients each, under their quarter. Then one host is
killed."""
import time
from contextlib import suppress

from address_lib import create_at_address, machines
from lab import Kv, main, say


NAMES = {f"kv{n}": f"10.98.0.{200 + n}" for n in range(5)}


def scenario(lab, trigger):
    machines(lab)
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts, before=("prlimit", "--nofile=4096"))
    time.sleep(5)
    for n, (name, address) in enumerate(NAMES.items()):
        create_at_address(
            lab,
            name,
            address,
            memory="128MiB",
            on=("host1", "host2", "host3") if n < 3 else ("host2", "host1", "host3"),
        )
    clients = []
    for address in NAMES.values():
        with suppress(OSError):  # a refusal breaks no promise
            for _ in range(900 if trigger else 500):
                kv = Kv(ip=address, timeout=10)
                kv("PING"), clients.append(kv)
    time.sleep(3)
    if not all(lab.protected(name, 5) for name in NAMES):
        return say("it does not claim to be protected")
    lab.kill("host1")
    time.sleep(5)
    lost = 0
    for kv in clients:
        try:
            kv("PING")
        except OSError:
            lost += 1
    say({name: lab.status(name)["state"] for name in NAMES})
    return (
        lost and f"all five were protected, and one host's death reset {lost} of {len(clients)} connections"
    )


main(scenario, hosts=0)
