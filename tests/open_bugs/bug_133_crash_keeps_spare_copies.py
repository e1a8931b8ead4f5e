"""A dropped copy is kept only until three recorded copies are on three hosts, and then its room is
free again.

Trigger: the standby's host is paused, and the standby is replaced on a fourth host. The guest then
crashes on one request, and restarts. The paused host runs again. Hosts have memory for one workload each.
In the control the request is harmless.
"""

import signal
import socket
import time
from contextlib import suppress

from lab import main, say, until


SOURCE = r"""
#include <ccr/guest.h>
#include <stdlib.h>
extern "C" void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  if (*static_cast<const char*>(data) == '!') abort();
  ccr_send(conn, "ok\n", 3);
}
"""


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        lab.processes[host]["argv"] = [word for word in lab.processes[host]["argv"] if word != "--overcommit"]
    lab.start(*lab.hosts, after=("--memory", "768MiB", "--no-move-back"))
    time.sleep(2)
    lab.create(memory="512MiB", program=(lab.guest(SOURCE),))
    lab.signal("host2", signal.SIGSTOP)
    assert until(
        lambda: (status := lab.status())["state"] == "protected" and status["standby"] == "host4", 30
    )
    with suppress(OSError), socket.create_connection(("127.0.0.1", 9000), 10) as link:
        link.sendall(b"!" if trigger else b"?")
        link.recv(32)
    assert lab.protected()
    lab.signal("host2", signal.SIGCONT)
    time.sleep(30)
    assert lab.protected()
    say(lab.ccr("status", "--hosts")[1])
    code, text = lab.ccr(
        "create",
        "other",
        "--memory",
        "512MiB",
        "--port",
        9001,
        "--primary",
        "host2",
        "--standby",
        "host3",
        "--",
        "ccr-kv",
    )
    return (
        code
        and f"kv has been protected without host2 for 30 s, but its old copy still takes that host: {text}"
    )


main(scenario, hosts=4)
