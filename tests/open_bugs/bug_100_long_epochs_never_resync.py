"""A lost standby is replaced while the guest runs, if a host has room.

Trigger: the guest works in steps of 5 s, one after the other, which is within the hang limit. Each step
writes to 48 MiB. The standby's host is killed and restarted once. In the control a step takes 2 s.
"""

import socket
import time

from lab import main, say


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdlib>
#include <unistd.h>
static const size_t kSize = 48 << 20;
static char *table, steps;
static int seconds;
void ccr_on_start(int, char**) { table = (char*)calloc(kSize, 1); }
void ccr_on_timer() {
  ++steps;
  for (size_t i = 0; i < kSize; i += 4096) table[i] = steps;
  sleep(seconds);  // stands for the computing
  ccr_set_timer(1000000);
}
void ccr_on_data(ccr_conn c, const void* data, size_t) {
  seconds = *(const char*)data - '0';
  ccr_set_timer(100000000);
  ccr_send(c, "ok", 2);
}
"""


def scenario(lab, trigger):
    lab.create(program=(lab.guest(SOURCE),), memory="128MiB")
    client = socket.create_connection(("127.0.0.1", 9000), 20)
    client.sendall(b"5" if trigger else b"2")
    client.recv(2)
    time.sleep(0.3)
    lab.kill("host2")
    lab.start("host2")
    time.sleep(1)
    if lab.protected(seconds=95):
        return None
    say(lab.log("host1"))
    status = lab.status()
    return f"95 s later, with all hosts well, it is {status['state']}: {status['reason']}"


main(scenario)
