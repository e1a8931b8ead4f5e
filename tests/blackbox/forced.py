"""Scenarios for hosts that missed a forced recovery, and return once etcd has forgotten it."""

import itertools
from time import sleep

from histories import ETCD_FATES, TURN_S, back_up_etcd_both_ways
from lab import GATEWAYS
from scenarios import LONGER_S, OUTLAST_S, scenario


@scenario(*itertools.product(ETCD_FATES, ["gateway", "notary"]), hosts=7)
def forced_record_is(lab, fate, knower):
    """It takes the far witness, which has every reply, so any reply of the old side shows as a fork."""
    witness = lab.settle()[2]
    back_up_etcd_both_ways(lab)
    away = [host for host in lab.status()[0]["notaries"] if host != witness] + GATEWAYS[1:]
    lab.await_protected()
    lab.mark.phase("a quorum and a gateway are away", limit=6 * LONGER_S, moves="*", drops="*")
    lab.freeze(*away)
    lab.kill(*away)
    done = lab.ccr("recover", "w0", "--force", "--yes", extra_s=LONGER_S)
    lab.mark.expect("force needs a quorum", "might still serve" in done.stderr, done.stdout + done.stderr)
    with lab.stand_ins(*(node for node in away if node not in GATEWAYS)):
        done = lab.ccr("recover", "w0", "--force", "--yes", extra_s=LONGER_S)
    lab.mark.expect("ccr recover succeeds", "by force" in done.stdout, done.stdout + done.stderr)
    sleep(OUTLAST_S)

    others = [host for host in lab.hosts if host not in away]
    copies = lab.await_protected()
    lab.power_off(*others, *GATEWAYS[:1] * (knower == "notary"), silent=False)
    ETCD_FATES[fate](lab)
    if knower == "notary":
        lab.start(copies[1])  # it had only the standby
    sleep(TURN_S)
    lab.mark.phase(f"they return, and one {knower} knows better", limit=6 * LONGER_S, moves="*", drops="*")
    lab.start(*away)
    sleep(OUTLAST_S)
    done = lab.ccr("recover", "w0", extra_s=2 * TURN_S - lab.patience)
    lab.mark("recover", said=done.stdout + done.stderr)
    sleep(TURN_S)
    lab.restore()
    sleep(1)
    lab.await_nodes()
    lab.must("recover", "--all")
    lab.settle()
    sleep(TURN_S)
