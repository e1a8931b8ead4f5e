"""Faults under load. Each phase states what the manual allows while it lasts."""

import contextlib
import itertools
import os
import random
import socket
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from judge import ROLES
from lab import ETCD, GATEWAYS, HOST_PORT, Lab

Scenario = namedtuple(
    "Scenario", "play hosts placements noise released idle uplink instrumented ahead manner flags"
)
SCENARIOS = {}

ONE = [("h1", "h2", "h3")]
EVERY_ORDER = list(itertools.permutations(ONE[0]))
LONGER_S = 15  # where the manual promises a pause but no bound: it lists a wait of 5 s
OUTLAST_S = 1.5  # a fault that ended sooner could hide a pause of a second
SILENCE_S = 5  # a gateway that is silent for this long loses its connections
WAYS = {"killed": Lab.kill, "frozen": Lab.freeze, "cut off": Lab.isolate, "without power": Lab.power_off}


def scenario(
    *cases,
    hosts=5,
    placements=ONE,
    noise=512,
    released=None,
    idle=(),
    uplink=None,
    instrumented=False,
    ahead=(),
    manner="first",
    flags=(),
):
    """`uplink` is given to h2, which is the standby in `ONE`. `ahead` has hosts' head starts in seconds.
    `manner` is the guest's argument. `released` names the option whose release the cluster starts with.
    `flags` has further ones for each host."""
    settings = (hosts, placements, noise, released, idle, uplink, instrumented, dict(ahead), manner, flags)

    def register(play):
        for case in cases or [()]:
            name = "-".join([play.__name__, *map(str, case)]).replace("_", "-")
            SCENARIOS[name] = Scenario(lambda lab, case=case: play(lab, *case), *settings)
        return play

    return register


def holders(lab, roles):
    return [lab.await_protected()[ROLES.index(role)] for role in roles]


def come_back(lab):
    """The workload must be protected again without the lost nodes, and their return must not disturb it."""
    sleep(OUTLAST_S)
    lab.settle()
    lab.mark.phase("the lost nodes return")
    lab.restore()
    sleep(OUTLAST_S)
    lab.settle()


@scenario(*[(seed,) for seed in range(3)], placements=EVERY_ORDER[::2])
def chaos(lab, seed):
    dice = random.Random(lab.options.seed + seed)
    for _ in range(3):
        lab.mark.phase("chaos", limit=2 * LONGER_S, moves="*", drops="*")
        for _ in range(10):
            node, other = dice.sample(list(lab.processes), 2)
            roll = dice.random()
            if roll < 0.3 or len(lab.processes) < 6:
                lab.restore()
            elif roll < 0.5:
                lab.cut([node], [other], both_ways=dice.random() < 0.5)
            else:
                fault = dice.choice(list(WAYS.values()))
                fault(lab, dice.choice([host for host in lab.hosts if host in lab.processes] + [node]))
            sleep(dice.choice([0, 0.05, 0.2, 0.5, 1.5]))
        lab.restore()
        sleep(OUTLAST_S)
        lab.settle()
    sleep(6)


@scenario(*itertools.product([3, 4], [0, 0.03, 0.3, 1.2]), hosts=4, placements=EVERY_ORDER)
def power_cut(lab, host_count, gap):
    """Six workloads, placed so that one cut takes the three roles in every order."""
    spare = lab.hosts[host_count:]
    lab.mark.phase("fewer hosts")
    lab.kill(*spare)
    lab.nodes = [node for node in lab.nodes if node not in spare]
    for silent, others in ((False, []), (True, ETCD + GATEWAYS + lab.notaries)):
        lab.mark.phase(
            f"power cut, {'of everything' if others else 'of the hosts'}",
            limit=LONGER_S + 4 * gap,
            moves="*",
            drops=others,
        )
        hosts = lab.hosts[:host_count]
        for group in [[host] for host in hosts] if gap else [hosts]:
            lab.power_off(*group, silent=silent)
            sleep(gap)
        lab.power_off(*others)
        lab.restore()
        lab.settle()
        sleep(OUTLAST_S)


