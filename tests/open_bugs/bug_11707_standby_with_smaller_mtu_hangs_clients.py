"""The segment has jumbo frames, but the standby's card still has an MTU of 1,500. Ordinary servers on it
work, by the MSS of their handshakes."""
import time

from address_lib import ip
from lab import Kv, main, say, sh
from network_lib import V4, looks_fine, run, site, try_create, verdicts


def scenario(lab, trigger):
    def prepare(host, n):
        ip(f"link set c-{host} mtu 9000"), run(
            lab, host, f"ip link set cli mtu {1500 if trigger and host == 'host2' else 9000}"
        )

    site(lab, 5, prepare)
    ip("link set access mtu 9000"), sh("ethtool", "-K", "access", "tso", "off", "gso", "off", check=True)
    code, text = try_create(lab)
    kv = Kv(ip=V4) if code == 0 else None
    time.sleep(3)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    assert kv("SET", "k", bytes(5000)) == b"+OK"
    lab.kill("host1")
    assert kv("SET", "k", "small") == b"+OK"
    assert Kv(ip=V4)("SET", "k", bytes(5000)) == b"+OK"
    try:
        assert kv("SET", "k", bytes(5000)) == b"+OK"
    except OSError as error:
        return (
            f"after the failover an open connection's request of 5 kB got {error!r} after 30 s; state, check"
            f" and doctor: {verdicts(lab)}"
        )


main(scenario, hosts=0)
