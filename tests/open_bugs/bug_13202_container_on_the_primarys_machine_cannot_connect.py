"""An address serves an unchanged TCP client, wherever the primary runs.

Trigger: the client is in a container that is masqueraded, as Docker's are, and a failover brings the primary
to that container's machine. In the control the container is on the witness's machine."""
import socket
import time

from lab import Kv, main, say
from network_lib import V4, add_router, answers, bare_machine, on, pid_of, run, site, try_create, verdicts


def scenario(lab, trigger):
    site(lab)
    add_router(lab)
    host = "host2" if trigger else "host3"
    bare_machine(lab, "container")
    run(
        lab,
        host,
        "ip route add default via 10.99.0.254",
        "sysctl -qw net.ipv4.ip_forward=1",
        f"ip link add docker0 type veth peer name eth netns {pid_of(lab, 'container')}",
        "ip addr add 172.17.0.1/16 dev docker0",
        "ip link set docker0 up",
        "nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }'",
        "nft 'add rule ip nat out ip saddr 172.17.0.0/16 oifname != docker0 masquerade'",
    )
    run(
        lab,
        "container",
        "ip link set eth up",
        "ip addr add 172.17.0.2/16 dev eth",
        "ip route add default via 172.17.0.1",
    )
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    with on(lab, "container"):
        old = Kv(ip=V4, timeout=10)
    assert old("INCR", "n") == 1
    lab.kill("host1"), lab.start("host1")
    time.sleep(2)
    assert lab.protected() and lab.status()["primary"] == "host2" and answers()
    wrongs = []
    with on(lab, "container"):
        if not answers(seconds=10):
            wrongs.append("cannot connect in 10 s")
    try:
        assert old("INCR", "n") == 2
        old.socket.shutdown(socket.SHUT_WR)
        assert old.socket.recv(1) == b""
    except OSError as error:
        wrongs.append(f"gets {error!r} on its idle connection")
    say("the state, `status --check` and `doctor`:", verdicts(lab))
    return wrongs and "a container on the new primary's machine " + ", and ".join(wrongs)


main(scenario, hosts=0)
