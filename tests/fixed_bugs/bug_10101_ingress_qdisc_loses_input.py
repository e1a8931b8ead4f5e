"""The client device already has an `ingress` qdisc, as a policer or ifb shaping leaves it."""

from lab import Kv, main, say
from network_lib import V4, looks_fine, loses_acknowledged_input, run, site, try_create


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: trigger and run(lab, host, "tc qdisc add dev cli ingress"))
    code, text = try_create(lab)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    return loses_acknowledged_input(lab, Kv(ip=V4))


main(scenario, hosts=0)
