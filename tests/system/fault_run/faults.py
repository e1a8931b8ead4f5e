"""The faults that the soak draws from. Each starts from full protection, and leaves its repair to the caller.

None of them may lose data.
"""

import os
import signal
import time
from contextlib import suppress

from fault_run.clocks import DAY
from fault_run.cluster import Cluster
from fault_run.damage import damage_some
from harness.control import ROLES
from harness.processes import run
from harness.usage import children

HOST_FAULTS = (Cluster.kill, Cluster.freeze, Cluster.isolate)


class Faults:
    def __init__(self, trial, random):
        self._trial = trial
        self._cluster = trial.cluster
        self._random = random
        self._status = {}
        self._target = {}

    def inject(self, fault, status):
        self._status = status
        self._target = status[self._random.choice(sorted(status))]
        fault(self)

    def primary_fails(self):
        self._hit(self._target["primary"])
        self._go_on()

    def primary_dies_silently(self):
        self._cluster.die_silently(self._target["primary"])
        self._go_on()

    def replica_fails(self):
        self._hit(self._target[self._random.choice(ROLES[1:])])
        self._go_on()

    def primary_and_a_notary_fail(self):
        bystanders = set(self._cluster.hosts + self._cluster.notaries)
        bystanders -= {row[role] for row in self._status.values() for role in ROLES}
        self._hit(self._target["primary"], *self._random.sample(sorted(bystanders), min(1, len(bystanders))))
        self._go_on()

    def primary_and_etcd_leader_die(self):
        self._cluster.kill(self._target["primary"], self._cluster.etcd_leader())
        self._go_on()

    def host_loses_its_disk(self):
        host = self._target[self._random.choice(ROLES)]
        self._cluster.kill(host)
        self._cluster.wipe(host)
        self._go_on()

    def files_are_damaged(self):
        host = self._target[self._random.choice(ROLES)]
        self._cluster.kill(host)
        self._cluster.processes[host].kill()
        damage_some(self._cluster.folder(host), self._random.random())
        self._go_on()

    def etcd_fails(self):
        self._hit(*self._random.sample(self._cluster.etcd, self._random.randint(1, 3)))
        self._go_on()

    def guests_are_killed(self):
        for guest in children(self._cluster.processes[self._target[self._random.choice(ROLES[:2])]].pid):
            with suppress(ProcessLookupError):
                os.kill(guest, signal.SIGKILL)
        self._go_on()

    def switchover(self):
        run(self._cluster.control.command("switchover", self._target["name"], "--no-wait"))
        self._go_on()

    def input_crashes_the_guest(self):
        assert self._trial.client(exchanges=[]).ask(self._random.choice(["crash", "overrun-heap"])) is None
        self._go_on()

    def primary_fails_in_a_huge_epoch(self):
        client = self._trial.client()
        client.send(self._random.choice(["rewrite", "fill-heap"]))
        self._wait_up_to(0.4)
        self._hit(self._status["chain"]["primary"])
        assert client.receive()
        self._go_on()

    def huge_epoch_crashes_while_a_replica_is_lost(self):
        self._hit(self._status["chain"][self._random.choice(ROLES[1:])])
        self._wait_up_to(1.2)
        assert self._trial.client(exchanges=[]).ask("overrun-heap") is None
        self._go_on()

    def guest_frees_during_a_fill(self):
        """The new standby then takes over, and writes to the pages that were freed."""
        client = self._trial.client()
        assert client.ask("heap-up", self._random.randint(200, 400))
        standby = self._status["chain"]["standby"]
        self._cluster.kill(standby)
        self._cluster.network.limit(standby, self._random.uniform(3e7, 1e8))
        self._cluster.repair()
        self._trial.wait_until_protected()
        self._cluster.network.unlimit(standby)
        self._hit(self._trial.wait_until_protected()["chain"]["primary"])
        self._trial.serve_for(1)
        assert client.ask("heap-up", 0)

    def second_fault_during_recovery(self):
        """The second host's memory is spared, since it may hold the only copy."""
        first, second = self._random.sample(self._cluster.hosts, 2)
        self._hit(first)
        self._wait_up_to(1.2)
        self._random.choice(HOST_FAULTS[1:])(self._cluster, second)
        self._wait_up_to(2.5)

    def two_hosts_fail(self):
        self._hit(*(self._target[role] for role in self._random.sample(ROLES, 2)))
        self._go_on()

    def power_loss(self):
        self._cluster.lose_power()

    def hosts_are_split(self):
        """One side keeps etcd, the gateways, a copy of each workload and three of the five notaries."""
        self._split_off(self._random.randint(1, 2))
        self._go_on()

    def most_hosts_are_cut_off(self):
        """The same, but that side has no quorum of notaries, so service may stop."""
        self._split_off(3)
        self._wait_up_to(2.5)

    def links_are_cut(self):
        """Any links, so service may stop. It ends before a gateway would be given up."""
        nodes = sorted(self._cluster.processes)
        for _ in range(self._random.randint(1, 4)):
            sides = [self._random.sample(nodes, self._random.randint(2, 4)) for _ in range(2)]
            self._cluster.network.cut(*sides, one_way=self._random.random() < 0.5)
        self._wait_up_to(2.5)

    def link_is_slow(self):
        host = self._target[self._random.choice(ROLES)]
        self._cluster.network.limit(host, self._random.uniform(3e5, 3e6))
        self._go_on()
        self._cluster.network.unlimit(host)

    def disk_stalls(self):
        disk = self._cluster.disks[self._random.choice(self._target["witnesses"])]
        disk.stall()
        self._go_on()
        disk.resume()

    def clock_is_wrong(self):
        """It stays so through the faults that follow, until another clock takes its turn."""
        for host in self._cluster.hosts:
            self._cluster.set_clock(host, 0)
        self._go_on()
        error = DAY * self._random.choice([-365, -1, 1, 365])
        self._cluster.set_clock(self._target[self._random.choice(ROLES)], error)
        self._go_on()

    def gateway_fails(self):
        self._hit(self._random.choice(self._cluster.gateways))
        self._wait_up_to(7)

    def _split_off(self, count):
        kept = {row[self._random.choice(ROLES)] for row in self._status.values()}
        others = sorted(set(self._cluster.hosts) - kept)
        self._cluster.isolate(*self._random.sample(others, count))

    def _hit(self, *names):
        self._random.choice(HOST_FAULTS)(self._cluster, *names)

    def _wait_up_to(self, seconds):
        time.sleep(self._random.uniform(0, seconds))

    def _go_on(self):
        """Service must go on while the fault lasts."""
        self._trial.serve_for(self._random.uniform(0, 1.5))


# Those after which clients must wait for under a second.
INVISIBLE = [
    Faults.primary_fails,
    Faults.replica_fails,
    Faults.primary_and_etcd_leader_die,
    Faults.host_loses_its_disk,
    Faults.files_are_damaged,
    Faults.etcd_fails,
    Faults.guests_are_killed,
    Faults.switchover,
    Faults.disk_stalls,
    Faults.clock_is_wrong,
]
SLOW = [
    Faults.input_crashes_the_guest,
    Faults.primary_fails_in_a_huge_epoch,
    Faults.second_fault_during_recovery,
    Faults.two_hosts_fail,
    Faults.primary_and_a_notary_fail,
    Faults.power_loss,
    Faults.hosts_are_split,
    Faults.most_hosts_are_cut_off,
    Faults.links_are_cut,
    Faults.link_is_slow,
    Faults.gateway_fails,
]
# For three hosts, each with room for one copy of each workload.
TIGHT = [
    Faults.primary_fails,
    Faults.replica_fails,
    Faults.switchover,
    Faults.input_crashes_the_guest,
    Faults.huge_epoch_crashes_while_a_replica_is_lost,
    Faults.guest_frees_during_a_fill,
    Faults.second_fault_during_recovery,
    Faults.power_loss,
]
