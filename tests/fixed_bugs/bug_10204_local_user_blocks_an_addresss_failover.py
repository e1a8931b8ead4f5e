"""An unprivileged user on the other hosts binds an abstract Unix socket. The state stays `protected`, and the
failover cannot serve the address."""
import json
import socket
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Counter, main, say, sh


SQUATTER = (
    "import socket, sys, time; s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); s.bind('\\0' +"
    " sys.argv[1]); time.sleep(170)"
)


def scenario(lab, trigger):
    machines(lab, disk="2G")
    create_at_address(lab, memory="64MiB")
    counter = Counter(ip=SERVICE)
    for host in lab.hosts[1:]:
        index = json.loads(sh(*lab.inside[host], "ip", "-j", "link", "show", "eth").stdout)[0]["ifindex"]
        name = (
            f"ccr-address/{index}/{socket.inet_aton(SERVICE).hex().lstrip('0')}"
            if trigger
            else "another-name"
        )
        lab.spawn(
            [
                *lab.inside[host],
                "setpriv",
                "--reuid",
                65534,
                "--regid",
                65534,
                "--clear-groups",
                "/usr/bin/python3",
                "-c",
                SQUATTER,
                name,
            ],
            "squatter",
        )
    time.sleep(8)
    before = lab.status()
    say(before["state"], before["standby"])
    if before["state"] != "protected":
        return None
    counter.worst()
    lab.kill("host1")
    time.sleep(20)
    worst, after = counter.worst(), lab.status()
    say(f"{worst:.2f}", counter.error, after["state"], after["reason"], lab.ccr("events", "kv", "-n", 12)[1])
    return (
        (worst > 1 or counter.error)
        and (
            f"protected, but after the primary's death the client waited {worst:.1f} s ({counter.error}), "
            f"and the state is {after['state']}: {after['reason']}"
        )
    )


main(scenario, hosts=0)
