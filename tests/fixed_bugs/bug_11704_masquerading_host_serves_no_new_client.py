"""The standby's firewall masquerades what leaves its client device, as a firewalld zone with `masquerade`
does. Then the primary's process dies."""
import socket
import time

from lab import main, say
from network_lib import answers, looks_fine, on, run, site, try_create, verdicts


def scenario(lab, trigger):
    rule = f"{'' if trigger else 'ip saddr 172.17.0.0/16'} oifname cli masquerade"
    site(
        lab,
        5,
        lambda host, n: host == "host2"
        and run(
            lab,
            host,
            f"nft 'table ip n {{ chain post {{ type nat hook postrouting priority 100; {rule}; }}; }}'",
        ),
    )
    run(lab, "host2", "ip addr add 10.99.0.201/24 dev cli")  # an ordinary floating address works there
    with on(lab, "host2"):
        ordinary = socket.create_server(("10.99.0.201", 9001))
    socket.create_connection(ordinary.getsockname(), 3).close()
    code, text = try_create(lab)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    assert answers()
    lab.kill("host1")
    time.sleep(5)
    if not answers(seconds=15):
        return f"after the failover no new client is served; state, check and doctor: {verdicts(lab)}"


main(scenario, hosts=0)
