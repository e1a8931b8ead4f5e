"""The rounds of record.py. Each gets the site and one workload's row of status. What it leaves stopped is
started afterwards. None but `all_back` and `forced` costs more than one disk."""
import random
import resource
import shutil
import time
from contextlib import contextmanager

from lab import Kv, sh
from rack import FREEZE, SHUT_DOWN, THAW, WITHOUT_FLUSHING
from release_lib import ETCD
from users import GATEWAYS, PORTS

ROUNDS = {}


def a_round(function):
    ROUNDS[function.__name__] = function
    return function


def holder(row):
    return row[random.choice(["primary", "primary", "standby", "witness"])]


def shuffled(names):
    return random.sample(list(names), len(names))


def linger(site, *away):
    site.wake.set()
    time.sleep(random.choice([0.3, 0.6, 1.2, 2.5]))
    site.look(away)


def trickle(site, names):
    for name in names:
        site.start(name)
        time.sleep(random.choice([0, 0.3, 2.5]))


@contextmanager
def bad_disk(site, host):
    """The host must lose power afterwards."""
    how = random.choice(["stopped", "stalled", "full", "no descriptors"])
    site.record("disk", host=host, how=how)
    other = site.lab.data(host) / "other"
    if how == "stopped":
        site.control_disk(host, SHUT_DOWN, WITHOUT_FLUSHING)
    elif how == "stalled":
        site.control_disk(host, FREEZE)
    elif how == "full":
        sh("fallocate", "-l", shutil.disk_usage(other.parent).free, other)
    else:
        resource.prlimit(site.lab.processes[host]["pid"], resource.RLIMIT_NOFILE, (8, 8))
    try:
        yield
    finally:
        if how == "stalled":
            site.control_disk(host, THAW)
        elif how == "full":
            other.unlink(missing_ok=True)
            sh("sync", other.parent)


def cut_power_and_lose_a_disk(site, host):
    site.power_off(*shuffled(site.hosts), gap=random.choice([0, 0.03, 0.15, 0.5]))
    site.record("disk", host=host, how="wiped")
    site.wipe(host)


@a_round
def kill(site, row):
    site.lab.kill(host := holder(row))
    linger(site, host)


@a_round
def pause(site, row):
    with site.paused(host := holder(row)):
        linger(site, host)


@a_round
def cut(site, row):
    with site.parted([host := holder(row)], site.lab.processes):
        linger(site, host)


@a_round
def split(site, row):
    with site.parted({row["primary"], random.choice(site.hosts), "gateway2", "etcd1"}, site.lab.processes):
        site.record("stop", names=["gateway2"])
        linger(site)


@a_round
def kill_two(site, row):
    hosts = [row[role] for role in random.sample(["primary", "standby", "witness"], 2)]
    site.power_off(*hosts, gap=random.choice([0, 0.02, 0.2]))
    linger(site, *hosts)


@a_round
def kill_gateway(site, _row):
    site.power_off("gateway2")
    linger(site)


@a_round
def blackout(site, _row):
    site.power_off(*shuffled(site.lab.processes))
    site.start(*ETCD, *GATEWAYS)
    trickle(site, shuffled(site.hosts))


@a_round
def lose_disk(site, row):
    site.wake.set()
    cut_power_and_lose_a_disk(site, holder(row))
    trickle(site, shuffled(site.hosts))


@a_round
def lose_last_witness(site, row):
    first, last = shuffled(row["witnesses"])
    site.power_off(first)
    linger(site, first)
    cut_power_and_lose_a_disk(site, last)


@a_round
def lose_disk_beside_bad_one(site, row):
    first, last = shuffled(row["witnesses"])
    with bad_disk(site, random.choice([first, row["standby"]])), site.parted([first], site.hosts):
        linger(site)
        site.lab.kill(*site.hosts)
    cut_power_and_lose_a_disk(site, last)


@a_round
def etcd_down(site, _row):
    site.power_off(*ETCD)
    site.wake.set()
    time.sleep(3)


@a_round
def etcd_back(site, row):
    site.save(*ETCD)
    pause(site, row)
    site.power_off(*ETCD)
    site.put_back(*ETCD)


@a_round
def etcd_lost(site, _row):
    site.power_off(*ETCD, *random.choice([[], site.hosts]))
    site.wipe(*ETCD)
    site.start(*site.lab.processes)
    time.sleep(4)
    site.ccr("recover", "--all")


@a_round
def old_world(site, row):
    """All of promise 1's faults. The hosts that know least return first."""
    back = holder(row)
    away = random.choice([host for host in site.hosts if host != back])
    site.save(back, *ETCD)
    site.power_off(away)
    linger(site, away)
    site.power_off(*shuffled(site.lab.processes))
    site.put_back(back, *ETCD)
    site.start(*ETCD, *GATEWAYS, back, away, random.choice(site.hosts))
    time.sleep(9)
    trickle(site, shuffled(site.hosts))


@a_round
def short_rollback(site, row):
    site.wake.set()
    site.save(back := random.choice(row["witnesses"]))
    time.sleep(random.choice([0.05, 0.3, 1]))
    site.power_off(*site.hosts, *GATEWAYS)
    site.put_back(back)
    trickle(site, [*GATEWAYS, back, *shuffled(site.hosts)])


@a_round
def move(site, row):
    site.ccr("switchover", random.choice(list(PORTS)))
    if len(site.lab.hosts) > 3:
        site.ccr("drain", host := holder(row))
        site.ccr("drain", host, "--undo")


@a_round
def backup(site, _row):
    began, file = time.time(), site.lab.dir / "kv.ccr"
    if site.ccr("backup", "kv", file)[0] or site.is_tight:  # `create` refuses a tight site
        return
    if site.ccr("create", "copy", "--port", 9009, "--from", file)[0]:
        return
    count, last = Kv(9009)("MGET", "n", "last")
    site.record("backup", began=began, count=int(count), previous=last.decode(), era=site.eras["kv"])
    site.ccr("delete", "copy")


def force_all(site):
    site.may_connect.clear()
    for name in PORTS:
        site.ccr("recover", name, "--force", "--dry-run")
        if "is recovered by force" in site.ccr("recover", name, "--force", "--yes")[1]:
            site.eras[name] += 1
    site.may_connect.set()


@a_round
def forced(site, _row):
    """Three hosts are destroyed and get stand-ins. After the forced recovery, etcd goes back."""
    for _ in range(50):
        lost = random.sample(site.hosts, 3)
        if all(set(row["witnesses"]) - set(lost) for row in site.rows.values()):
            break
    else:
        return
    site.save(*ETCD)
    site.power_off(*site.hosts)
    site.wipe(*lost)
    site.start(*site.hosts)
    time.sleep(8)
    force_all(site)
    linger(site)
    site.power_off(*ETCD, *site.hosts)
    site.put_back(*ETCD)


def all_back(site, _row):
    """Beyond what ccr promises, so the checker must find a loss."""
    site.save(*site.hosts, *ETCD)
    time.sleep(3)
    site.power_off(*site.lab.processes)
    site.put_back(*site.hosts, *ETCD)