@scenario(*[(seed,) for seed in range(3)], hosts=3, placements=EVERY_ORDER)
def power_flickers(lab, seed):
    """Each cut comes in a random order, before the cluster has recovered from the last."""
    dice = random.Random(lab.options.seed + seed)
    lab.mark.phase("power flickers", limit=4 * LONGER_S, moves="*")
    for _ in range(5):
        for host in dice.sample(lab.hosts, len(lab.hosts)):
            lab.power_off(host, silent=dice.random() < 0.3)
            sleep(dice.choice([0, 0.02, 0.1, 0.7]))
        lab.heal()
        for host in dice.sample(lab.hosts, len(lab.hosts)):
            lab.start(host)
            sleep(dice.choice([0, 0, 0.5]))
        sleep(dice.uniform(3, 5))


@scenario((2,), (10,), hosts=3, noise=8192)
def power_cut_long_after_the_witness(lab, seconds):
    """Meanwhile only the witness on the primary's host keeps replies."""
    for last in ROLES[:2]:
        primary, standby, witness = lab.settle()
        lab.mark.phase("witness without power")
        lab.power_off(witness)
        sleep(seconds)
        lab.mark.phase(f"the others follow, the {last} last", limit=LONGER_S, moves="*")
        for host in (standby, primary) if last == "primary" else (primary, standby):
            lab.power_off(host)
            sleep(1)
        lab.restore()


@scenario(*[(seed,) for seed in range(2)], placements=EVERY_ORDER[::2], noise=4096)
def blips(lab, seed):
    """One fault at a time, each about as long as the timeouts."""
    dice = random.Random(lab.options.seed + seed)
    for _ in range(20):
        lab.settle()
        host = dice.choice([each[role] for each in lab.status() for role in ROLES])
        way, seconds = dice.choice(list(WAYS)), round(dice.uniform(0.1, 0.7), 2)
        lab.mark.phase(f"{host} {way} for {seconds} s", moves=[host])
        WAYS[way](lab, host)
        sleep(seconds)
        lab.restore()
        sleep(0.7)


@scenario(*[(role,) for role in ROLES])
def lose(lab, role):
    for way, fault in WAYS.items():
        hosts = holders(lab, [role])
        lab.mark.phase(f"{role} {way}", moves=hosts)
        fault(lab, *hosts)
        come_back(lab)


@scenario(*itertools.combinations(ROLES, 2))
def lose_both(lab, *roles):
    for way in ("killed", "without power"):
        hosts = holders(lab, roles)
        lab.mark.phase(f"{' and '.join(roles)} {way}", limit=LONGER_S, moves=hosts)
        WAYS[way](lab, *hosts)
        come_back(lab)


@scenario(*[(role,) for role in ROLES[1:]])
def second_fault(lab, role):
    for gap in (0.05, 0.22, 0.3):
        first, second = holders(lab, ["primary", role])
        lab.mark.phase(f"primary without power, and {role} {gap} s later", limit=LONGER_S, moves="*")
        lab.power_off(first)
        sleep(gap)
        lab.power_off(second)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()
        sleep(0.5)


@scenario()
def primary_dies_as_soon_as_protected(lab):
    for way in ["killed", "without power"] * 6:
        primary = lab.await_protected()[0]
        lab.mark.phase(f"primary {way}", moves=[primary])
        WAYS[way](lab, primary)
        sleep(0.3)
        lab.await_protected()
        lab.restore()


@scenario(*itertools.permutations(ROLES, 2), hosts=4)
def during_resync(lab, lost, then):
    """A narrow link to the spare host makes the resync last. Then one of the other two loses power."""
    sleep(2)
    first, second = holders(lab, [lost, then])
    (spare,) = set(lab.hosts) - set(lab.await_protected())
    lab.narrow(spare, "20mbit")
    lab.mark.phase(f"{lost} killed", moves=[first])
    lab.kill(first)
    sleep(1)
    lab.mark.expect("a resync is reported", lab.status()[0]["resync"], lab.status())
    lab.mark.phase(f"{then} without power during the resync", limit=LONGER_S, moves="*")
    lab.power_off(second)
    sleep(0.5)
    lab.widen(spare)
    sleep(2)
    lab.restore()


@scenario(("standby",), ("witness",), hosts=4)
def lose_during_its_resync(lab, role):
    sleep(2)
    for way in ("killed", "without power"):
        (old,) = holders(lab, [role])
        (spare,) = set(lab.hosts) - set(lab.await_protected())
        lab.mark.phase(f"the new {role} {way} during its resync")
        lab.narrow(spare, "20mbit")
        lab.kill(old)
        sleep(1)
        WAYS[way](lab, spare)
        sleep(OUTLAST_S)
        lab.widen(spare)
        lab.restore()
        lab.settle()


