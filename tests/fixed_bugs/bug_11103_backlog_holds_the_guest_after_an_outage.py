"""800 ordinary Linux clients of an address write values of 200 kB, 40 MB/s together, which the guest takes
easily. Every host is down for 8 s. --control: 100 clients write as much, so that their windows come to less
than 64 MiB."""
import sys
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Counter, main, now, say, until
from load_lib import Swarm


def scenario(lab, trigger):
    machines(lab, disk="1G")
    create_at_address(lab, memory="256MiB")
    counter = Counter(ip=SERVICE)
    swarm = Swarm(lab, SERVICE, 800 if trigger else 100, 200, padding=200000)
    time.sleep(7), swarm.take(), time.sleep(2)
    say("before:", swarm.take(), lab.status()["state"])
    lab.kill(*lab.hosts)
    time.sleep(8)
    lab.start(*lab.hosts)
    back, count = now(), counter.last
    swarm.rate(10)
    served = until(lambda: counter.last > count or counter.error, 130 if "--whole" in sys.argv else 45)
    status = lab.status()
    say(
        f"{now() - back:.1f} s after the hosts' start:",
        "served" if served else "no reply",
        counter.error or "",
        status["state"],
        status["reason"],
    )
    if now() - back > 30:
        return (
            f"every client resends at once, but none had a reply for {now() - back:.0f} s after the hosts"
            f" were back: {status['reason']}"
        )


main(scenario, hosts=0)
