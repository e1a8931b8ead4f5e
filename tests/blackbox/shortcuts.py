"""Scenarios for faults amid what only saves work: a witness's renewal, a rest, and corked epochs."""

import contextlib
import random
import signal
import time
from pathlib import Path
from time import sleep

from judge import ROLES
from lab import ETCD, GATEWAYS
from moments import cut_all_power, stall
from scenarios import LONGER_S, OUTLAST_S, WAYS, connect, scenario
from second_disks import recover

FALL_ASLEEP_S = 4  # a new primary stays awake for 3 s


def tell_guest(lab, line):
    with connect(lab, GATEWAYS[0], lab.workloads["w0"]) as connection:
        connection.sendall(line)
        connection.recv(len("done\n"))


def is_renewing(lab, host):
    for thread in Path(f"/proc/{lab.processes[host].pid}/task").iterdir():
        with contextlib.suppress(OSError):  # threads come and go
            if (thread / "comm").read_text() == "renewal\n":
                return True
    return False


def await_moment(lab, what, has_come):
    deadline = time.time() + lab.patience
    while not has_come():
        if time.time() > deadline:
            raise RuntimeError(f"{what} never came")
        sleep(0.002)


def await_renewal(lab, moment):
    """Returns the hosts by role, while the far witness takes a fresh image, or just after."""
    lab.mark.phase("the whole heap is written", limit=LONGER_S, moves="*")
    hosts = lab.settle()
    tell_guest(lab, b"dirty\n")

    def fresh_images():
        return (lab.out / f"{hosts[2]}.log").read_text().count("has a fresh image")

    before = fresh_images()
    await_moment(lab, "a renewal", lambda: is_renewing(lab, hosts[2]))
    if moment == "after":
        await_moment(lab, "a fresh image", lambda: fresh_images() > before)
    return hosts


@scenario(("amid",), ("after",), hosts=3, noise=16384, manner="hot")
def renewal_and_a_power_cut(lab, moment):
    """The renewed witness is all that is left."""
    for seconds in (0, 0.02, 0.2):
        primary = await_renewal(lab, moment)[0]
        sleep(seconds)
        lab.mark.phase(f"a power cut {moment} a renewal", limit=2 * LONGER_S, moves="*")
        cut_all_power(lab)
        lab.wipe(primary)
        recover(lab)


@scenario(("guest",), ("primary",), ("full_disk",), hosts=3, noise=16384, manner="hot")
def renewal_is_cut_short(lab, by):
    """The image may have changes that the log then drops."""
    for seconds in (0, 0.05, 0.3):
        primary, _, witness = await_renewal(lab, "amid")
        sleep(seconds)
        lab.mark.phase(f"a fault of the {by} amid a renewal", moves=[primary], drops="*" * (by == "guest"))
        with lab.full_disk(witness) if by == "full_disk" else contextlib.nullcontext():
            if by != "full_disk":
                (lab.kill_guests if by == "guest" else lab.kill)(primary)
            sleep(OUTLAST_S)
        lab.restore()


@scenario(*[(role,) for role in ROLES], hosts=3, idle=["w0"], manner="dozing")
def rest_ends_with_a_fault(lab, role):
    """A request follows at once, or only when the fault should long have been found."""
    for way, quiet_s in zip(WAYS, (0, OUTLAST_S, 0, OUTLAST_S)):
        host = lab.await_protected()[ROLES.index(role)]
        sleep(FALL_ASLEEP_S)
        lab.mark.phase(f"the {role} of a resting workload {way}", moves=[host])
        WAYS[way](lab, host)
        sleep(quiet_s)
        with lab.surge():
            sleep(OUTLAST_S)
        lab.restore()
    wake_for_good(lab)


@scenario(hosts=3, idle=["w0"], manner="dozing")
def rest_outlasts_etcds_past(lab):
    """A primary is deposed in its sleep, and wakes with a gateway that slept too, under its own record."""
    primary = lab.settle()[0]
    lab.copy_etcd_folders()
    sleep(FALL_ASLEEP_S)
    lab.mark.phase("the primary and a gateway frozen", limit=LONGER_S, moves="*", drops=GATEWAYS[1:])
    lab.freeze(primary, GATEWAYS[1])
    with lab.surge():
        sleep(OUTLAST_S)
        lab.roll_etcd_back()
        lab.freeze(*ETCD)
        lab.wake(primary, GATEWAYS[1])
        sleep(OUTLAST_S)
    lab.restore()
    wake_for_good(lab)


def wake_for_good(lab):
    lab.await_protected()
    tell_guest(lab, b"wake\n")
    lab.clients.send_signal(signal.SIGUSR1)


@scenario(("guest",), ("primary",), ("switchover",), hosts=3, instrumented=True, manner="scattering")
def corked_epochs_end_with_the(lab, end):
    """A backlog makes the guest hold whole epochs back from its host."""
    dice = random.Random(lab.options.seed)
    for _ in range(8):
        primary = lab.settle()[0]
        lab.mark.phase(f"a backlog, and the {end}", limit=LONGER_S, moves=[primary])
        stall(lab, GATEWAYS[0], 0.3)
        if end == "switchover":
            lab.ccr("switchover", "w0")  # it may be refused
        else:
            sleep(dice.uniform(0, 0.002))
            (lab.kill_guests if end == "guest" else lab.kill)(primary)
        sleep(OUTLAST_S)
        lab.restore()