@scenario(
    *itertools.product(["standby", "witness", "gateway"], ["etcd"]),
    ("standby", "witness"),
    ("standby", "gateways"),
    ("standby", "disk"),
    ("standby", "guest"),
)
def primary_dies_after_losing(lab, who, what):
    """If `protected` is still claimed after a quiet fault, the primary's death must be invisible."""
    primary, standby, witness = lab.await_protected()
    node = {"standby": standby, "witness": witness, "gateway": "g1"}[who]
    lab.mark.phase(f"{who} loses its {what}")
    with contextlib.ExitStack() as stack:
        if what == "disk":
            stack.enter_context(lab.stalled_disk(node))
        elif what == "guest":
            lab.kill_guests(node)
        else:
            lab.cut([node], {"etcd": ETCD, "witness": [witness], "gateways": GATEWAYS}[what])
        sleep(7 if what == "etcd" else 3)
        state = lab.status()[0]["state"]
        allowed = {} if state == "protected" else {"limit": LONGER_S}
        lab.mark.phase(f"primary without power while {state}", moves="*", **allowed)
        lab.power_off(primary)
        sleep(8)
    lab.restore()
    sleep(1)


@scenario((), ("briefly",))
def primary_dies_after_losing_standby_gateway(lab, briefly=False):
    """If `protected` is still claimed, the death must be invisible. If status warns of the gateway instead,
    only that gateway's clients may wait, and they may be reset only once it has been silent for 5 s."""
    primary, standby, _ = lab.await_protected()
    lab.mark.phase("standby loses its gateway")
    lab.cut([standby], ["g1"])
    sleep(3)
    report = lab.status()[0]
    warning = f"gateway cannot reach standby {standby}"
    warned = report["state"] == "unprotected" and warning in report["reason"]
    cut_s = 3 if briefly else 8
    allowed = {"limit": LONGER_S, "slow": ["g1"]} if warned else {}
    lab.mark.phase(f"primary without power while {report['state']}", moves="*", **allowed)
    lab.power_off(primary)
    sleep(min(cut_s, SILENCE_S))
    if warned and cut_s > SILENCE_S:
        lab.mark.phase("the gateway has been silent for 5 s", moves="*", drops=["g1"], **allowed)
    sleep(max(cut_s - SILENCE_S, 0))
    lab.restore()
    sleep(4)


@scenario(*itertools.combinations(ROLES, 2))
def cut_link(lab, *roles):
    for order, both_ways in ((roles, True), (roles, False), (roles[::-1], False)):
        sender, receiver = holders(lab, order)
        lab.mark.phase(f"{order[0]} cut from {order[1]}, {'both ways' if both_ways else 'one way'}")
        lab.cut([sender], [receiver], both_ways)
        sleep(3)
        lab.heal()
        sleep(1)
        lab.settle()


@scenario(("etcd",), ("gateways",), ("replicas",))
def primary_cut_from(lab, whom):
    """The fault outlasts the limit, so service must return while it holds."""
    for both_ways in (True, False):
        primary, *replicas = lab.settle()
        others, limit = {"etcd": (ETCD, 1), "gateways": (GATEWAYS, 8), "replicas": (replicas, 1)}[whom]
        lab.mark.phase(
            f"primary cut from {whom}",
            limit=limit,
            moves=[] if whom == "etcd" else [primary],
            drops=GATEWAYS if whom == "gateways" else [],
        )
        lab.cut([primary], others, both_ways)
        sleep(max(limit + 1, 6))
        lab.heal()
        sleep(1)


@scenario(("alone", 0), ("dies", 0.2), ("leader", 0.7))
def deaf(lab, then, gap):
    """The primary hears nothing, which looks like a full link. Then it, or etcd's leader, may lose power."""
    for _ in range(3):
        primary, leader = lab.settle()[0], lab.etcd_leader()
        lab.mark.phase(f"primary hears nothing, {then} {gap}", moves=[primary])
        lab.cut(lab.nodes, [primary], both_ways=False)
        sleep(gap)
        if then != "alone":
            lab.power_off(primary if then == "dies" else leader)
        come_back(lab)


