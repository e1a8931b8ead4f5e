"""G6, C15, C38: `ccr_port` gives the port that a client dialled, also after `set --port` and an upgrade.

Trigger: `set --port` adds an admin port at the head of the list, and the guest is upgraded to a version that
asks `ccr_port`. The control adds it at the end."""

from lab import main
from site_lib import Line, run


GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
void ccr_on_start(int, char**) {}
void ccr_on_save() {}
void ccr_on_load(int, char**) {}
void ccr_on_data(ccr_conn conn, const void*, size_t) {
  char line[64];
  ccr_send(conn, line, snprintf(line, sizeof line, "%d %s\n", PORT, PORT == 8000 ? "admin" : "public"));
}
"""


def scenario(lab, trigger):
    lab.create(memory="32MiB", program=[lab.guest(GUEST, "-DPORT=9000", name="first")])
    client = Line(9000, "127.0.0.1")
    before = client()
    run(
        lab, "set", "kv", *(("--port", 8000, "--port", 9000) if trigger else ("--port", 9000, "--port", 8000))
    )
    assert client() == before == ["9000", "public"]
    run(lab, "upgrade", "kv", "--", lab.guest(GUEST, "-DPORT=ccr_port(conn)", name="second"))
    if (after := client()) != before:
        return f"a client that dialled port 9000 was {before}, and after the upgrade is {after}"


main(scenario, hosts=5)
