"""An input that crashes the guest twice gets its connection closed, and a dead gateway's
connections all close.

Trigger: one connection is in a state in which the guest's ccr_on_close crashes, and its gateway is
killed. The control has that client close the connection itself, before the gateway is killed.
"""

import socket
import time

from lab import main, say, until


GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <cstdlib>
#include <set>
static std::set<ccr_conn> sessions, fragile;
extern "C" void ccr_on_open(ccr_conn conn) { sessions.insert(conn); }
extern "C" void ccr_on_close(ccr_conn conn) {
  if (fragile.count(conn)) abort();
  sessions.erase(conn);
}
extern "C" void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  if (*static_cast<const char*>(data) == 'f') fragile.insert(conn);
  char line[32];
  ccr_send(conn, line, snprintf(line, sizeof line, "%zu\n", sessions.size() - fragile.size()));
}
"""


def ask(s, letter=b"?"):
    s.sendall(letter)
    return int(s.recv(32))


def scenario(lab, trigger):
    lab.create(program=(lab.guest(GUEST),))

    def crashes():
        return (lab.status().get("crash") or {}).get("count", 0)

    watcher = socket.create_connection(("127.0.0.2", 9000), 30)
    lab.others = [socket.create_connection(("127.0.0.1", 9000), 30) for _ in range(10)]
    fragile = socket.create_connection(("127.0.0.1", 9000), 30)
    ask(fragile, b"f")
    assert until(lambda: ask(watcher) == 11, 5)
    if not trigger:
        fragile.close()
        time.sleep(3)
    lab.kill("gateway1")
    lab.start("gateway1")
    until(lambda: ask(watcher) == 1, 40)
    left, before = ask(watcher) - 1, crashes()
    time.sleep(12)
    after = crashes()
    say(
        f"{left} sound sessions of the dead gateway are open; {before} crashes, and {after} 12 s later;"
        f" {lab.status()['state']}"
    )
    return (
        (left or after > before)
        and f"40 s after the gateway died, {left} of its 10 sound sessions are open, "
        f"and the guest has crashed {after} times"
    )


main(scenario)
