"""Scenarios for `ccr set` and `ccr rebalance`, which must keep every connection, and finish if run again."""

import contextlib
import random
from collections import Counter

from judge import ROLES
from operations import interrupt, timed
from scenarios import LONGER_S, ONE, answer_to, connect, scenario


def move(hosts):
    return ["set", "w0", *(f"--{role}={host}" for role, host in zip(ROLES, hosts))]


def finish_move(lab, hosts):
    lab.mark.phase(f"a move to {hosts}", moves="*")
    lab.must(*move(hosts))
    found = lab.await_protected()
    lab.mark.expect("the copies are where they were sent", found == hosts, (found, hosts))


@scenario(*[(whom,) for whom in (*ROLES, "all")], noise=4096)
def lost_during_set(lab, whom):
    dice = random.Random(f"{lab.options.seed} {whom}")
    seconds = timed(lambda: finish_move(lab, ["h4", "h5", "h1"]))
    for _ in range(3):
        hosts = dice.sample(lab.hosts, len(ROLES))
        interrupt(lab, dice, whom, seconds, move(hosts))
        finish_move(lab, hosts)


@scenario(*[(whom,) for whom in ("primary", "witness", "all")], hosts=4, placements=ONE * 4)
def lost_during_rebalance(lab, whom):
    for name in lab.workloads:
        lab.must("set", name, f"--unset={','.join(ROLES)}")
    interrupt(lab, random.Random(f"{lab.options.seed} {whom}"), whom, 1, ["rebalance"])
    lab.mark.phase("it is run again", moves="*")
    lab.must("rebalance")
    lab.await_protected()
    counts = Counter(each["primary"] for each in lab.status())
    lab.mark.expect("the hosts are even", set(counts.values()) == {1}, counts)


def serves(lab, port):
    with contextlib.suppress(ConnectionError):
        return bool(answer_to(connect(lab, port=port), b"where\n"))
    return False


@scenario(*[(whom,) for whom in ("primary", "standby", "all")])
def lost_during_set_port(lab, whom):
    """The clients' own port closes first, and they must stay."""
    dice, old = random.Random(f"{lab.options.seed} {whom}"), lab.workloads["w0"]
    for new in (9201, 9202, 9203, old):
        if lab.addresses:
            lab.addresses[new] = lab.addresses[old]
        words = ["set", "w0", f"--port={new}"]
        if interrupt(lab, dice, whom, 0.15, words).returncode:
            lab.must(*words)
        found = (lab.status()[0]["ports"], serves(lab, new), serves(lab, old))
        lab.mark.expect("the ports are those that were set", found == ([new], True, False), (new, found))
        old = new
    lab.mark.phase("a power cut", limit=LONGER_S, moves="*")
    lab.power_off(*lab.hosts)
    lab.restore()
