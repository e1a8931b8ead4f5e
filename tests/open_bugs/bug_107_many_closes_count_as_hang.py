"""When a gateway dies the guest sees its connections close, and only a callback of over 10 s
counts as a hang.

Trigger: a sound guest whose ccr_on_close takes 4 ms has 3,000 connections on a gateway, and that gateway
is restarted. The control has the clients close the same connections all at once.
"""

import socket

from lab import main, now, say, until


GUEST = r"""
#include <ccr/guest.h>
#include <time.h>
#include <cstdio>
static long sessions;
static long micros() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000L + t.tv_nsec / 1000;
}
extern "C" void ccr_on_open(ccr_conn) { ++sessions; }
extern "C" void ccr_on_close(ccr_conn) {
  for (long end = micros() + 4000; micros() < end;) continue;  // such as cancelling a session's orders
  --sessions;
}
extern "C" void ccr_on_data(ccr_conn conn, const void*, size_t) {
  char line[32];
  ccr_send(conn, line, snprintf(line, sizeof line, "%ld\n", sessions));
}
"""


def scenario(lab, trigger):
    lab.create(program=(lab.guest(GUEST),))
    watcher, waits = socket.create_connection(("127.0.0.2", 9000), 60), []

    def sessions():
        began = now()
        watcher.sendall(b"?")
        count = int(watcher.recv(32)) - 1
        waits.append(now() - began)
        return count

    clients = [socket.create_connection(("127.0.0.1", 9000), 30) for _ in range(3000)]
    assert until(lambda: sessions() == 3000, 10)
    if trigger:
        lab.kill("gateway1")
        lab.start("gateway1")
    for client in clients:
        client.close()
    until(lambda: sessions() == 0, 50)
    left, status = sessions(), lab.status()
    say(
        f"{left} sessions left; crashes: {status.get('crash')}; {status['state']}; waits over 1 s:"
        f" {[round(w) for w in waits if w > 1]}"
    )
    return (
        left or status.get("crash")
    ) and f"{left} connections of the dead gateway are still open, and ccr reports {status.get('crash')}"


main(scenario)
