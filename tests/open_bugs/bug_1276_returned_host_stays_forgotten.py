"""After etcd's loss, `create` refuses while a host of the cluster is absent.

Trigger: that host was forgotten after an earlier loss, and has come back since. In the control it was
present at the earlier loss.
"""

import shutil
import time

from lab import main

ETCD = "etcd1", "etcd2", "etcd3"


def lose_etcd(lab):
    lab.kill(*ETCD)
    for name in ETCD:
        shutil.rmtree(lab.data(name))
    lab.start(*ETCD)
    time.sleep(4)


def scenario(lab, trigger):
    time.sleep(2)
    if trigger:
        lab.kill("host4")
    lose_etcd(lab)
    lab.create(memory="64MiB", flags=["--forget-absent-hosts"])
    if trigger:
        lab.start("host4")
    time.sleep(6)
    assert "host4" in lab.ccr("status", "--hosts")[1]
    lab.kill("host4")
    lose_etcd(lab)
    code, text = lab.ccr("create", "next", "--memory", "64MiB", "--port", 9001, "--", "ccr-kv")
    assert code == 0 or "absent: host4" in text, text
    return code == 0 and "create did not miss host4"


main(scenario, hosts=4)
