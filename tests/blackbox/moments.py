"""Scenarios for a second fault within milliseconds of a replica's stepping aside, or of a takeover."""

import random
from time import sleep

from histories import TURN_S
from judge import ROLES
from lab import ETCD, GATEWAYS
from scenarios import EVERY_ORDER, LONGER_S, OUTLAST_S, WAYS, scenario

REPLICAS = [(role,) for role in ROLES[1:]]


def stall(lab, node, seconds):
    lab.freeze(node)
    sleep(seconds)
    lab.wake(node)


def learn_what_is_usual(lab):
    """Returns the hosts by role, once their primary would let a replica step aside."""
    lab.settle()
    sleep(OUTLAST_S)
    return lab.await_protected()


def cut_all_power(lab):
    lab.power_off(*(host for host in lab.hosts + lab.notaries if host in lab.processes), silent=False)


@scenario(*REPLICAS, hosts=3)
def laggard_of_a_moment_outlives_the_primary(lab, role):
    """The primary dies as the replica steps aside, and as it rejoins."""
    for frozen_s, woken_s in ((0.01, 0), (0.02, 0), (0.05, 0.002), (0.05, 0.01), (0.2, 0.06)):
        hosts = lab.settle()
        sleep(TURN_S)  # the primary learns what is usual
        primary, laggard = hosts[0], hosts[ROLES.index(role)]
        lab.mark.phase(f"primary killed {woken_s} s after the {role} froze for {frozen_s} s", moves=[primary])
        stall(lab, laggard, frozen_s)
        sleep(woken_s)
        lab.kill(primary)
        sleep(OUTLAST_S)
        lab.restore()


@scenario(*REPLICAS, hosts=3)
def laggard_wakes_after_the_primary_died(lab, role):
    """It never heard that it had stepped aside, and lacks replies."""
    for frozen_s in (0.012, 0.016, 0.03, 0.6):
        hosts = learn_what_is_usual(lab)
        primary, laggard = hosts[0], hosts[ROLES.index(role)]
        lab.mark.phase(f"primary killed {frozen_s} s after the {role} was cut off", limit=2, moves=[primary])
        lab.isolate(laggard)
        sleep(frozen_s)
        lab.kill(primary)
        lab.heal()
        sleep(OUTLAST_S)
        lab.restore()


@scenario(*[(seed,) for seed in range(2)], hosts=3, placements=EVERY_ORDER[::2])
def laggards_of_a_moment_take_turns(lab, seed):
    """Each host steps aside as the last rejoins. Then one dies, or all do and etcd goes back."""
    dice = random.Random(lab.options.seed + seed)
    lab.copy_etcd_folders()
    for is_last in (False, False, False, True):
        learn_what_is_usual(lab)
        lab.mark.phase("hosts stall for a moment in turn", limit=LONGER_S, moves="*")
        for host in dice.sample(lab.hosts, 3) * 2:
            stall(lab, host, dice.uniform(0.012, 0.09))
            sleep(dice.choice([0, 0.002, 0.01, 0.03]))
        if is_last:
            cut_all_power(lab)
            lab.roll_etcd_back()
        else:
            WAYS[dice.choice(list(WAYS))](lab, dice.choice(lab.hosts))
            sleep(OUTLAST_S)
        lab.restore()


@scenario(*[(role,) for role in ROLES[:2]], hosts=3)
def power_fails_in_a_takeover(lab, role):
    """The swap that names the successor also sets a witness aside. That role's disk is lost as well."""
    for seconds in (0, 0.004, 0.008, 0.015, 0.03):
        hosts = lab.settle()
        lab.mark.phase(f"power fails {seconds} s after the primary's death", limit=LONGER_S, moves="*")
        lab.kill(hosts[0])
        sleep(seconds)
        cut_all_power(lab)
        lab.wipe(hosts[ROLES.index(role)])
        lab.restore()


@scenario(("at_once",), ("unseen_by_a_gateway",), ("without_etcd",), hosts=3)
def live_primary_is_deposed(lab, how):
    """A firewall refuses the standby's links, as the port of a dead process would."""
    for _ in range(3):
        primary, standby, _ = learn_what_is_usual(lab)
        limit = 1 if how == "at_once" else LONGER_S
        lab.mark.phase(f"the standby is refused, {how}", limit=limit, moves=[primary, standby])
        if how == "unseen_by_a_gateway":
            lab.cut(GATEWAYS[:1], [node for node in lab.nodes if node != primary])
        if how == "without_etcd":
            lab.freeze(*ETCD)
        with lab.refused(standby, primary):
            sleep(OUTLAST_S)
        lab.restore()


@scenario(("witness",), ("standby", "witness"), ("primary",), hosts=3)
def power_fails_slowly(lab, *first):
    """Replies go on while those roles are dark. Then all are, and the last witness's disk is lost."""
    for seconds in (0.012, 0.03, 0.3, 0.8):
        hosts = dict(zip(ROLES, learn_what_is_usual(lab)))
        lab.mark.phase(f"power fails {seconds} s apart", limit=2 * LONGER_S, moves="*")
        for role in first:
            lab.power_off(hosts[role])
            sleep(seconds)
        cut_all_power(lab)
        lab.wipe(hosts["witness" if first == ("primary",) else "primary"])
        lab.restore()
        sleep(1)
        lab.await_nodes()
        lab.must("recover", "--all")