@scenario(("full",), ("stalled",))
def witness_disk(lab, way):
    fault = lab.full_disk if way == "full" else lab.stalled_disk
    witness = lab.await_protected()[2]
    lab.mark.phase(f"witness's disk {way}")
    with fault(witness):
        sleep(8)
        lab.mark.expect("a witness without a disk is replaced", lab.settle()[2] != witness)
    primary, _, witness = lab.settle()
    lab.mark.phase(f"witness killed while the primary's disk is {way}")
    with fault(primary):
        lab.kill(witness)
        come_back(lab)


@scenario(hosts=3, noise=4096)
def every_disk_full(lab):
    """Replies are held while no disk can keep them, and only for that long."""
    lab.mark.phase("every disk full", limit=2 * LONGER_S)
    with contextlib.ExitStack() as stack:
        for host in lab.hosts:
            stack.enter_context(lab.full_disk(host))
        lab.await_no_disk()
        sleep(0.5)
        lab.mark.phase("no disk has room", limit=LONGER_S)
        lab.mark("no replies")
        sleep(3)
        lab.await_no_disk()
        lab.mark.phase("room is made", limit=LONGER_S)
        lab.mark.demand(silence=SILENCE_S)
    lab.settle()
    lab.mark.phase("power cut once there is room", limit=LONGER_S, moves="*")
    lab.power_off(*lab.hosts)
    lab.restore()


