"""R12: --take-back restarts a handed-over workload with its clients.

A workload with an address is handed over, and no site claims it. One client is idle, and one has sent a
request. Neither has a timeout or keepalive. Their machine's ARP entry goes, as it does by itself within a
minute or two. Trigger: it is taken back after 100 s. In the control that is after 5 s."""
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, say, sh
from site_lib import run


def scenario(lab, trigger):
    machines(lab, 3, disk="1G")
    store = lab.dir / "store"
    create_at_address(lab, memory="64MiB")
    idle, waiting = Kv(ip=SERVICE, timeout=10), Kv(ip=SERVICE, timeout=10)
    idle("INCR", "n"), waiting("INCR", "n")
    run(lab, "archive", "kv", "--to", store, "--hand-over")
    waiting.send("INCR", "n")
    time.sleep(1)
    sh("ip", "neigh", "flush", "to", SERVICE, check=True)
    for _ in range(20 if trigger else 1):
        time.sleep(5)
        say(sh("ss", "-Htn", "dst", SERVICE).stdout.count("ESTAB"), sh("ip", "neigh", "show", SERVICE).stdout)
    run(lab, "archive", "kv", "--to", store, "--take-back")
    lost = {}
    for name, ask in ("idle", lambda: idle("INCR", "n")), ("waiting", waiting.read):
        try:
            ask()
        except OSError as error:
            lost[name] = repr(error)
    say(lab.ccr("events", "kv")[1])
    return lost and f"it is taken back without its clients: {lost}"


main(scenario, hosts=0)
