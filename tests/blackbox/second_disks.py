"""Scenarios for the stopgap log, which stands in for a missing witness. In each, power then fails, and the
disk of the only witness in sync is lost."""

import subprocess
from time import sleep

from histories import TURN_S, make_it_lag
from judge import ROLES
from lab import GATEWAYS
from moments import cut_all_power, learn_what_is_usual
from scenarios import LONGER_S, OUTLAST_S, scenario


def await_two_disks(lab):
    """Returns the hosts by role, once the copies are equal, and all that lacks is room for a new witness."""
    lab.await_report("protected is true", lambda each: each["reason"].endswith("a third disk has room"))
    lab.must("verify", "w0")
    return [lab.status()[0][role] for role in ROLES]


def keep_witnesses_off_the_standby(lab):
    standby = lab.settle()[1]
    lab.mark.phase("the standby's host restarts, with no room for a witness")
    lab.kill(standby)
    lab.flags[standby] = ["--disk=1MiB"]
    lab.start(standby)
    sleep(OUTLAST_S)
    return await_two_disks(lab)


def give_room_back(lab, host):
    await_two_disks(lab)
    lab.mark.phase(f"{host} restarts, with room for a witness", limit=LONGER_S, moves="*")
    lab.kill(host)
    del lab.flags[host]
    lab.start(host)
    sleep(OUTLAST_S)


def lose_power_and_the_disk_of(lab, host):
    lab.mark.phase(f"a power cut wipes {host}", limit=4 * LONGER_S, moves="*", drops="*")
    lab.freeze(*lab.hosts)
    cut_all_power(lab)
    lab.power_off(*GATEWAYS)  # so that none remembers a reply
    lab.wipe(host)


def recover(lab):
    lab.restore()
    sleep(1)
    lab.await_nodes()
    lab.must("recover", "--all")


@scenario(("full",), ("stalled",), ("stalled", "and_the_guest_dies"), hosts=3)
def stopgap_disk_works_again(lab, way, guest_dies=""):
    primary, standby, _ = hosts = keep_witnesses_off_the_standby(lab)
    make_it_lag(lab, "witness", hosts)
    lab.mark.phase(f"the standby's disk {way}", limit=4 * LONGER_S, moves=[primary])
    with (lab.full_disk if way == "full" else lab.stalled_disk)(standby):
        lab.await_report("replies wait", lambda each: "waiting for a second disk" in each["reason"])
        if guest_dies:
            lab.kill_guests(primary)
        sleep(OUTLAST_S)
    sleep(OUTLAST_S)
    lose_power_and_the_disk_of(lab, primary)
    recover(lab)
    give_room_back(lab, standby)


@scenario((0.2,), (1,), hosts=3)
def stopgap_disk_stalls_while_the_standby_lags(lab, seconds):
    primary, standby, witness = learn_what_is_usual(lab)
    lab.mark.phase(f"the standby is cut off, and the primary's disk stalls for {seconds} s", limit=2)
    lab.isolate(standby)
    sleep(0.6)
    with lab.stalled_disk(primary):
        sleep(seconds)
    sleep(0.3)
    lose_power_and_the_disk_of(lab, witness)
    recover(lab)


@scenario(hosts=3)
def stopgap_logs_of_several_terms_and_no_etcd(lab):
    primary, standby, _ = hosts = keep_witnesses_off_the_standby(lab)
    make_it_lag(lab, "witness", hosts)
    for _ in range(2):
        lab.mark.phase("the guest is killed", moves=[primary], drops="*")
        lab.kill_guests(primary)
        sleep(TURN_S)
    lose_power_and_the_disk_of(lab, primary)
    lab.replace_etcd(from_backup=False)
    recover(lab)
    give_room_back(lab, standby)


@scenario(hosts=3, noise=32768)
def stopgap_log_outlasts_its_laggard_and_a_recovery(lab):
    """The laggard has left the record by then. Power fails again while it takes the log."""
    primary, standby, laggard = hosts = keep_witnesses_off_the_standby(lab)
    make_it_lag(lab, "witness", hosts)
    lab.await_report("a laggard that lacks too much is dropped", lambda each: laggard not in each["lagging"])
    sleep(2 * TURN_S)  # in which its host must not delete it
    lose_power_and_the_disk_of(lab, primary)
    lab.restore()
    sleep(1)
    lab.await_nodes()

    def segments():
        return set((lab.scratch / laggard).glob("ccr/witness/*/log-*"))

    before = segments()
    with subprocess.Popen([lab.program, "recover", "w0"], stderr=subprocess.DEVNULL) as command:
        while len(segments() - before) < 4 and command.poll() is None:
            sleep(0.005)
        lab.mark.expect("the recovery is cut short", command.poll() is None)
        cut_all_power(lab)
        command.kill()
    recover(lab)
    await_two_disks(lab)
    sleep(2 * TURN_S)  # for the requests that piled up
    give_room_back(lab, standby)
