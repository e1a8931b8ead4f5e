"""S3, P2: clients get output from at most one host at any moment, and datagrams arrive in order.

A guest behind gateways publishes numbered datagrams in bursts. Trigger: up to twenty switchovers. In the
control the primary's host is killed. No datagram may come from an old primary after one from its
successor."""
import socket
import threading
import time

from lab import main, say


FEED = r"""
#include <ccr/guest.h>
#include <cstdio>
static long number;
void ccr_on_start(int, char**) { ccr_set_timer(5'000'000); }
void ccr_on_data(ccr_conn, const void*, size_t) {}
void ccr_on_timer() {
  char line[32];
  for (int i = 0; i < 2000; ++i) {
    const int size = snprintf(line, sizeof line, "%ld", ++number);
    ccr_publish(i % 100 ? "127.0.0.1:7101" : "127.0.0.1:7100", line, size);
  }
  ccr_set_timer(5'000'000);
}
"""


def scenario(lab, trigger):
    receiver, other, late = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), []
    receiver.bind(("127.0.0.1", 7100)), other.bind(("127.0.0.1", 7101))

    def receive():
        senders, highest = [], 0
        while True:
            data, sender = receiver.recvfrom(32)
            if sender not in senders:
                senders.append(sender)
            if sender != senders[-1] and int(data) < highest:
                late.append((int(data), highest))
            highest = max(highest, int(data))

    threading.Thread(target=receive, daemon=True).start()
    lab.create(
        memory="64MiB",
        flags=("--publish", "127.0.0.1:7100", "--publish", "127.0.0.1:7101"),
        program=(lab.guest(FEED),),
    )
    for turn in range(1, 21):
        lab.protected(seconds=10)
        time.sleep(0.5)
        if trigger:
            say(*lab.ccr("switchover", "kv"))
        else:
            primary = lab.status()["primary"]
            lab.kill(primary), lab.start(primary)
        if late:
            return (
                f"at switchover {turn}, the old primary sent {len(late)} datagrams after its successor's,"
                f" such as {late[0][0]} after {late[0][1]}"
            )


main(scenario, hosts=4)
