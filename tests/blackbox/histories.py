"""Scenarios in which an older history is at hand: in etcd, on a disk, on former hosts or in a laggard."""

import itertools
import random
from time import sleep

from judge import LONG_S, NOTICE_S, ROLES
from keeping import power_cut
from lab import ETCD, GATEWAYS, Lab
from scenarios import EVERY_ORDER, LONGER_S, OUTLAST_S, WAYS, come_back, scenario

TURN_S = 3  # either witness has had its turn at a restore by then
ETCD_FATES = {
    "lost": lambda lab: lab.replace_etcd(from_backup=False),
    "restored": lambda lab: lab.replace_etcd(from_backup=True),
    "rolled_back": Lab.roll_etcd_back,
}
DISK_FATES = {
    "wiped": Lab.wipe,
    "stopped": Lab.remount,
    "rolled_back": lambda lab, host: lab.swap_disk(host, "old"),
}


def back_up_etcd_both_ways(lab):
    lab.back_up_etcd()
    lab.copy_etcd_folders()


def hosts_with_copies(lab):
    return {host for each in lab.status() for host in (each["primary"], each["standby"], *each["witnesses"])}


def leave_a_host(lab, dice, spared):
    host = dice.choice(sorted(hosts_with_copies(lab) - {spared, None}))
    lab.mark.phase(f"{host} without power after the backups", moves=[host])
    lab.power_off(host)
    sleep(OUTLAST_S)
    lab.await_protected()
    return host


def give_a_turn(lab, hosts):
    """Those hosts may go on or wait. The record shows whether they went on from too little."""
    lab.heal()
    lab.start(*(node for node in [*hosts, *GATEWAYS] if node not in lab.processes))
    sleep(1)
    done = lab.ccr("recover", "--all", extra_s=2 * TURN_S - lab.patience)  # it may await `protected`
    lab.mark("recover", hosts=hosts, said=done.stdout + done.stderr)
    sleep(OUTLAST_S)
    lab.power_off(*hosts)


@scenario(*itertools.product(ETCD_FATES, DISK_FATES), hosts=6, placements=EVERY_ORDER[::2])
def all_at_once(lab, etcd, disk):
    """Promise 1. The host with the bad disk dies a moment before the rest, so swaps may be half signed."""
    dice = random.Random(f"{lab.options.seed} {etcd} {disk}")
    faulty = dice.choice(lab.hosts[:4])
    back_up_etcd_both_ways(lab)
    lab.mark.phase(f"the disk of {faulty} is copied, or stops")
    lab.copy_disk(faulty, "old")
    if disk == "stopped":
        lab.stop_disk(faulty)
    sleep(OUTLAST_S)
    lab.await_protected()
    former = [leave_a_host(lab, dice, faulty) for _ in range(1 if disk == "stopped" else 2)]
    if disk == "rolled_back" and dice.random() < 0.5:
        lab.copy_disk(faulty, "old")
        lab.await_protected()

    gateways = dice.choice([[], GATEWAYS, GATEWAYS])
    lab.mark.phase(f"etcd {etcd}, and {faulty}'s disk {disk}", limit=4 * LONGER_S, moves="*", drops="*")
    lab.kill(faulty)
    sleep(dice.choice([0, 0, 0.005, 0.1]))
    lab.power_off(*(host for host in lab.hosts if host in lab.processes), *gateways, silent=False)
    DISK_FATES[disk](lab, faulty)
    ETCD_FATES[etcd](lab)
    stale = [faulty, *former]
    others = [host for host in lab.hosts if host not in stale]
    give_a_turn(lab, stale + dice.sample(others, dice.randrange(2)))
    give_a_turn(lab, [faulty, *dice.sample(former + others, dice.randint(3, 4))])
    lab.restore()
    if etcd == "lost":
        sleep(1)
        lab.await_nodes()
        lab.must("recover", "--all")
    lab.settle()
    sleep(OUTLAST_S)


