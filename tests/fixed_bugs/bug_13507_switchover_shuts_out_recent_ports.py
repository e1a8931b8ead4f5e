"""A client can connect again after a switchover, also behind a stateful firewall, as in 0.6.0.

Trigger: its last connection, from the same port, ended a few seconds before the switchover. In the control it
ended so long before that ccr has forgotten it."""
import socket
import time
from contextlib import suppress

from lab import main, say
from network_lib import V4, run, site, try_create, verdicts


RULES = """nft -f - <<END
table inet wall { chain input { type filter hook input priority 0; policy drop;
  ct state established,related accept
  ct state invalid drop
  iif lo accept
  iifname eth accept
  tcp dport 9000 accept
}
}
END"""


def is_served(own_port):
    """The server closes first, so the port is free again at once."""
    with suppress(TimeoutError), socket.create_connection((V4, 9000), 20, ("", own_port)) as client:
        client.sendall(b"QUIT\r\n")
        return client.makefile("rb").read() == b"+OK\r\n"
    return False


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: run(lab, host, RULES))
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    assert is_served(20000)
    time.sleep(2.2 if trigger else 8)  # its SYN is no longer recalled
    assert lab.ccr("switchover", "kv")[0] == 0 and lab.protected()
    assert is_served(20001)
    if not is_served(20000):
        say(run(lab, "host2", "grep port=20000 /proc/net/nf_conntrack", check=False))
        return f"a client cannot connect for 20 s from its old port; state, check and doctor: {verdicts(lab)}"


main(scenario, hosts=0)
