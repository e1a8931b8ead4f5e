"""Faults while epochs are logs of lines and replies are quotes. Every byte of every reply is checked."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from fault_run.clients import Repeater
from harness.control import ROLES, Workload
from harness.network import Segment, ip_of
from harness.processes import run
from harness.scope import wait_for

PORT = 9000
NAME = "journal"
ADDRESS = Segment.address(0)
# A command, its greatest argument, and its weight. The rare ones end an epoch's log, fold it or overflow it.
COMMANDS = [
    ("scatter", 20, 3000), ("collide", 12, 300), ("recall", 0, 300), ("fault", 30, 30), ("sweep", 200, 30),
    ("scatter", 9000, 6), ("pages", 10_240, 2),
]


class Client:
    def __init__(self, journal, gateway, seed):
        self.rounds = 0
        self._texts = journal.texts
        self._random = random.Random(seed)
        self._socket = journal.connect(gateway)
        self._replies = journal.cluster.scope.enter_context(self._socket.makefile("rb"))
        self._numbers = []

    def ask(self, *requests):
        """Each is a command, its argument and its right result."""
        sizes = self._random.choices([2, 30, 60, 100, 200, 3000], [5, 5, 20, 20, 10, 1], k=len(requests))
        texts = [self._random.randbytes(size).hex() for size in sizes]
        lines = [f"{command} {argument} {text}\n" for (command, argument, _), text in zip(requests, texts)]
        self._socket.sendall("".join(lines).encode())
        for (_, _, result), text in zip(requests, texts):
            number, _, rest = self._replies.readline().decode().partition(" ")
            assert rest == f"{result} {text}\n"
            assert self._texts.setdefault(int(number), text) is text, f"two replies have the number {number}"
            self._numbers.append(int(number))

    def step(self):
        self.ask(*(self._draw() for _ in range(self._random.randint(1, 12))))
        self.rounds += 1

    def interrupt(self):
        self._socket.shutdown(socket.SHUT_RDWR)

    def _draw(self):
        command, most, _ = self._random.choices(COMMANDS, [weight for *_, weight in COMMANDS])[0]
        if command != "recall" or not self._numbers:
            return command if most else "scatter", self._random.randint(0, most), "-"
        number = self._random.choice(self._numbers)
        return command, number, self._texts[number]


class Journal:
    def __init__(self, cluster, program, seed=0):
        self.cluster = cluster
        self.program = program
        self.texts = {}
        flags = dict(zip(ROLES, cluster.hosts), **({} if cluster.gateways else {"address": ADDRESS}))
        cluster.control.create(Workload(NAME, PORT, "256MiB", [program]), flags)
        self._clients = [Client(self, way, f"{seed} {way}") for way in cluster.gateways or ("one", "other")]
        self._threads = [Repeater(cluster.scope, each.step, 0.002, each.interrupt) for each in self._clients]

    def connect(self, gateway):
        address = (self.cluster.address(gateway) if self.cluster.gateways else ip_of(ADDRESS), PORT)
        return self.cluster.scope.enter_context(socket.create_connection(address, 90))

    def serve(self, rounds=400):
        """Returns the status. A new primary compresses at first, and logs lines only after about a second."""
        self.cluster.control.wait_until_protected(90)
        goals = [(client, client.rounds + rounds) for client in self._clients]
        wait_for("replies", lambda: all(client.rounds >= goal for client, goal in goals), 90)
        return self.cluster.control.wait_until_protected(90)[NAME]

    def check(self):
        self.serve(20)
        self.cluster.control.verify(NAME)
        Client(self, "gateway0", len(self.texts)).ask(("audit", 0, "0"))
        self.cluster.check_processes()

    def finish(self):
        self.check()
        for thread in self._threads:
            thread.finish()
        assert sorted(self.texts) == list(range(len(self.texts)))

    def withhold_replies(self, primary):
        """Returns once the replicas have replies that gateway1 has not got."""
        self.cluster.network.cut([primary], ["gateway1"])
        goal = self._clients[0].rounds + 5
        wait_for("the other gateway's replies", lambda: self._clients[0].rounds >= goal, 90)


def crash_the_guest(journal, _status, stores=41):
    with journal.connect("gateway0") as connection, suppress(ConnectionResetError):
        connection.sendall(b"crash %d -\n" % stores)
        assert not connection.recv(1)


def kill_the_primary(journal, status, *others):
    journal.withhold_replies(status["primary"])
    journal.cluster.kill(status["primary"], *others)
    journal.cluster.repair()


def restore_from_a_disk(journal, status):
    kill_the_primary(journal, status, status["standby"])


def upgrade(journal, status):
    run(journal.cluster.control.command("upgrade", NAME, "--", journal.program, status["term"]))


@pytest.mark.parametrize("fault", [crash_the_guest, kill_the_primary, restore_from_a_disk, upgrade])
def test_replies_and_copies_stay_exact(start_cluster, binaries, fault):
    journal = Journal(start_cluster(), binaries / "ccr-journal-guest")
    status = journal.serve()
    fault(journal, status)
    assert journal.serve(20)["term"] > status["term"]
    journal.finish()


def test_split_lines_stay_exact(start_cluster, binaries):
    """Only a workload with an address has them. A standby decodes them, and then a witness."""
    journal = Journal(start_cluster(by_address=True), binaries / "ccr-journal-guest")
    for roles in (["primary"], ["primary", "standby"]):
        status = journal.serve()
        journal.cluster.kill(*(status[role] for role in roles))
        journal.cluster.repair()
    journal.finish()


def test_comparisons_take_turns(start_cluster, binaries):
    journal = Journal(start_cluster(), binaries / "ccr-journal-guest")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(journal.cluster.control.verify, [NAME] * 4))
    journal.finish()
