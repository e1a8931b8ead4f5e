"""A client that the host's firewall rejects is refused at once, as an ordinary server's would be.

Trigger: it connects to an address. In the control it connects to an ordinary server of the same host."""
import socket

from lab import main, now, say
from network_lib import V4, answers, on, run, site, try_create


def scenario(lab, trigger):
    site(lab)
    code, text = try_create(lab)
    assert code == 0 and lab.protected() and answers(), text
    with on(lab, "host1"):
        ordinary = socket.create_server(("10.99.0.11", 9000))
    wrongs = []
    for verdict in ("reject", "reject with tcp reset"):
        chain = f"chain input {{ type filter hook input priority 0; tcp dport 9000 {verdict}; }}"
        run(lab, "host1", "nft flush ruleset", f"nft 'table ip wall {{ {chain}; }}'")
        began = now()
        try:
            socket.create_connection((V4, 9000) if trigger else ordinary.getsockname(), 5)
            return "a client that the firewall rejects has connected"
        except ConnectionRefusedError:
            say(f"`{verdict}` refuses it after {now() - began:.2f} s")
        except TimeoutError:
            wrongs.append(f"`{verdict}`")
    return wrongs and f"a client hears nothing for 5 s from the firewall's {' and '.join(wrongs)}"


main(scenario, hosts=0)
