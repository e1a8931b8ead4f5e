"""A workload with an IPv6 address dials a name that has both an IPv6 and an IPv4 address."""
import socket
import time

from address_lib import ETCD, ip, machines
from lab import main, sh


GUEST = r"""
#include <ccr/guest.h>
static ccr_conn client, peer;
void ccr_on_data(ccr_conn conn, const void*, size_t) { client = conn, peer = ccr_connect("clearing.example:4000"); }
void ccr_on_open(ccr_conn conn) { if (conn == peer) ccr_send(client, "open", 4); }
void ccr_on_close(ccr_conn conn) { if (conn == peer) ccr_send(client, "fail", 4); }
"""  # noqa: E501


def scenario(lab, trigger):
    (lab.dir / "hosts").write_text(
        "127.0.0.1 localhost\nfd00::1 clearing.example\n" + f"{ETCD} clearing.example\n" * trigger
    )
    sh("mount", "--bind", lab.dir / "hosts", "/etc/hosts", check=True)  # in this script's own mount namespace
    lab.mounts.append("/etc/hosts")
    machines(lab)
    ip("addr add fd00::1/64 dev switch nodad")
    for n, host in enumerate(lab.hosts, 11):
        ip(f"addr add fd00::{n}/64 dev eth nodad", inside=lab.inside[host])
    listener = socket.create_server(("::", 4000), family=socket.AF_INET6, dualstack_ipv6=True)  # noqa: F841
    time.sleep(1)
    lab.create(
        flags=("--address", "fd00::200/64", "--connect", "clearing.example:4000"), program=(lab.guest(GUEST),)
    )
    assert lab.protected()
    s, results = socket.create_connection(("fd00::200", 9000), 20), []
    for _ in range(10):
        s.sendall(b"?"), results.append(s.recv(4))
    told = [line for line in (lab.ccr("events")[1] + lab.log("host1", 100)).splitlines() if "dial" in line]
    return (
        b"fail" in results
        and f"{results.count(b'fail')} of 10 dials failed, and the log and events say {told or 'nothing'}"
    )


main(scenario, hosts=0)
