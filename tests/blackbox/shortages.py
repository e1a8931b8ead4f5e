"""Scenarios for what the manual says of full links and of pulses."""

import itertools
import os
import random
from time import sleep, time

import datagrams
from judge import LONG_S, ROLES
from scenarios import EVERY_ORDER, LONGER_S, ONE, OUTLAST_S, WAYS, come_back, holders, scenario

ENTRY_S = 5  # stricter than the manual, which lets an entry take 10 s on a jammed link
SILENT_WAYS = ("frozen", "without power")


def begin_shortage(lab, what, prompt=()):
    lab.mark.phase(what, limit=LONGER_S)
    lab.mark.demand(silence=ENTRY_S, kept=True, prompt=prompt)


def shortage(lab, host, rate, queue, seconds, wide=None, prompt=()):
    """Replies may be late, but they keep coming, and no copy is lost or replaced."""
    begin_shortage(lab, f"{host}'s link at {rate} with a queue of {queue}", prompt)
    lab.narrow(host, rate, queue)
    if wide:
        lab.open_one_way(host, wide)
    sleep(seconds)
    lab.widen(host)
    sleep(3)


@scenario(
    ("2mbit", "5ms"),
    ("2mbit", "2s"),
    ("4mbit", "150ms"),
    ("10mbit", "1s"),
    ("3mbit", "300ms", "in"),
    ("3mbit", "300ms", "out"),
    noise=4096,
    hosts=4,
    placements=EVERY_ORDER,
)
def short_shared(lab, rate, queue, only=None):
    shortage(lab, "h1", rate, queue, 8, wide={"in": "out", "out": "in"}.get(only))


@scenario(*[(role,) for role in ROLES], noise=4096, hosts=4)
def short_alone(lab, role):
    """No other workload's heartbeats can show that the link is full."""
    shortage(lab, *holders(lab, [role]), "3mbit", "400ms", 8)


@scenario(("primary",), ("standby",), noise=16384, hosts=4, placements=ONE * 2, idle=["w1"])
def short_beside_idle(lab, role):
    """With 10 Mbit/s for each dense guest, the idle one must not feel its neighbour."""
    (host,) = holders(lab, [role])
    shortage(lab, host, "20mbit", "200ms", 5, prompt=["w1"])
    lab.settle()
    shortage(lab, host, "3mbit", "500ms", 7)


@scenario((0,), (1,), noise=4096, hosts=4, placements=EVERY_ORDER[::2])
def short_again_and_again(lab, seed):
    dice = random.Random(lab.options.seed + seed)
    begin_shortage(lab, "links shrink and recover")
    for _ in range(9):
        host = dice.choice(ONE[0])
        how = f"{dice.randint(2, 8)}mbit", dice.choice(["20ms", "100ms", "500ms"])
        lab.mark("narrow", node=host, how=how)
        lab.narrow(host, *how)
        sleep(dice.uniform(0.2, 2.5))
        lab.widen(host)
        sleep(dice.choice([0.05, 0.5, 2]))
    sleep(3)


def state_within(lab, seconds):
    """Returns as soon as status says `protected` of every workload."""
    deadline = time() + seconds
    while True:
        states = [each["state"] for each in lab.status()] or ["unknown"]
        others = [state for state in states if state != "protected"]
        if not others or time() > deadline:
            return others[0] if others else "protected"
        sleep(0.01)


