"""P1, C7, R13: no datagram tells of state that could be lost, and a failed `create` gives its claim back only
if it has served nobody.

A guest publishes a numbered random price on its timer. East hands it over, and west takes it over. A gateway
stalls, so `create` waits. Trigger: the operator interrupts it, and runs it again, as the manual says. The
control lets it finish. It is right to keep the workload, or to publish nothing until `create` can no longer
be undone."""
import signal
import socket
import threading
import time

from archive_lib import second_site
from lab import BIN, main, say, until


FEED = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <sys/random.h>
static long number;
void ccr_on_start(int, char**) { ccr_set_timer(20'000'000); }
void ccr_on_data(ccr_conn, const void*, size_t) {}
void ccr_on_timer() {
  unsigned price = 0;
  getrandom(&price, sizeof price, 0);
  char line[64];
  ccr_publish(nullptr, line, snprintf(line, sizeof line, "%ld %u", ++number, price));
  ccr_set_timer(20'000'000);
}
"""


def scenario(lab, trigger):
    receiver, prices = socket.socket(type=socket.SOCK_DGRAM), {}
    receiver.bind(("127.0.0.1", 7100))

    def receive():
        while True:
            number, price = receiver.recv(100).split()
            prices.setdefault(int(number), set()).add(int(price))

    threading.Thread(target=receive, daemon=True).start()
    store, publish = lab.dir / "store", ("--publish", "127.0.0.1:7100")
    store.mkdir()
    lab.create(memory="64MiB", flags=publish, program=(lab.guest(FEED),))
    time.sleep(1)
    code, text = lab.ccr("archive", "kv", "--to", store, "--hand-over")
    assert code == 0 and prices, text
    west = second_site(lab)
    take_over = ("create", "kv", "--port", 9001, *publish, "--from", store / "kv", "--take-over")
    before = max(prices)
    west.signal("gateway2", signal.SIGSTOP)
    command = west.spawn([BIN / "ccr", *take_over], "create")
    until(lambda: max(prices) > before + 25, 4)
    if trigger:
        command.send_signal(signal.SIGINT)
    west.signal("gateway2", signal.SIGCONT)
    say(
        "take-over:",
        code := command.wait(60),
        (west.dir / "create").read_text(),
        f"the feed went from {before} to {max(prices)}",
    )
    if code:
        assert trigger
        say("again:", *west.ccr(*take_over, timeout=90))
    time.sleep(4)
    twice = sorted(number for number, all in prices.items() if len(all) > 1)
    if twice:
        return (
            f"a take-over that failed was undone as if it had served nobody: {len(twice)} numbers from"
            f" {twice[0]} on were published with two prices"
        )


main(scenario)
