"""Scenarios for the line that the manual draws at 4 MB/s, between a slow link and one that is only full."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from time import sleep, time

from judge import LONG_S, ROLES
from lab import GATEWAYS
from scenarios import LONGER_S, ONE, WAYS, answer_to, connect, holders, scenario
from shortages import ENTRY_S, SILENT_WAYS, begin_shortage, state_within

HEAVY = 24576  # bytes of noise in a request: about 200 Mbit/s to each replica
SHOW_S = 1  # entries fall 100 ms behind 4 MB/s within 0.3 s at 20 Mbit/s; the rest is for filling queues
RETURN_S = 3  # a jam outlasts its cause by 2 s, and a slow link by 1.6 s; the rest is for the backlog
THIN_S = 4  # in which the manual says that a thin path shows
SERVING = ("protected", "unprotected")
SIX = {"placements": ONE * 6, "idle": [f"w{number}" for number in range(6)]}


def lose(lab, role, victim, way, state, fair=False):
    """Watches for long enough to see the resync that follows compete for the link."""
    lab.mark.phase(f"{role} {way} on that link, while {state}", limit=LONGER_S, moves=[victim])
    lab.mark.demand(silence=LONG_S if state == "protected" else None)
    if fair:
        lab.mark.fair_shares()
    WAYS[way](lab, victim)
    sleep(2)
    lab.mark.phase("the link is wide", limit=LONGER_S, moves=[victim])


def catch_up(lab):
    """Returns once each gateway's backlog is answered."""
    for gateway, port in itertools.product(GATEWAYS, lab.workloads.values()):
        lab.mark.expect("served", answer_to(connect(lab, gateway, port), b"\n") == b"done\n", gateway)


def expect_return(lab):
    since = time()
    state = state_within(lab, RETURN_S)
    lab.mark.expect("protected returns", state == "protected", f"{state} after {time() - since:.2f} s")


@scenario(*[(role, "primary") for role in ROLES], *[(role, role) for role in ROLES[1:]], noise=HEAVY)
def full_and_lost(lab, full, lost):
    """A link of 35 to 150 Mbit/s is full as a host falls silent at `protected`."""
    dice = random.Random(f"{lab.options.seed} {full} {lost}")
    for queues, way in itertools.product((["2ms", "5ms", "20ms"], ["100ms", "500ms"]), SILENT_WAYS):
        lab.settle()
        narrowed, victim = holders(lab, [full, lost])
        rates = [35, 50, 70, 80, 100, 120, 150] if full == "primary" else [35, 40, 50, 70, 100, 150]
        how = f"{dice.choice(rates)}mbit", dice.choice(queues)
        lab.mark.phase(f"the {full}'s link at {how[0]} with a queue of {how[1]}", limit=LONGER_S)
        lab.narrow(narrowed, *how)
        sleep(dice.uniform(0.3, 2))
        lose(lab, lost, victim, way, state_within(lab, 1))
        lab.widen(narrowed)
        lab.await_protected()
        lab.restore()
        catch_up(lab)


@scenario(*[(role,) for role in ROLES], noise=8192, hosts=4)
def slow_link(lab, role):
    dice = random.Random(f"{lab.options.seed} {role}")
    for rates in (["3mbit", "8mbit"], ["14mbit", "20mbit"]):
        _, standby, witness = hosts = lab.settle()
        narrowed, queue = hosts[ROLES.index(role)], dice.choice(["5ms", "20ms", "100ms", "500ms"])
        links = {"standby": f"standby {standby}", "witness": f"witness {witness}"}
        begin_shortage(lab, f"the {role}'s link at {(rate := dice.choice(rates))} with a queue of {queue}")
        lab.narrow(narrowed, rate, queue)
        sleep(SHOW_S)
        with lab.mark.throughout(protected=False, full=links.get(role, "|".join(links.values()))):
            sleep(2.5)
        lab.widen(narrowed)
        expect_return(lab)
        catch_up(lab)


@scenario(("4mbit", "primary"), ("4mbit", "witness"), noise=1024, idle=["w0"], uplink="4Mbit")
@scenario(("16mbit", "primary"), ("16mbit", "witness"), noise=4096, idle=["w0"], uplink="16Mbit")
def slow_uplink(lab, rate, lost):
    """The standby knows its link, so no queue shows. A host is lost as a second surge begins or ends."""
    dice = random.Random(f"{lab.options.seed} {rate} {lost}")
    (victim,) = holders(lab, [lost])
    queue = dice.choice(["20ms", "100ms", "500ms"])
    begin_shortage(lab, f"a surge on the standby's link of {rate} with a queue of {queue}")
    lab.narrow("h2", rate, queue)
    with lab.surge():
        sleep(SHOW_S)
        with lab.mark.throughout(protected=False, full="standby h2"):
            sleep(1.5)
    catch_up(lab)
    if rate == "4mbit":  # the manual calls that thin, with or without load
        thin = report_within(lab, THIN_S, lambda each: "is too thin" in each["reason"])
        lab.mark.expect("the link is named", *thin)
        lab.mark.expect("slow is not protected", state_within(lab, RETURN_S) != "protected")
        lab.widen("h2")
    expect_return(lab)
    lab.narrow("h2", rate, queue)
    with lab.surge():
        sleep(dice.uniform(0, 0.5))
        state = state_within(lab, 0)
        if state == "protected":
            lose(lab, lost, victim, dice.choice(SILENT_WAYS), state)
    if state != "protected":
        lose(lab, lost, victim, dice.choice(SILENT_WAYS), state_within(lab, LONGER_S))
    lab.widen("h2")
    catch_up(lab)


