"""An IPv4 client reaches an IPv6 address through a translator, so its source is in the well-known prefix
64:ff9b::/96."""
import socket

from lab import main
from network_lib import V6, add_router, on, run, site, try_create


def scenario(lab, trigger):
    source = "64:ff9b::c000:201" if trigger else "2001:db8:64::c000:201"
    site(lab, prepare=lambda host, n: run(lab, host, "ip route add default via fd99::254"))
    add_router(lab)
    run(lab, "far", f"ip addr add {source}/128 dev cli"), run(
        lab, "router", f"ip route add {source}/128 via fd77::2"
    )
    assert try_create(lab, V6)[0] == 0
    with on(lab, "host1"):
        ordinary = socket.create_server(("fd99::11", 9001), family=socket.AF_INET6)
    with on(lab, "far"):
        socket.create_connection(ordinary.getsockname()[:2], 5, (source, 0)).close()
        try:
            client = socket.create_connection((V6, 9000), 8, (source, 0))
            client.sendall(b"PING\r\n")
            assert client.recv(99) == b"+PONG\r\n"
        except OSError as error:
            return (
                f"{source} reaches an ordinary server on the primary's host, but at the workload's address it"
                f" got {error!r}"
            )


main(scenario, hosts=0)
