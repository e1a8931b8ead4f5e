"""A firewall that admits a port's clients to an ordinary server admits them to an address, as in 0.6.0.

Trigger: the hosts have ufw's stock chain `ufw-not-local`, which drops a new packet unless its destination is
one of the machine's own. Port 9000 is allowed. The control has the same rules without that chain."""
import socket

from lab import main, say
from network_lib import answers, on, run, site, try_create, verdicts


RULES = """nft -f - <<END
table ip ufw { chain input { type filter hook input priority 0; policy drop;
  iif lo accept
  ct state established,related accept
  ct state invalid drop
  %s
  iifname eth accept
  tcp dport { 9000, 9001 } accept
}
}
END"""
NOT_LOCAL = "fib daddr type != { local, multicast, broadcast } drop"


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: run(lab, host, RULES % (NOT_LOCAL if trigger else "")))
    run(lab, "host1", "ip addr add 10.99.0.201/24 dev cli")  # an ordinary floating address works there
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.201", 9001))
    socket.create_connection(ordinary.getsockname(), 3).close()
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    if not answers(seconds=10):
        return f"no client can connect, though its port is allowed; state, check and doctor: {verdicts(lab)}"
    say("served")


main(scenario, hosts=0)