@scenario(hosts=3)
def witness_returns_with_bad_disk(lab):
    for way in ("empty", "old", "damaged"):
        witness = lab.settle()[2]
        lab.mark.phase(f"witness returns with its disk {way}")
        lab.copy_disk(witness, "old")
        sleep(1)
        lab.settle()
        lab.kill(witness)
        if way == "damaged":
            for path in (lab.scratch / witness).rglob("*"):
                if path.is_file() and path.name.startswith(("image", "log-")):
                    with open(path, "r+b") as file:
                        file.seek(path.stat().st_size // 3)
                        file.write(os.urandom(8192))
        elif way == "old":
            lab.swap_disk(witness, "old")
        else:
            lab.wipe(witness)
        lab.start(witness)
        sleep(0.5)
        lab.settle()
    lab.mark.phase("only that disk is left", limit=LONGER_S, moves="*")
    lab.power_off(*lab.hosts)
    lab.restore()


@scenario(("found",), ("lost",), hosts=3)
def rolled_back_disk_and_the_good_one(lab, fate):
    """Both witnesses go back. With no good disk, `--force` forks the history, as the judge must say."""
    primary, _, witness = lab.settle()
    for host in (primary, witness):
        lab.copy_disk(host, f"other-{host}")
    sleep(0.3)
    lab.mark.phase("every host killed, and two disks put back", limit=2 * LONGER_S, moves="*", drops="*")
    lab.freeze(*lab.hosts)
    lab.kill(*lab.hosts)
    for host in (primary, witness):
        lab.swap_disk(host, f"other-{host}")
    lab.restore()
    sleep(8)
    lab.mark.expect("a rolled-back disk is refused", lab.status()[0]["state"] == "down", lab.status())
    if fate == "found":
        lab.kill(*lab.hosts)
        lab.swap_disk(witness, f"other-{witness}")
        lab.restore()
        sleep(1)
    lab.must("recover", "w0", "--force", "--yes")
    lab.settle()
    sleep(OUTLAST_S)


@scenario()
def etcd_down(lab):
    lab.mark.phase("etcd down")
    lab.kill(*ETCD)
    sleep(12)
    lab.restore()
    sleep(2)
    primary = lab.settle()[0]
    lab.mark.phase("primary killed while etcd is down for 3 s", limit=3 + 1 + 4, moves=[primary])
    lab.kill(*ETCD, primary)
    sleep(3)
    lab.start(*ETCD)
    come_back(lab)


@scenario()
def etcd_starts_last(lab):
    """The daemons wait for it: first with no member, and then with one that has no majority."""
    lab.mark.phase("power cut, and etcd starts last", limit=2 * LONGER_S, moves="*", drops="*")
    lab.power_off(*lab.nodes)
    lab.heal()
    lab.start(*lab.hosts, *GATEWAYS)
    sleep(5)
    lab.start(ETCD[0])
    sleep(8)
    lab.restore()
    lab.await_nodes()


@scenario()
def primary_and_etcd_leader(lab):
    for way, fault in WAYS.items():
        primary, leader = lab.settle()[0], lab.etcd_leader()
        lab.mark.phase(f"primary and etcd's leader {way}", moves=[primary])
        fault(lab, primary, leader)
        come_back(lab)


@scenario(("restored",), ("restored_in_a_power_cut",), ("wiped",))
def etcd(lab, way):
    """The backup names a primary and a witness that have since been replaced, and whose hosts come back."""
    lab.back_up_etcd()
    for role in ("witness", "primary"):
        hosts = holders(lab, [role])
        lab.mark.phase(f"{role} killed after the backup", moves=hosts)
        lab.kill(*hosts)
        sleep(OUTLAST_S)
        lab.settle()
    lab.mark.phase(f"etcd {way}", limit=2 * LONGER_S, moves="*")
    if "power" in way:
        lab.power_off(*(host for host in lab.hosts if host in lab.processes))
    lab.replace_etcd(from_backup=way != "wiped")
    lab.restore()
    sleep(7)
    lab.await_nodes()
    lab.must("recover", "--all")
    lab.settle()
    sleep(OUTLAST_S)


@scenario()
def gateway_lost(lab):
    lab.mark.phase("a gateway frozen for 2 s", limit=3, slow=["g1"])
    lab.freeze("g1")
    sleep(2)
    lab.wake("g1")
    sleep(1)
    lab.mark.phase("a gateway frozen for 7 s", limit=8, drops=["g1"], slow=["g1"])
    lab.freeze("g1")
    sleep(7)
    lab.wake("g1")
    sleep(2)
    lab.mark.phase("a gateway killed", drops=["g2"])
    lab.kill("g2")
    come_back(lab)
    primary = lab.settle()[0]
    lab.mark.phase("a gateway and the primary killed", moves=[primary], drops=["g1"])
    lab.kill("g1", primary)
    come_back(lab)
    primary = lab.settle()[0]
    lab.mark.phase("a gateway and the primary frozen", limit=4, moves=[primary], slow=["g2"])
    lab.freeze("g2", primary)
    sleep(2)
    lab.restore()
    sleep(1)


@scenario()
def switchover(lab):
    for _ in range(60):
        lab.mark.phase("switchover", moves=holders(lab, ["primary"]))
        lab.must("switchover", "w0")


@scenario(*[(role,) for role in ROLES])
def killed_during_switchover(lab, role):
    for gap in (0.02, 0.03, 0.04, 0.06, 0.09):
        lab.settle()
        (host,) = holders(lab, [role])
        lab.mark.phase(f"{role} killed {gap} s into a switchover", limit=LONGER_S, moves="*")
        with ThreadPoolExecutor() as pool:
            pool.submit(lab.ccr, "switchover", "w0")
            sleep(gap)
            lab.kill(host)
            sleep(0.5)
        lab.restore()


def connect(lab, node="g1", port=None):
    """A workload's address, if it has one, takes the place of any gateway."""
    port = port or lab.workloads["w0"]
    address = str(lab.addresses[port].ip) if node in GATEWAYS and port in lab.addresses else lab.address[node]
    return socket.create_connection((address, port), timeout=lab.patience)


def answer_to(connection, request):
    with connection, contextlib.suppress(ConnectionError):
        connection.sendall(request)
        return connection.recv(100)
    return b""


@scenario()
def guest_misbehaves(lab):
    for request, limit, answer in (
        ("crash", 1, b""),
        ("hang", 2 * 2 + 1.5, b""),
        ("dirty", 1, b"done\n"),
        ("heap", 1, b"done\n"),
        ("crash", 1, b""),
    ):
        lab.mark.phase(f"guest: {request}", limit=limit, moves=[] if answer else "*")
        got = answer_to(connect(lab), request.encode() + b"\n")
        lab.mark.expect("only a fatal request closes its connection", got == answer, f"{request}: {got}")
        sleep(OUTLAST_S)
        lab.settle()
        lab.mark.expect("a crash is reported", answer or lab.status()[0]["crash"], request)


@scenario(*[(role,) for role in ROLES], instrumented=True)
def instrumented_guest_crashes(lab, role):
    """Each crash spoils every block, by all kinds of store. Some follow a large epoch, or meet a fault."""
    dice = random.Random(f"{lab.options.seed} {role}")
    for requests in (b"crash\n", b"dirty\ncrash\n", b"heap\ncrash\n"):
        lab.mark.phase(f"guest: {requests}", limit=LONGER_S, moves="*")
        answer_to(connect(lab), requests)
        sleep(0.5)
        host, way = lab.settle()[ROLES.index(role)], dice.choice(list(WAYS))
        lab.mark.phase(f"{role} {way} as the guest crashes", limit=LONGER_S, moves="*")
        with connect(lab) as connection:
            connection.sendall(requests)
            sleep(dice.uniform(0, 0.1))
            WAYS[way](lab, host)
            sleep(OUTLAST_S)
        lab.restore()
        lab.settle()


@scenario(hosts=4, placements=EVERY_ORDER[::2], noise=4096, instrumented=True)
def instrumented_blips(lab):
    blips(lab, 2)


@scenario()
def bad_clients(lab):
    lab.mark.phase("garbage on the hosts' ports")
    for host, garbage in itertools.product(
        lab.hosts, (os.urandom(1 << 16), b"\xff" * 4096, b"GET / HTTP/1.0\r\n" * 9)
    ):
        with connect(lab, host, HOST_PORT) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(garbage)
            while connection.recv(4096):
                pass
    wrong = lab.scratch / "wrong-secret"
    wrong.write_bytes(os.urandom(32))
    done = lab.ccr("delete", "w0", "--yes", "--secret-file", wrong)
    lab.mark.expect("a wrong secret is refused", done.returncode == 1, done.stderr)
    lab.mark.phase("a client never reads")
    dropped = False
    with connect(lab) as connection:
        try:
            for _ in range(300):
                connection.sendall(b"flood\n")
                sleep(0.03)
        except ConnectionError:
            dropped = True
    lab.mark.expect("a client that never reads is dropped", dropped)
    lab.mark.expect("bounded memory", lab.peak_memory_mib("g1") < 256, lab.peak_memory_mib("g1"))


@scenario(*itertools.product(ROLES, ["20ms", "500ms"]), noise=8192, hosts=3)
def narrow_link(lab, role, queue):
    """The guest writes about 60 Mbit/s of noise."""
    primary, host = holders(lab, ["primary", role])
    lab.mark.phase(f"the {role}'s link at a tenth of the need", limit=LONGER_S)
    lab.narrow(host, "6mbit", queue)
    sleep(10)
    lab.widen(host)
    sleep(3)
    lab.mark.expect("bounded memory", lab.peak_memory_mib(primary) < 512, lab.peak_memory_mib(primary))
    primary, host = holders(lab, ["primary", role])
    lab.mark.phase("primary killed behind that link", limit=LONGER_S, moves=[primary])
    lab.narrow(host, "6mbit", queue)
    sleep(2)
    lab.kill(primary)
    sleep(3)
    lab.widen(host)
    lab.restore()
    sleep(3)


@scenario(("20ms",), ("500ms",), noise=4096, hosts=4, placements=EVERY_ORDER)
def narrow_shared_link(lab, queue):
    """The host has two copies in each role, which need about 25 Mbit/s each way."""
    lab.mark.phase("a host's link at a tenth of the need", limit=LONGER_S)
    lab.narrow("h1", "2500kbit", queue)
    sleep(10)
    lab.widen("h1")
    sleep(3)


@scenario(hosts=3)
def memory_returns(lab):
    """Each host resyncs or is resynced, and merges. Then it has 10 s to shrink to what the manual gives."""
    for role in ROLES[1:]:
        (host,) = holders(lab, [role])
        lab.mark.phase(f"large epochs, and the {role} killed")
        for _ in range(4):
            answer_to(connect(lab), b"dirty\n")
        lab.kill(host)
        sleep(OUTLAST_S)
        lab.start(host)
        lab.settle()
    lab.mark.phase("large epochs, then calm")
    for _ in range(4):
        answer_to(connect(lab), b"dirty\n")
    sizes = {host: [] for host in lab.hosts}
    for _ in range(24):
        sleep(0.5)
        for host in lab.hosts:
            sizes[host].append(lab.process_figure(host, "RssAnon") // 1024)
    for host, mib in sizes.items():
        threads = lab.process_figure(host, "Threads")
        lab.mark.expect("memory returns", min(mib) <= 20 + 2 * threads, f"{host}, {threads} threads: {mib}")


@scenario()
def calm(lab):
    sleep(10)
