"""One bit of the acknowledgement number flips in a tenth of the clients' packets, which spoils their
checksums. Then a switchover. The control drops them."""
import ctypes
import fcntl
import socket
import struct
import time

from lab import Kv, main, say, sh
from network_lib import V4, add_card, bare_machine, on, run, site, try_create


SIOCETHTOOL, ETHTOOL_STXCSUM = 0x8946, 0x17


def make_real_checksums(device):
    off = ctypes.create_string_buffer(struct.pack("II", ETHTOOL_STXCSUM, 0))
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCETHTOOL, struct.pack("16sP16x", device.encode(), ctypes.addressof(off)))


def scenario(lab, trigger):
    site(lab)
    bare_machine(lab, "client"), add_card(lab, "client", 77)
    with on(lab, "client"):
        make_real_checksums("cli")
    assert try_create(lab)[0] == 0
    with on(lab, "client"):
        clients = [Kv(ip=V4) for _ in range(200)]
    assert all(kv("PING") == b"+PONG" for kv in clients)
    time.sleep(1)
    fault = "@th,72,8 set @th,72,8 ^ 0x10" if trigger else "drop"
    sh(
        "nft",
        (
            "table bridge wire { chain pass { type filter hook forward priority 0; iifname c-client tcp"
            f" dport 9000 numgen inc mod 10 == 0 {fault}; }}; }}"
        ),
        check=True,
    )
    assert all(clients[0]("PING") == b"+PONG" for _ in range(30))
    say("checksum errors on the first primary:", run(lab, "host1", "nstat -asz TcpInCsumErrors").split()[-2])
    time.sleep(1)
    assert lab.ccr("switchover", "kv")[0] == 0
    time.sleep(3)
    sh("nft", "delete table bridge wire", check=True)
    lost = 0
    for kv in clients:
        try:
            assert kv("PING") == b"+PONG"
        except OSError:
            lost += 1
    rollbacks = lab.status()["clients"]["rollbacks"]
    say("lost", lost, "rollbacks", rollbacks)
    if lost or rollbacks:
        return (
            f"a switchover reset {lost} of 200 clients, and reported {rollbacks} rollbacks that did not"
            " happen"
        )


main(scenario, hosts=0)
