"""In an upgrade, too, a restored or lost etcd brings no older history back, and hosts notice a witness
that was rolled back.

Trigger: every host is upgraded, and one gateway is not. The primary's and the standby's machines freeze,
and the witness goes on with two other hosts. Those three, the gateways and etcd then lose power. etcd is
restored from a backup, the witness's disk is back at a snapshot, the two new hosts stay away, and the
frozen machines wake. If nobody is served, the operator runs plain `ccr recover`. It is right to refuse.
With `--lost`, etcd is replaced by an empty one instead: run that too. In the control the witness keeps its
disk.
"""

import signal
import sys
import time

from lab import main, sh, until
from release_lib import (
    ETCD,
    GATEWAYS,
    as_old,
    back_up_etcd,
    incr,
    put_back,
    recover,
    restore_etcd,
    show,
    upgrade_all_but,
    wipe,
)


def scenario(lab, trigger):
    as_old(lab.up, 5)
    as_old(lab.create, memory="64MiB")
    upgrade_all_but(lab, "gateway2")
    assert lab.protected(seconds=40) and until(lambda: incr(100), 20)
    time.sleep(8)
    assert lab.protected()
    row = show(lab, "before")
    frozen, witness = (row["primary"], row["standby"]), row["witness"]
    back_up_etcd(lab)
    sh(
        "cp", "-a", lab.data(witness), lab.dir / f"{witness}.snapshot", check=True
    )  # the guest is idle, so this is one moment's disk
    for name in frozen:
        lab.signal(name, signal.SIGSTOP)
    told = until(lambda: incr(100, timeout=20), 30)
    show(lab, f"told {told}")
    lab.kill(*[name for name in lab.processes if name not in frozen])
    wipe(lab, *ETCD) if "--lost" in sys.argv else restore_etcd(lab)
    if trigger:
        put_back(lab, witness)
    lab.start(*ETCD, witness, *GATEWAYS)
    for name in frozen:
        lab.signal(name, signal.SIGCONT)
    got, text = lab.get(seconds=10), "no command was run"
    if got == "NO ANSWER":
        text = recover(lab)[1]
        got = lab.get(seconds=10)
    show(lab, f"got {got}")
    return (
        got not in ("NO ANSWER", b"%d" % told) and f"a confirmed count of {told} went back to {got}: {text}"
    )


main(scenario, hosts=0)
