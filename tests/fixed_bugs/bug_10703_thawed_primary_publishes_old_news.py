"""P2, S3: datagrams reach each destination in order, and clients hear at most one host at any moment.

A guest publishes numbered datagrams to each of sixteen destinations. Trigger: its primary's host freezes for
1.5 s, so the standby takes over, and then thaws; that is repeated up to twelve times. The control kills the
host instead. No datagram may come long after later ones."""
import signal
import socket
import threading
import time

from lab import main


FEED = r"""
#include <ccr/guest.h>
#include <cstdio>
static long number;
void ccr_on_start(int, char**) { ccr_set_timer(2'000'000); }
void ccr_on_data(ccr_conn, const void*, size_t) {}
void ccr_on_timer() {
  for (int i = 0; i < 10; ++i) {
    char line[32];
    ccr_publish(nullptr, line, snprintf(line, sizeof line, "%ld", ++number));
  }
  ccr_set_timer(2'000'000);
}
"""


def scenario(lab, trigger):
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(16)]
    for n, one in enumerate(sockets):
        one.bind(("127.0.0.1", 7100 + n))
    late = []

    def receive():
        highest = 0
        while True:
            number = int(sockets[-1].recv(32))
            if number < highest - 1000:
                late.append((number, highest))
            highest = max(highest, number)

    threading.Thread(target=receive, daemon=True).start()
    lab.create(
        memory="64MiB",
        flags=[word for n in range(16) for word in ("--publish", f"127.0.0.1:{7100 + n}")],
        program=(lab.guest(FEED),),
    )
    for turn in range(1, 13):
        assert lab.protected(seconds=30)
        time.sleep(1)
        primary = lab.status()["primary"]
        if trigger:
            lab.signal(primary, signal.SIGSTOP), time.sleep(1.5), lab.signal(primary, signal.SIGCONT)
        else:
            lab.kill(primary), time.sleep(1), lab.start(primary)
        time.sleep(1)
        if late:
            return (
                f"after freeze {turn}, the deposed primary sent datagram {late[0][0]} to a receiver that had"
                f" had {late[0][1]} from its successor"
            )


main(scenario, hosts=4)
