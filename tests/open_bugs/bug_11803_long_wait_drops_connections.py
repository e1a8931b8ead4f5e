"""For 130 s one workload is halted by its timer, and another holds its replies, since etcd and its standby
are away."""
import socket
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, say, sh, until


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
void ccr_on_timer() { abort(); }
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  if (*(const char*)data == '!') ccr_set_timer(300000000);
  ccr_send(conn, data, size);
}
"""
OTHER = "10.98.0.201"


def echo(s, text):
    s.sendall(text)
    assert s.recv(10) == text


def scenario(lab, trigger):
    machines(lab)
    program = (lab.guest(GUEST),)
    create_at_address(lab, "held", program=program)
    create_at_address(lab, "halted", OTHER, program=program, on=("host4", "host5", "host3"))
    assert lab.protected("held") and lab.protected("halted")
    idle, probing = socket.create_connection((SERVICE, 9000), 8), socket.create_connection((OTHER, 9000), 8)
    probing.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 15), (socket.TCP_KEEPINTVL, 5), (socket.TCP_KEEPCNT, 3)):
        probing.setsockopt(socket.IPPROTO_TCP, option, value)
    echo(idle, b"a"), echo(probing, b"!")
    assert until(lambda: lab.status("halted")["state"] == "down", 10)
    away = ("etcd1", lab.status("held")["standby"])
    lab.kill(*away)
    time.sleep(130 if trigger else 10)
    say(
        "the client's neighbours:", sh("ip", "-4", "neigh", "show", "to", "10.98.0.200/31").stdout.split("\n")
    )
    lab.start(*away)
    assert lab.protected("held"), lab.status("held")
    assert until(lambda: lab.ccr("recover", "halted", "--cancel-timer")[0] == 0, 10)
    lost = []
    for name, s in (
        ("the held workload's idle client", idle),
        ("the halted workload's client with keepalives", probing),
    ):
        try:
            echo(s, b"b")
        except OSError as error:
            lost.append(f"{name} got {error!r}")
    return " and ".join(lost)


main(scenario, hosts=0)
