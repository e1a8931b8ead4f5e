"""The standby's client device is taken down, and 0.5 s later the primary's process dies. The control's device
only loses its carrier."""
import time

from address_lib import ip
from lab import Counter, main, say, until
from network_lib import V4, run, site, try_create


def scenario(lab, trigger):
    site(lab, 5)
    assert try_create(lab)[0] == 0
    counter = Counter(ip=V4)
    time.sleep(1)
    run(lab, "host2", "ip link set cli down") if trigger else ip("link set c-host2 down")
    time.sleep(0.5)
    lab.kill("host1")
    before = counter.last
    until(lambda: counter.error or counter.last > before + 10, 30)
    say(
        before,
        counter.last,
        counter.error,
        "longest wait",
        counter.worst(),
        "primary",
        lab.status()["primary"],
    )
    if counter.last <= before + 10:
        return f"the workload moved on to a sound host, but its client got {counter.error}"


main(scenario, hosts=0)
