"""If status says `protected`, the primary's death must cost clients under 1 s, also during a large
epoch.

Trigger: one request writes to every page of a table of 768 MiB, and the primary fails when that is nearly
done. Only the wait beyond that of the same request with no fault is counted. It is right to fail over in
time, or not to say `protected` then. The control's table has 1 MiB.
"""

import signal
import socket
import time

from lab import main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
#include <cstring>
static uint64_t *table, words, round_;
static void rewrite() {
  ++round_;
  for (uint64_t i = 0; i < words; i += 8) table[i] = (i + round_) * 0x9e3779b97f4a7c15;
}
void ccr_on_start(int, char** argv) {
  words = strtoull(argv[1], nullptr, 10) << 17;
  table = static_cast<uint64_t*>(calloc(words, 8));
  rewrite();
}
void ccr_on_open(ccr_conn) {}
void ccr_on_close(ccr_conn) {}
void ccr_on_timer() {}
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  if (memchr(data, 'R', size)) rewrite();
  ccr_send(conn, data, size);
}
"""


def scenario(lab, trigger):
    lab.create(memory="1GiB", program=(lab.guest(GUEST), 768 if trigger else 1))
    writer, other = (socket.create_connection(("127.0.0.1", 9000), 30) for _ in range(2))

    def timed():
        assert lab.protected()
        time.sleep(2)
        began = now()
        writer.sendall(b"R")
        assert writer.recv(1) == b"R"
        return now() - began

    usual = sorted(timed() for _ in range(3))[1]
    assert lab.protected()
    time.sleep(2)
    began = now()
    writer.sendall(b"R")
    time.sleep(usual * 0.75)
    state = lab.status()["state"]
    lab.signal("host1", signal.SIGSTOP)  # a machine that loses power closes nothing
    failed = now()
    other.sendall(b"p")
    assert other.recv(1) == b"p" and writer.recv(1) == b"R"
    silence, extra = now() - failed, now() - began - usual
    say(
        f"usually {usual:.2f} s; {state} at {failed - began:.2f} s; silence after the fault {silence:.2f} s,"
        f" which added {extra:.2f} s"
    )
    return (
        state == "protected"
        and min(silence, extra) >= 1
        and (
            f"status said `protected`; clients then heard nothing for {silence:.1f} s, and waited"
            f" {extra:.1f} s longer than with no fault"
        )
    )


main(scenario)