@scenario(
    *[(role, "primary") for role in ROLES],
    *[(short, role) for role in ROLES[1:] for short in ("primary", role)],
    noise=4096,
)
def short_and_lost(lab, short, lost):
    """One host's link is short, and one falls silent at the first `protected`, during that or after it."""
    dice = random.Random(f"{lab.options.seed} {short} {lost}")
    for when, way in itertools.product(("during", "after"), SILENT_WAYS):
        lab.settle()
        narrowed, victim = holders(lab, [short, lost])
        how = dice.choice(["3mbit", "8mbit", "20mbit"]), dice.choice(["20ms", "100ms", "500ms"])
        lab.mark.phase(f"the {short}'s link at {how[0]} with a queue of {how[1]}", limit=LONGER_S)
        lab.narrow(narrowed, *how)
        sleep(dice.uniform(0.3, 2))
        if when == "after":
            lab.widen(narrowed)
        state = state_within(lab, 2)
        lab.mark.phase(f"{lost} {way} {when} it, while {state}", limit=LONGER_S, moves=[victim])
        lab.mark.demand(silence=LONG_S if state == "protected" else None)
        WAYS[way](lab, victim)
        sleep(OUTLAST_S)
        lab.mark.phase("the link is wide", limit=LONGER_S, moves=[victim])
        if when == "during":
            lab.widen(narrowed)
        lab.await_protected()
        lab.restore()
        sleep(0.5)


@scenario(noise=4096)
def udp_blocked(lab):
    """Only a full link may cost more without pulses."""
    with lab.blocked("udp", lab.hosts):
        for role in ROLES:
            hosts = holders(lab, [role])
            lab.mark.phase(f"{role} without power", moves=hosts)
            lab.power_off(*hosts)
            come_back(lab)
        (primary,) = holders(lab, ["primary"])
        lab.mark.phase("the primary's link at 3mbit", limit=LONGER_S, moves=[primary])
        lab.narrow(primary, "3mbit", "500ms")
        sleep(5)
        lab.widen(primary)
        sleep(2)
        lab.settle()


@scenario(*[(role,) for role in ROLES])
def tcp_blocked(lab, role):
    """Pulses get through, but they must not keep a host that can do no work."""
    for _ in range(2):
        hosts = holders(lab, [role])
        lab.mark.phase(f"only UDP reaches the {role}", moves=hosts)
        with lab.blocked("tcp", hosts):
            lab.mark("down", node=hosts[0])
            sleep(4)
            lab.mark("up", node=hosts[0])
        sleep(1)
        lab.settle()


def pulses_of_a_shortage(lab, secret):
    with datagrams.recorded(primary := lab.settle()[0]) as seen:
        shortage(lab, primary, "4mbit", "400ms", 3)
    good = sum(datagrams.is_signed(secret, each.payload) for each in seen)
    lab.mark.expect("pulses are signed with the secret", 0 < good == len(seen), f"{good} of {len(seen)}")
    lab.settle()
    return seen


@scenario(*[(role,) for role in ROLES[:2]], noise=4096)
def pulses_replayed(lab, role):
    """Old pulses say that the link is full, and old echoes that a replica lives."""
    seen = pulses_of_a_shortage(lab, (lab.scratch / "secret").read_bytes())
    if not seen:
        return
    with datagrams.replayed(seen, random.Random(lab.options.seed)):
        lab.mark.phase("old and spoilt datagrams")
        lab.mark.demand(kept=True)
        sleep(3)
        hosts = holders(lab, [role])
        lab.mark.phase(f"{role} without power among them", moves=hosts)
        lab.power_off(*hosts)
        come_back(lab)


@scenario(noise=4096)
def secret_changes(lab):
    """The manual's three steps during a shortage. Then pulses and a failover must work under the new one."""
    current, coming, old = (lab.scratch / f"secret{suffix}" for suffix in ("", ".next", ".old"))
    secret, primary = os.urandom(32), lab.settle()[0]
    begin_shortage(lab, "the secret changes behind a short link")
    lab.narrow(primary, "4mbit", "400ms")
    sleep(1.5)
    coming.touch(0o600)
    coming.write_bytes(secret)
    sleep(1.5)
    os.link(current, old)
    coming.rename(current)
    sleep(1.5)
    old.unlink()
    sleep(1.5)
    lab.widen(primary)
    sleep(3)
    pulses_of_a_shortage(lab, secret)
    lab.mark.phase("primary without power", moves=[primary])
    lab.power_off(primary)
    come_back(lab)
