"""A proxy's floating address is on the primary's machine when the workload starts, and then moves to another
machine.

`--arrives` has it come to the primary's machine instead. In the control it is where it ends from the
start."""
import socket
import sys
import time

from lab import main
from network_lib import V4, answers, on, run, site, try_create, verdicts


PROXY = "10.99.0.111"


def scenario(lab, trigger):
    site(lab)
    first, last = ("host4", "host1") if "--arrives" in sys.argv else ("host1", "host4")
    run(lab, first if trigger else last, f"ip addr add {PROXY}/24 dev cli")
    assert try_create(lab)[0] == 0
    if trigger:
        run(lab, first, f"ip addr del {PROXY}/24 dev cli"), run(lab, last, f"ip addr add {PROXY}/24 dev cli")
    time.sleep(3)
    with on(lab, last):
        try:
            client = socket.create_connection((V4, 9000), 15, (PROXY, 0))
            client.sendall(b"PING\r\n")
            assert client.recv(99) == b"+PONG\r\n"
        except OSError as error:
            return (
                f"a new connection from the address that has moved got {error!r}; others are served:"
                f" {answers()}; {verdicts(lab)}"
            )


main(scenario, hosts=0)
