"""Scenarios for links between this version and the released one, which encrypt with different code."""

import itertools
from time import sleep

from scenarios import EVERY_ORDER, LONGER_S, OUTLAST_S, WAYS, connect, scenario

MEBIBYTE = 1 << 20


def mix(lab):
    """Leaves h2, h4 and g2 at the released version."""
    for node in ("h1", "h3", "g1"):
        lab.mark.phase(f"{node} is upgraded", moves=[node], drops=[node])
        lab.kill(node)
        lab.programs[node] = lab.options.programs
        lab.start(node)
        sleep(OUTLAST_S)
        lab.settle()


def send_large_frames(lab):
    for gateway, port in itertools.product(("g1", "g2"), lab.workloads.values()):
        with connect(lab, gateway, port) as connection, connection.makefile("rb") as answers:
            connection.sendall(b"flood\n")
            lab.mark.expect("a large reply is whole", answers.read(MEBIBYTE + 5)[MEBIBYTE:] == b"done\n")


@scenario(released=True, placements=EVERY_ORDER[::2], hosts=4, noise=4096)
def mixed_versions_fail_over(lab):
    mix(lab)
    for host, way in zip(lab.hosts, WAYS):
        send_large_frames(lab)
        lab.mark.phase(f"{host} {way}", moves=[host])
        WAYS[way](lab, host)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()


@scenario(released=True, placements=EVERY_ORDER[::2], hosts=4, noise=4096)
def mixed_versions_on_spoilt_links(lab):
    """Only the links' own seals can notice a changed byte."""
    mix(lab)
    lab.mark.phase("bytes change on the links", limit=LONGER_S, moves="*")
    with lab.spoilt_links(one_in=1000):
        sleep(8)
    sleep(OUTLAST_S)
