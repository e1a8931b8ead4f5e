#!/usr/bin/env python3
"""G6, C38: `ccr_port` gives the port that the client dialled, also if `set --port` then closes that port.

The workload has an admin port, 8000, and a public one, 9000, behind a load balancer. Trigger: the public port
is closed between a connection's arrival and its PROXY header. In the control the header comes first. To reset
that client is right too."""
import time
from contextlib import suppress

from gateway_lib import Lines
from lab import main, say


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdio>
void ccr_on_data(ccr_conn conn, const void*, size_t) { char text[16]; ccr_send(conn, text, snprintf(text, sizeof text, "%d\n", ccr_port(conn))); }
"""  # noqa: E501
HEADER = b"PROXY TCP4 192.0.2.1 192.0.2.2 5555 9000\r\n"


def scenario(lab, trigger):
    lab.create("desk", 8000, "16MiB", ("--port", 9000), (lab.guest(SOURCE),))
    lab.start("gateway1", after=("--take-over", "--proxy-from", "127.0.0.9"))
    time.sleep(2)
    client = Lines(source="127.0.0.9")
    if not trigger:
        client.socket.sendall(HEADER)
    time.sleep(0.1)
    code, text = lab.ccr("set", "desk", "--port", 8000)
    assert code == 0, text
    with suppress(OSError):
        if trigger:
            client.socket.sendall(HEADER)
        port = client("which port?")
        say("the guest says", port)
        return (
            port not in ("", "9000")
            and f"a client that dialled the public port 9000 is served as one of port {port}"
        )


main(scenario)
