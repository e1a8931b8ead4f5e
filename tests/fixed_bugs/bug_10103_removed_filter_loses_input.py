"""Another tool deletes the primary's clsact qdisc. ccr puts the qdisc back, and not its programs."""
import time

from lab import Kv, main
from network_lib import V4, answers, looks_fine, loses_acknowledged_input, run, site, try_create


def scenario(lab, trigger):
    site(lab)
    assert try_create(lab)[0] == 0
    kv = Kv(ip=V4)
    for _ in range(5):
        kv("INCR", "n")
    if trigger:
        run(lab, "host1", "tc qdisc del dev cli clsact")
    time.sleep(6)
    found = []
    if not answers(seconds=4) and looks_fine(lab):
        found.append("no new client is served 10 s later, while status and doctor pass")
    if lab.status()["primary"] == "host1" and looks_fine(lab):
        found.append(loses_acknowledged_input(lab, kv))
    return "; ".join(filter(None, found))


main(scenario, hosts=0)
