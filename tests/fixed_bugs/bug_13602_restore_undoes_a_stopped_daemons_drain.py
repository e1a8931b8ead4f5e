"""C26, C27: a drain lasts across restarts until `--undo`, and a restore of etcd loses none.

A gateway without `--data` is drained and stopped, and a host that has died is drained. etcd's backup is made
after that, so it has both drains. Trigger: etcd is restored from it before the two start again."""
import time

from lab import main, say, sh, until
from rack_lib import GATEWAY, Racks, ask


def drains(racks):
    keys = sh("etcdctl", "--endpoints", racks.url, "get", "--prefix", "--keys-only", "/ccr/draining/")
    return keys.stdout.split()


def scenario(lab, trigger):
    racks, bugs = Racks(lab, "a1 a2 a3 a4 a5", gateways=("g1", "g2")), []
    racks.create("kv", "--primary", "a1", "--standby", "a2", "--witness", "a3")
    assert racks.run("drain", "g2")[0] == 0
    lab.kill("g2", "a1")
    assert until(lambda: racks.brief()["primary"] not in ("a1", None, ""), 10) and lab.protected()
    assert racks.run("drain", "a1")[0] == 0
    before = drains(racks)
    assert len(before) == 2, before
    racks.save_etcd()
    if trigger:
        racks.restore_etcd()
    time.sleep(3)
    lab.start("g2", "a1")
    if until(lambda: "/ccr/draining/a1" not in drains(racks), 15):
        bugs.append("the drain of a1, which the backup had, is gone")
    if ask(GATEWAY["g2"], 9000, "PING", seconds=3):
        bugs.append("the drained gateway takes clients")
    say("drains before:", before, "after:", drains(racks))
    return "; ".join(bugs)


main(scenario, hosts=0)
