"""A dial from an address fails as soon as it is refused, as one of Linux's or a gateway's does.

Trigger: the peer's firewall refuses the dial with ICMP, which is what `reject` does unless told otherwise.
In the control it refuses with a reset."""
from address_lib import ETCD, SERVICE, create_at_address, machines
from lab import main, now, say, sh
from obedient_lib import ask, build_probe


def scenario(lab, trigger):
    machines(lab)
    rules = (
        "add table ip f; add chain ip f in { type filter hook input priority 0; };"
        f"add rule ip f in tcp dport 4000 reject {'' if trigger else 'with tcp reset'}"
    )
    sh("nft", rules, check=True)
    create_at_address(lab, port="9000:7000", flags=("--connect", f"{ETCD}:4000"), program=(build_probe(lab),))
    began = now()
    plain = sh(*lab.inside["host1"], "bash", "-c", f": < /dev/tcp/{ETCD}/4000").stderr.splitlines()[0]
    say(f"Linux, after {now() - began:.2f} s:", plain)
    began = now()
    answer = ask(9000, f"dial {ETCD} 4000", SERVICE, 30)
    if now() - began > 2 or answer != "Connection refused":
        return f"a dial that was refused at once failed after {now() - began:.0f} s, with '{answer}'"


main(scenario, hosts=0)
