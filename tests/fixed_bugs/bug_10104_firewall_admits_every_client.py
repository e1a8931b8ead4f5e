"""Each host's firewall drops by default, accepts established flows, and lets one client reach port 9000.
Another connects."""
import socket
from contextlib import suppress

from lab import Kv, main, say
from network_lib import V4, add_card, answers, bare_machine, on, run, site, try_create


RULES = """nft -f - <<END
table inet wall { chain input { type filter hook input priority 0; policy drop;
  %s
  iif lo accept
  iifname eth accept
  ip saddr 10.99.0.77 tcp dport 9000 accept
}
}
END"""


def serves(lab, machine, address):
    with on(lab, machine):
        return answers(address)


def scenario(lab, trigger):
    site(
        lab,
        prepare=lambda host, n: run(
            lab, host, RULES % ("ct state established,related accept" if trigger else "")
        ),
    )
    for name, n in (("listed", 77), ("unlisted", 78)):
        bare_machine(lab, name), add_card(lab, name, n)
    code, text = try_create(lab)
    if code or lab.ccr("doctor")[0]:
        assert trigger, text
        return say("refused or reported:", text)
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.11", 9001))
    with on(lab, "unlisted"), suppress(OSError):
        socket.create_connection(ordinary.getsockname(), 1)
        assert False, "the firewall does not even guard an ordinary server"
    assert serves(lab, "listed", V4)
    if serves(lab, "unlisted", V4):
        with on(lab, "unlisted"):
            return f"a client that the firewall's rules drop is served: SET gave {Kv(ip=V4)('SET', 'k', 'v')}"


main(scenario, hosts=0)
