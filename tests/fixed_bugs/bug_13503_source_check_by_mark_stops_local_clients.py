"""A client that runs on a host keeps its connection when the primary comes to that host.

Trigger: the hosts check sources by mark, as firewalld does for IPv6 unless told otherwise. In the control
they check them without the mark."""
from lab import Kv, main, say
from network_lib import V6, answers, on, run, site, try_create, verdicts


RULES = """nft -f - <<END
table ip6 wall { chain prerouting { type filter hook prerouting priority 10;
  icmpv6 type { nd-router-advert, nd-neighbor-solicit } accept
  fib saddr %s . iif oif missing drop
}
}
END"""


def scenario(lab, trigger):
    site(lab, prepare=lambda host, n: run(lab, host, RULES % (". mark" if trigger else "")))
    code, text = try_create(lab, V6)
    assert code == 0 and lab.protected(), text
    with on(lab, "host2"):
        local = Kv(ip=V6, timeout=10)
    assert local("INCR", "n") == 1
    assert lab.ccr("switchover", "kv")[0] == 0 and lab.protected() and answers(V6)
    wrongs = []
    try:
        assert local("INCR", "n") == 2
    except OSError as error:
        wrongs.append(f"gets {error!r} on its open connection")
    with on(lab, "host2"):
        if not answers(V6, 5):
            wrongs.append("gets no answer on a new one")
    say("the state, `status --check` and `doctor`:", verdicts(lab))
    return wrongs and "a client on the new primary's machine " + ", and ".join(wrongs)


main(scenario, hosts=0)
