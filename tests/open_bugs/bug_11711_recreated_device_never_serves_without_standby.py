"""Two hosts have a card for clients. While the standby's is away, the primary's device is deleted and made
again, as a restart of the network does to a VLAN or bond."""
import time

from lab import Counter, main, until
from network_lib import V4, add_card, answers, run, site, try_create


def scenario(lab, trigger):
    site(lab, 5, lambda host, n: n > 12 and run(lab, host, "ip addr flush dev cli"))
    assert try_create(lab)[0] == 0
    counter = Counter(ip=V4)
    lab.kill("host2")
    time.sleep(3)
    if trigger:
        run(lab, "host1", "ip link del cli"), add_card(lab, "host1", 11)
    else:
        run(lab, "host1", "ip link set cli down", "sleep 0.5", "ip link set cli up")
    if not until(lambda: answers(seconds=2), 40):
        return (
            f"40 s after its device came back nobody is served: {lab.status()['reason']}; recover says:"
            f" {lab.ccr('recover', 'kv')[1]}"
        )
    before = counter.last
    if not until(lambda: counter.last > before, 60):
        return f"the open connection got {counter.error}"


main(scenario, hosts=0)
