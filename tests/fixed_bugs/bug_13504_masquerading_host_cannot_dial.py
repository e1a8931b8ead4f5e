"""A guest dials from its address wherever an ordinary server could dial from a floating one.

Trigger: the hosts masquerade all that leaves their client device, as a firewalld zone with `masquerade` does.
In the control they masquerade only their containers."""
import socket

from lab import main, say
from network_lib import V4, on, run, site, verdicts
from obedient_lib import ask, build_probe


PEER = ("10.99.0.1", 4000)


def scenario(lab, trigger):
    rule = f"{'' if trigger else 'ip saddr 172.17.0.0/16'} oifname cli masquerade"
    rules = f"nft 'table ip n {{ chain post {{ type nat hook postrouting priority 100; {rule}; }}; }}'"
    site(lab, prepare=lambda host, n: run(lab, host, rules))
    with socket.create_server(PEER):
        run(lab, "host1", "ip addr add 10.99.0.201/24 dev cli")
        with on(lab, "host1"):
            socket.create_connection(PEER, 3, ("10.99.0.201", 0)).close()
        flags = ("--address", f"{V4}/24", "--connect", "%s:%d" % PEER)
        lab.create(port="9000:7000", memory="256MiB", flags=flags, program=(build_probe(lab),))
        assert lab.protected()
        say("the dial:", answer := ask(9000, "dial %s %d" % PEER, V4, 30))
    assert answer is not None
    if answer != "ok":
        return f"a dial to a peer that listens ends with '{answer}'; state, check and doctor: {verdicts(lab)}"


main(scenario, hosts=0)
