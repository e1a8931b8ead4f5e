"""A `create` that fails before it has served anybody gives its claim back.

A guest's timer has halted it, and it is handed over. No client comes to its successor.
Trigger: the take-over fails, since the timer halts the successor too. In the control its port is in use.
"""

import socket

from lab import main, say, until

GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
void ccr_on_timer() { abort(); }
void ccr_on_data(ccr_conn, const void*, size_t) { ccr_set_timer(1000); }
"""


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB", program=[lab.guest(GUEST)])
    with socket.create_connection(("127.0.0.1", 9000)) as client:
        client.sendall(b"!")
        assert until(lambda: "timer" in lab.status()["reason"], 20)
    assert lab.ccr("archive", "kv", "--to", url.parent, "--hand-over")[0] == 0
    with socket.create_server(("127.0.0.1", 9002)):
        flags = ("--port", 9001) if trigger else ("--port", 9002, "--cancel-timer")
        code, text = lab.ccr("create", "next", "--from", url, "--take-over", *flags)
    say(text)
    assert code != 0
    code, text = lab.ccr("archive", "kv", "--to", url.parent, "--take-back")
    if code != 0:
        return "the successor served nobody, but: " + text


main(scenario)
