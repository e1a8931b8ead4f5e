"""A host whose client device is a bridge serves an address behind its firewall, as in 0.6.0.

Trigger: `bridge-nf-call-iptables` is 1, as on any machine that has loaded br_netfilter, so connection
tracking sees a client's packets before the filter has turned their numbers. In the control it is 0."""
import socket

from lab import main, say
from network_lib import answers, on, run, site, try_create, verdicts


RULES = """nft -f - <<END
table ip wall { chain input { type filter hook input priority 0; policy drop;
  iif lo accept
  ct state established,related accept
  ct state invalid drop
  iifname eth accept
  tcp dport { 9000, 9001 } accept
}
}
END"""


def scenario(lab, trigger):
    def prepare(host, n):
        run(
            lab,
            host,
            f"sysctl -qw net.bridge.bridge-nf-call-iptables={int(trigger)}",
            "ip addr flush dev cli",
            "ip link add br0 type bridge",
            "ip link set cli master br0",
            "ip link set br0 up",
            f"ip addr add 10.99.0.{n}/24 dev br0",
            RULES,
        )

    site(lab, prepare=prepare, device="br0")
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.11", 9001))
    socket.create_connection(ordinary.getsockname(), 3).close()
    code, text = try_create(lab)
    assert code == 0 and lab.protected(), text
    if not answers(seconds=10):
        return f"no client is served, though its port is allowed; state, check and doctor: {verdicts(lab)}"
    say("served")


main(scenario, hosts=0)