@scenario(("restored",), ("rolled_back",), placements=EVERY_ORDER[::2])
def etcd_goes_back_unaided(lab, fate):
    """Clients notice nothing, the former primary's host deposes nobody, and a failover works afterwards."""
    back_up_etcd_both_ways(lab)
    lab.await_protected()
    lab.mark.phase("h1 frozen after the backup", moves=["h1"])
    lab.freeze("h1")
    sleep(OUTLAST_S)
    lab.await_protected()
    lab.mark.phase(f"etcd {fate}")
    ETCD_FATES[fate](lab)
    lab.restore()
    sleep(TURN_S)
    primary = lab.settle()[0]
    lab.mark.phase("primary killed", moves=[primary])
    lab.kill(primary)
    come_back(lab)


def make_it_lag(lab, role, hosts=None):
    """Returns the primary's host and the laggard's, which only that one cannot reach."""
    hosts = hosts or lab.settle()
    primary, laggard = hosts[0], hosts[ROLES.index(role)]
    lab.mark.phase(f"the {role} is cut from the primary")
    lab.cut([primary], [laggard])
    sleep(OUTLAST_S)
    seen = [(each["state"], each["lagging"]) for each in lab.status()]
    lab.mark.expect("a laggard is reported", seen == [("unprotected", [laggard])], seen)
    return primary, laggard


@scenario(*[(role,) for role in ROLES[1:]], hosts=3, noise=4096)
def laggard_outlives_the_primary(lab, role):
    for way in ("killed", "without power"):
        primary, _ = make_it_lag(lab, role)
        lab.mark.phase(f"primary {way} while the {role} lags", limit=2 * LONG_S, moves=[primary])
        WAYS[way](lab, primary)
        sleep(TURN_S)
        lab.mark.phase("the lost nodes return")
        lab.restore()


@scenario(*[(role,) for role in ROLES[1:]], hosts=3, noise=32768)
def laggard_outlasts_the_log(lab, role):
    """The guest writes more than is kept for it, and then the primary dies."""
    primary, laggard = make_it_lag(lab, role)
    lab.await_report("a laggard that lacks too much is dropped", lambda each: laggard not in each["lagging"])
    lab.mark.phase(f"primary killed, and the {role} lacks too much", limit=LONGER_S, moves=[primary])
    lab.kill(primary)
    sleep(TURN_S)
    lab.restore()
    lab.settle()


def expect_silence_for(lab, hosts):
    lab.mark.phase(f"it waits for {hosts}", limit=2 * LONGER_S, moves="*")
    lab.mark("no replies")
    lab.await_report("the awaited hosts are named", lambda each: set(each["awaited"]) == set(hosts))


def expect_wait_for(lab, hosts):
    expect_silence_for(lab, hosts)
    done = lab.ccr("recover", "w0")
    refuses = done.returncode == 1 and all(host in done.stderr for host in hosts)
    lab.mark.expect("the awaited hosts are named", refuses, done.stdout + done.stderr)
    sleep(TURN_S)
    lab.mark.phase("they return", limit=2 * LONGER_S, moves="*")
    lab.restore()
    lab.settle()
    sleep(OUTLAST_S)


@scenario(("without_its_log",), ("with_its_log",), hosts=3)
def laggard_is_in_sync_by_an_old_etcd(lab, log):
    """It is of use only with the stopgap log on the standby's disk, and then only to `ccr recover`."""
    lab.copy_etcd_folders()
    primary, _ = make_it_lag(lab, "witness")
    power_cut(lab, "a power cut, and etcd goes back", others=GATEWAYS + lab.notaries)
    lab.roll_etcd_back()
    if log == "without_its_log":
        for path in lab.scratch.glob("*/ccr/stopgaps/*"):
            path.unlink()
    lab.heal()
    lab.start(*(node for node in lab.nodes if node not in [primary, *ETCD]))
    if log == "without_its_log":
        return expect_wait_for(lab, [primary])
    expect_silence_for(lab, [primary])
    sleep(TURN_S)
    lab.mark.phase("it is recovered without that host", limit=2 * LONGER_S, moves="*")
    lab.must("recover", "w0")
    sleep(OUTLAST_S)
    lab.restore()


