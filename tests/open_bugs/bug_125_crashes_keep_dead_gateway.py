"""The guest sees a dead gateway's connections close, also while it crashes now and then for an
unrelated reason.

Trigger: a client of gateway2 retries a request that crashes the guest, every 3 s. The machine of
gateway1, which has ten sound sessions, falls silent for good. In the control the repeated request is
harmless.
"""

import signal
import socket
import threading
from contextlib import suppress

from lab import main, now, say, until


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <cstdlib>
#include <set>
static std::set<ccr_conn> logged_on;
extern "C" void ccr_on_close(ccr_conn conn) { logged_on.erase(conn); }
extern "C" void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  const char request = *static_cast<const char*>(data);
  if (request == '!') abort();
  if (request == 'L') logged_on.insert(conn);
  char line[32];
  ccr_send(conn, line, snprintf(line, sizeof line, "%zu\n", logged_on.size()));
}
"""


def ask(link, request):
    link.sendall(request)
    return int(link.recv(32))


def retry(request, over):
    while not over.wait(3):
        with suppress(OSError, ValueError), socket.create_connection(("127.0.0.2", 9000), 5) as link:
            ask(link, request)


def scenario(lab, trigger):
    lab.create(program=(lab.guest(SOURCE),))
    watcher = socket.create_connection(("127.0.0.2", 9000), 30)
    sessions = [socket.create_connection(("127.0.0.1", 9000), 30) for _ in range(10)]
    assert [ask(link, b"L") for link in sessions][-1] == 10
    over = threading.Event()
    threading.Thread(target=retry, args=(b"!" if trigger else b"?", over), daemon=True).start()
    lab.signal("gateway1", signal.SIGSTOP)
    began = now()
    if until(lambda: ask(watcher, b"?") == 0, 45):
        return say(f"the sessions closed after {now() - began:.1f} s")
    left, state = ask(watcher, b"?"), lab.status()["state"]
    over.set()
    began = now()
    until(lambda: ask(watcher, b"?") == 0, 15)
    return (
        f"45 s after their gateway fell silent, {left} of 10 sessions are still logged on, and the state is"
        f" {state}; {ask(watcher, b'?')} are left {now() - began:.1f} s after the other client gave up"
    )


main(scenario)