def share(lab, rates, uplink, lost, protected):
    """Six guests surge on their standby's link, and then a host is lost."""
    dice = random.Random(f"{lab.options.seed} {uplink} {lost}")
    (victim,) = holders(lab, [lost])
    queue, rate = dice.choice(["5ms", "20ms", "100ms"]), dice.choice(rates)
    begin_shortage(lab, f"six guests on {rate}, {uplink}, with a queue of {queue}")
    lab.narrow("h2", rate, queue)
    with lab.surge():
        sleep(2 + RETURN_S if protected and uplink == "measured" else SHOW_S)  # measuring takes up to 2 s
        with lab.mark.throughout(protected=protected, full="standby h2"):
            sleep(4)
        lose(lab, lost, victim, dice.choice(SILENT_WAYS), state_within(lab, 1), fair=lost == "primary")
    lab.widen("h2")
    catch_up(lab)


@scenario(("given", "primary"), ("given", "witness"), **SIX, noise=16384, uplink="100Mbit")
@scenario(("measured", "primary"), **SIX, noise=16384)
def small_share(lab, uplink, lost):
    """Each guest wants 2.7 MB/s and gets 2, so none is protected."""
    share(lab, ["100mbit"], uplink, lost, protected=False)


@scenario(("given", "primary"), ("given", "witness"), **SIX, noise=57344, uplink="280Mbit")
@scenario(("measured", "primary"), **SIX, noise=57344)
def enough_share(lab, uplink, lost):
    """Each guest wants 9.5 MB/s and gets 5 to 8, so all stay protected."""
    rates = ["280mbit"] if uplink == "given" else ["280mbit", "340mbit", "400mbit"]
    share(lab, rates, uplink, lost, protected=True)


@scenario(("2ms",), ("5ms",), **SIX, noise=16384)
def shares_of_a_dropping_link(lab, queue):
    """No host is lost, and none has `--uplink`. So short a queue drops packets before it delays them."""
    begin_shortage(lab, f"six guests on 100mbit with a queue of {queue}")
    lab.narrow("h2", "100mbit", queue)
    with lab.surge():
        sleep(2)
        begin_shortage(lab, "the link has been measured")
        lab.mark.fair_shares()
        sleep(4)
        lab.mark.phase("the link is wide", limit=LONGER_S)
    lab.widen("h2")
    catch_up(lab)


def report_within(lab, seconds, wanted):
    """Returns whether a wanted report of the first workload came in time, and the last one."""
    deadline = time() + seconds
    while True:
        reports = lab.status()[:1]
        if (found := any(map(wanted, reports))) or time() > deadline:
            return found, reports
        sleep(0.02)


def move_behind_slow_link(lab, role, hosts, words, moved):
    """The move must be made while the link is slow. The command may then wait for `protected`."""
    dice = random.Random(f"{lab.options.seed} {role} {words[0]}")
    narrowed = hosts[ROLES.index(role)]
    rate, queue = dice.choice(["8mbit", "14mbit", "20mbit"]), dice.choice(["5ms", "20ms", "100ms", "500ms"])
    begin_shortage(lab, f"the {role}'s link at {rate} with a queue of {queue}")
    lab.narrow(narrowed, rate, queue)
    sleep(SHOW_S + dice.random())
    slow = report_within(lab, RETURN_S, lambda each: "is full" in each["reason"])
    lab.mark.expect("the link is named", *slow)
    moves = [hosts[0]] if words[0] == "switchover" or role == "primary" else []
    lab.mark.phase(f"ccr {' '.join(words)} behind that link", limit=2 * LONGER_S, moves=moves)
    lab.mark.demand(silence=ENTRY_S)
    with ThreadPoolExecutor() as pool:
        command = pool.submit(lab.must, *words)
        _, reports = report_within(
            lab, LONGER_S, lambda each: moved(each) or command.done() and not command.result()
        )
        lab.mark.expect("a slow link stops no move", any(map(moved, reports)), reports)
        sleep(1)
        lab.widen(narrowed)
    catch_up(lab)


@scenario(*[(role,) for role in ROLES], noise=4096, hosts=4)
def slow_switchover(lab, role):
    def moved(report):
        return report["primary"] == hosts[1] and report["state"] in SERVING

    hosts = lab.settle()
    move_behind_slow_link(lab, role, hosts, ["switchover", "w0"], moved)


@scenario(*[(role,) for role in ROLES], noise=4096, hosts=4)
def slow_drain(lab, role):
    """The host that is drained is the one behind the link."""

    def moved(report):
        return host not in [report[each] for each in ROLES] and report["state"] in SERVING

    hosts = lab.settle()
    host = hosts[ROLES.index(role)]
    move_behind_slow_link(lab, role, hosts, ["drain", host], moved)