@scenario(*[(seed,) for seed in range(2)], hosts=3, placements=EVERY_ORDER[::2], noise=4096)
def laggards_take_turns(lab, seed):
    """Each host lags before the last has rejoined. Power then fails at any point of that."""
    dice = random.Random(lab.options.seed + seed)
    for _ in range(2):
        lab.mark.phase("hosts and disks stall in turn", limit=LONGER_S, moves="*")
        for host in dice.choices(lab.hosts, k=6):
            seconds = dice.uniform(0.4, 1.2)
            if dice.random() < 0.5:
                with lab.stalled_disk(host):
                    sleep(seconds)
            else:
                WAYS[dice.choice(["frozen", "cut off"])](lab, host)
                sleep(seconds)
                lab.restore()
            sleep(dice.choice([0, 0.1, 0.4]))
        lab.power_off(*lab.hosts, *lab.notaries, silent=False)
        lab.restore()
        lab.settle()


@scenario()
def quorum_is_lost(lab):
    primary, *replicas = lab.settle()
    lost = [host for host in lab.hosts if host not in replicas]
    lab.mark.phase("the primary and two more notaries without power", limit=2 * LONGER_S, moves=[primary])
    lab.power_off(*lost)
    sleep(NOTICE_S)
    expect_wait_for(lab, lost)


@scenario(hosts=3)
def quorum_has_just_restarted(lab):
    """`protected` must cover the primary's death, whatever has become of the other notaries."""
    for wipes in (False, True, False, True):
        lab.mark.phase(f"two notaries restart{', one of them wiped' * wipes}")
        lab.power_off(*lab.notaries, silent=False)
        if wipes:
            lab.wipe(lab.notaries[0])
        sleep(LONG_S)
        lab.restore()
        primary = lab.await_protected()[0]
        lab.mark.phase("primary without power", moves=[primary])
        lab.power_off(primary)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()
        sleep(LONG_S)


@scenario(("notaries",), ("all",))
def copies_are_cut_from(lab, whom):
    """They still reach each other, so only what a failover needs is missing."""
    copies = lab.settle()
    lab.mark.phase(f"the copies' hosts are cut from {whom}", limit=LONGER_S if whom == "all" else LONG_S)
    lab.cut(copies, [node for node in (lab.nodes if whom == "all" else lab.hosts) if node not in copies])
    sleep(LONG_S + NOTICE_S)
    for _ in range(5):
        reports = lab.status()
        lab.mark.expect("protected is true", reports[0]["state"] != "protected", reports)
        sleep(0.3)
    lab.heal()
    sleep(OUTLAST_S)


@scenario(("full",), ("stalled",), hosts=3, noise=4096)
def home_disk(lab, way):
    primary = lab.settle()[0]
    lab.mark.phase(f"the primary's disk {way}")

    def is_mended(each):  # a full disk leaves no room for another witness
        if way == "full":
            return each["reason"].endswith("a third disk has room")
        return each["state"] == "protected"

    with (lab.full_disk if way == "full" else lab.stalled_disk)(primary):
        lab.await_report(
            "a witness without a disk is replaced",
            lambda each: is_mended(each) and primary not in each["witnesses"],
        )
        sleep(OUTLAST_S)


@scenario(*[(seed,) for seed in range(2)], placements=EVERY_ORDER[::2])
def power_returns_in_any_order(lab, seed):
    dice = random.Random(lab.options.seed + seed)
    for _ in range(2):
        power_cut(lab, "all power fails, and returns node by node", others=ETCD + GATEWAYS)
        lab.heal()
        for node in dice.sample(lab.nodes, len(lab.nodes)):
            lab.start(node)
            sleep(dice.choice([0, 0.3, 1.5]))
        lab.settle()
        sleep(OUTLAST_S)
