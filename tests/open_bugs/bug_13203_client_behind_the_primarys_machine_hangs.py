"""An address serves clients behind routers, and they keep their connections through a failover.

Trigger: the client's router is the standby's machine, as for a pod or a virtual machine with a routed
address, and the primary's host dies. In the control its router is the witness's machine."""
import time

from lab import Counter, main, say
from network_lib import V4, answers, bare_machine, on, pid_of, run, site, try_create, verdicts


def scenario(lab, trigger):
    site(lab)
    host, router = ("host2", "10.99.0.12") if trigger else ("host3", "10.99.0.13")
    bare_machine(lab, "pod")
    run(
        lab,
        host,
        "sysctl -qw net.ipv4.ip_forward=1",
        f"ip link add pods type veth peer name eth netns {pid_of(lab, 'pod')}",
        "ip addr add 10.66.0.1/24 dev pods",
        "ip link set pods up",
    )
    run(
        lab,
        "pod",
        "ip link set eth up",
        "ip addr add 10.66.0.2/24 dev eth",
        "ip route add default via 10.66.0.1",
    )
    for other in set(lab.hosts) - {host}:
        run(lab, other, f"ip route add 10.66.0.0/24 via {router}")
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    with on(lab, "pod"):
        counter = Counter(ip=V4)
    time.sleep(1)
    assert counter.last
    lab.kill("host1"), lab.start("host1")
    time.sleep(2)
    assert lab.protected() and lab.status()["primary"] == "host2" and answers()
    with on(lab, "pod"):
        connects = answers(seconds=10)
    say("the state, `status --check` and `doctor`:", verdicts(lab))
    if (wait := counter.worst()) > 5 or counter.error or not connects:
        return (
            f"a client behind the new primary's machine has waited for {wait:.0f} s (error: {counter.error}),"
            f" and a new one {'is' if connects else 'is not'} served"
        )


main(scenario, hosts=0)
