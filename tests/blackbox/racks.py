"""Scenarios for a workload that must outlive its rack, which also has a member of etcd."""

import contextlib
import itertools
from time import sleep

from lab import ETCD
from scenarios import LONGER_S, OUTLAST_S, WAYS, scenario

RACKS = "aaabbcc"
STANDBY_HOSTS = (1, 4, 6)  # a host with every role would move nothing back
FLAGS = [
    [f"--rack={rack}", "--roles=standby" if index in STANDBY_HOSTS else "--roles=primary,witness"]
    for index, rack in enumerate(RACKS)
]
SETTINGS = {"hosts": len(RACKS), "flags": FLAGS, "placements": [("h1", "h2")]}


def hosts_of(lab, rack):
    return [host for host, its in zip(lab.hosts, RACKS) if its == rack]


def survive_a_rack(lab):
    lab.mark.phase("it is set to survive its rack")
    lab.must("set", "w0", "--survive=rack")


def await_home(lab):
    home = hosts_of(lab, "a")

    def is_home(report):
        back = report["primary"] in home and report["standby"] in home
        return back and (report["state"], report["survives"]) == ("protected", "rack")

    lab.await_report("it is in its rack, and would survive that", is_home)
    return home


def await_service_outside(lab, hosts):
    lab.await_report(
        "another rack restores it",
        lambda each: each["state"] in ("protected", "unprotected") and each["primary"] not in hosts,
    )
    sleep(OUTLAST_S)


def bring_back(lab):
    lab.mark.phase("the rack returns", moves="*")
    lab.restore()
    sleep(OUTLAST_S)


@scenario(("killed",), ("frozen",), ("without_power",), **SETTINGS)
def rack_is(lab, way):
    """The second return is not awaited, since each move back doubles the wait for the next."""
    survive_a_rack(lab)
    for _ in range(2):
        home = await_home(lab)
        lab.mark.phase(f"the rack is {way}", limit=LONGER_S, moves=home)
        WAYS[way.replace("_", " ")](lab, *home, ETCD[0])
        await_service_outside(lab, home)
        bring_back(lab)


@scenario((0,), (0.05,), (0.7,), (5,), **SETTINGS)
def rack_is_cut_off_and_burns(lab, seconds):
    """Meanwhile it is whole, and has its clients. Nothing that it says then may be lost with its disks."""
    survive_a_rack(lab)
    home = await_home(lab)
    lab.mark.phase(f"the rack is cut off, and destroyed {seconds} s later", limit=LONGER_S, moves=home)
    lab.cut(home, [node for node in lab.hosts + ETCD[1:] if node not in home])
    sleep(seconds)
    lab.power_off(*home, ETCD[0])
    for host in home:
        lab.wipe(host)
    await_service_outside(lab, home)
    bring_back(lab)
    await_home(lab)


@scenario(*itertools.product([0.02, 2], ["hosts", "disks"]), **SETTINGS)
def rack_burns_after_the_other_witnesses(lab, seconds, what):
    """Both witnesses outside stall, while etcd and the rack's own disks are there to stand in."""
    survive_a_rack(lab)
    home = await_home(lab)
    outside = lab.status()[0]["witnesses"]
    lab.mark.expect("the witnesses are outside", not set(outside) & set(home), outside)
    lab.mark.phase(f"the witnesses' {what} stall for {seconds} s", limit=2 * LONGER_S, moves="*")
    with contextlib.ExitStack() as stack:
        for host in outside:
            stack.enter_context(lab.stalled_disk(host)) if what == "disks" else lab.freeze(host)
        sleep(seconds)
        lab.power_off(*home)
    lab.wake(*lab.frozen)
    for host in home:
        lab.wipe(host)
    await_service_outside(lab, home)
    bring_back(lab)
    await_home(lab)


@scenario(**SETTINGS)
def rack_of_a_witness_is_lost(lab):
    survive_a_rack(lab)
    for rack, member in zip("bc", ETCD[1:]):
        await_home(lab)
        lab.mark.phase(f"rack {rack} without power")
        lab.power_off(*hosts_of(lab, rack), member)
        sleep(2 * OUTLAST_S)
        bring_back(lab)
