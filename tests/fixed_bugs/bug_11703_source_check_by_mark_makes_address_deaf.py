"""The standby's host checks sources with the packet's mark: `src_valid_mark=1`, as wg-quick sets it. Then the
primary's process dies.

`--v6` takes an IPv6 address and a firewall's reverse-path rule instead, as firewalld has by default."""
import sys
import time

from lab import Counter, main, say
from network_lib import V4, V6, answers, looks_fine, run, site, try_create, verdicts


ADDRESS, CHECK = V4, "sysctl -qw net.ipv4.conf.all.src_valid_mark=1"
if "--v6" in sys.argv:
    ADDRESS, CHECK = (
        V6,
        """nft 'table inet wall { chain pre { type filter hook prerouting priority 10;
        icmpv6 type { nd-router-advert, nd-neighbor-solicit } accept; meta nfproto ipv6 fib saddr . mark . iif oif missing drop; }; }'""",  # noqa: E501
    )


def scenario(lab, trigger):
    site(lab, 5, lambda host, n: trigger and host == "host2" and run(lab, host, CHECK))
    code, text = try_create(lab, ADDRESS)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    counter = Counter(ip=ADDRESS)
    time.sleep(1)
    lab.kill("host1")
    time.sleep(15)
    wait, is_served = counter.worst(), answers(ADDRESS)
    say("longest wait", wait, counter.error, "new client served:", is_served, verdicts(lab))
    if wait > 3 or counter.error or not is_served:
        return (
            f"after the failover a client has waited {wait:.0f} s ({counter.error}), a new one is served:"
            f" {is_served}; state, check and doctor: {verdicts(lab)}"
        )


main(scenario, hosts=0)
