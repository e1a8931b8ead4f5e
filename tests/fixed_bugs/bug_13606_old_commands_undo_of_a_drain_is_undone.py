"""C26, C27: `drain --undo` ends a drain, also if the command is of 0.6.0 and the daemon is newer.

A gateway and a host of 0.6.0 are drained, upgraded and undrained, with 0.6.0's commands. Trigger: this
cluster's etcd was restored from a backup at some time before. Needs 0.6.0 in CCR_0_6_BIN."""
import os
import time

from lab import BIN, main, say, sh
from release_lib import ETCD, as_old, back_up_etcd, install, restore_etcd


def scenario(lab, trigger):
    os.environ["CCR_OLD_BIN"] = os.environ["CCR_0_6_BIN"]
    as_old(lab.up, 5)
    as_old(lab.create, memory="64MiB", on=())
    back_up_etcd(lab)
    if trigger:
        lab.kill(*ETCD), restore_etcd(lab), lab.start(*ETCD)
    time.sleep(5)
    assert lab.protected()
    for daemon in ("gateway1", "host5"):
        assert as_old(lab.ccr, "drain", daemon)[0] == 0
        lab.kill(daemon), install(lab, BIN, daemon), lab.start(daemon)
        time.sleep(8)
        say(as_old(lab.ccr, "drain", daemon, "--undo"))
    time.sleep(5)
    etcdctl = ("etcdctl", "--endpoints", lab.env["CCR_ETCD"])
    left = sh(*etcdctl, "get", "--prefix", "--keys-only", "/ccr/draining/")
    if left.stdout.split():
        return f"after `ccr drain --undo` the daemons have written these back: {left.stdout}"


main(scenario, hosts=0)
