"""A guest dials a server 100 times a second. That closes first, and has `tcp_rfc1337=1`, as hardening guides
ask."""
import socket
import threading

from lab import main, say, until
from network_lib import V4, add_card, bare_machine, on, run, site, try_create


GUEST = """#include <ccr/guest.h>
#include <cstdio>
#include <map>
static std::map<ccr_conn, uint64_t> dialling;
static long left, opened, failed, slowest;
void ccr_on_timer() { if (left-- > 0) dialling[ccr_connect("10.99.0.77:4000")] = ccr_now_ns(), ccr_set_timer(10000000); }
void ccr_on_open(ccr_conn c) {
  if (dialling.count(c)) ++opened, slowest = std::max<long>(slowest, (ccr_now_ns() - dialling[c]) / 1000000), dialling.erase(c);
}
void ccr_on_close(ccr_conn c) { failed += dialling.erase(c); }
void ccr_on_data(ccr_conn c, const void* data, size_t) {
  if (*(const char*)data == 'g') left = 3000, ccr_on_timer();
  char line[99];
  ccr_send(c, line, snprintf(line, 99, "%ld %ld %ld", opened, failed, slowest));
}"""  # noqa: E501


def scenario(lab, trigger):
    site(lab)
    bare_machine(lab, "server"), add_card(lab, "server", 77), run(
        lab, "server", f"sysctl -qw net.ipv4.tcp_rfc1337={int(trigger)}"
    )
    with on(lab, "server"):
        server = socket.create_server(("", 4000), backlog=1000)
    threading.Thread(target=lambda: [server.accept()[0].close() for _ in range(4000)], daemon=True).start()
    code, text = try_create(lab, flags=("--connect", "10.99.0.77:4000"), program=(lab.guest(GUEST),))
    assert code == 0, text
    control = socket.create_connection((V4, 9000), 10)

    def ask(word):
        control.sendall(word)
        return list(map(int, control.recv(99).split()))

    ask(b"g")
    until(lambda: sum(ask(b"?")[:2]) == 3000, 90)
    opened, failed, slowest = ask(b"?")
    say(opened, "opened,", failed, "failed; the slowest took", slowest, "ms")
    if failed:
        return f"{failed} of 3,000 dials of a sound server failed"


main(scenario, hosts=0)
