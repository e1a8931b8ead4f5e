"""Faults in the middle of merges, restores and fills, while the chain guest writes whole pages.

They are for hosts with the default log limit, whose merges leave such pages in the log.
"""

from contextlib import suppress
from pathlib import Path

from fault_run.faults import Faults
from fault_run.trial import RECOVERY_SECONDS
from harness.processes import run
from harness.scope import wait_for

PAGES_PER_TICK = 64


class DenseFaults(Faults):
    def inject(self, fault, status):
        """The guest changes its habits each time, and a whole power cut then tries what is on the disks."""
        client = self._trial.client()
        swept = self._random.choice([0, PAGES_PER_TICK // 2, PAGES_PER_TICK])
        assert client.ask("sweep", swept) and client.ask("noise", PAGES_PER_TICK - swept)
        assert client.ask("heap-up", self._random.choice([0, 300]))
        super().inject(fault, {"chain": status["chain"]})
        for disk in self._cluster.disks.values():
            (disk.folder / "filler").unlink(missing_ok=True)
        self._cluster.repair()
        self._trial.compare_copies()
        self._cut_hosts()

    def witness_fails_in_a_merge(self):
        self._break(self._await_merge())
        self._go_on()

    def power_fails_in_a_merge(self):
        host = self._await_merge()
        if self._random.random() < 0.5:
            self._cluster.disks[host].fill()
            self._wait_up_to(0.5)
        self._cut_hosts()

    def primary_fails_in_a_merge(self):
        self._await_merge()
        self._hit(self._target["primary"])
        self._go_on()

    def copies_are_compared_in_a_merge(self):
        self._await_merge()
        run(self._cluster.control.command("verify", "chain"))

    def restore_is_interrupted(self):
        self._await_merge()
        self._cut_hosts()
        self._await_line("chain: restoring from witness", self._cluster.repair)
        self._wait_up_to(0.3)
        self._break(*self._random.sample(self._cluster.hosts, self._random.randint(1, 3)))
        self._wait_up_to(1)

    def fill_is_interrupted(self):
        def replace_standby():
            self._cluster.kill(self._target["standby"])
            self._cluster.repair()

        self._await_line("chain: resyncing a new standby", replace_standby)
        self._wait_up_to(0.3)
        self._break(self._random.choice(self._cluster.hosts))
        self._wait_up_to(1)

    def _break(self, *hosts):
        def fill(*names):
            for name in names:
                self._cluster.disks[name].fill()

        self._random.choice([self._cluster.kill, self._cluster.cut_power, fill])(*hosts)

    def _cut_hosts(self):
        self._cluster.cut_power(*self._cluster.hosts)

    def _await_merge(self):
        """Returns a witness's host, at some moment of a merge there or just after it."""
        host = self._random.choice(self._target["witnesses"])

        def is_merging():
            with suppress(OSError):
                threads = Path(f"/proc/{self._cluster.processes[host].pid}/task").glob("*/comm")
                return any(thread.read_text() == "witness-merge\n" for thread in threads)

        wait_for(f"a merge on {host}", is_merging, RECOVERY_SECONDS, interval=0.01)
        self._wait_up_to(self._random.choice([0.1, 1, 5]))
        return host

    def _await_line(self, text, cause):
        def count():
            return sum(self._cluster.processes[host].output().count(text) for host in self._cluster.hosts)

        before = count()
        cause()
        wait_for(f"'{text}'", lambda: count() > before, RECOVERY_SECONDS, interval=0.01)


DENSE = [
    DenseFaults.witness_fails_in_a_merge,
    DenseFaults.power_fails_in_a_merge,
    DenseFaults.primary_fails_in_a_merge,
    DenseFaults.copies_are_compared_in_a_merge,
    DenseFaults.restore_is_interrupted,
    DenseFaults.fill_is_interrupted,
]
