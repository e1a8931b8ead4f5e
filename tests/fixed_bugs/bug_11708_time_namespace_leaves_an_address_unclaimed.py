"""A1, H1, D12: under `protected` a failover is invisible, and `doctor` and `create` name whatever a host
lacks for an address.

Trigger: the standby's host runs in a time namespace, as in a container whose uptime begins at its start. The
primary's host dies, and a client that has no ARP entry connects. The control has no such namespace. It is
right to serve it, or not to count that host as a ready standby."""
import time

from address_lib import SERVICE, ip, machines
from moving_disk_lib import get, show
from lab import Kv, main, say


def scenario(lab, trigger):
    machines(lab, 3, disk="1G", flags=("--no-move-back",))
    if trigger:
        lab.kill("host2")
        lab.start("host2", before=("unshare", "--time", "--fork", "--monotonic", -60))
        time.sleep(2)
    code, text = lab.ccr(
        "create",
        "kv",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--address",
        f"{SERVICE}/24",
        "--primary",
        "host1",
        "--standby",
        "host2",
        "--",
        "ccr-kv",
    )
    if code or not lab.protected():
        say(code, text)
        assert trigger
        return None
    assert Kv(ip=SERVICE)("INCR", "n") == 1
    lab.kill("host1"), lab.start("host1")
    time.sleep(3)
    ip("neigh flush dev switch")
    got, row = get(lab, seconds=20), show(lab, "after")
    if got != b"1":
        return (
            f"after a failover a new client gets {got} for 20 s, while the state is {row['state']} and"
            f" `status --check` exits {lab.ccr('status', '--check')[0]}"
        )


main(scenario, hosts=0)
