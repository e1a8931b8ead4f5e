"""Scenarios for `ccr cp`: a journal that is moved out of a server as it grows, and a file that is put in."""

import random
import signal
import subprocess
import time
from time import sleep

from archives import received
from judge import ROLES
from operations import interrupt, timed, where
from scenarios import LONGER_S, OUTLAST_S, WAYS, answer_to, connect, scenario
from servers import check_saves

GIVEN_BYTES = 4 << 20


class Follower:
    """Trims w0's journal, and has a disk of its own."""

    def __init__(self, lab):
        self.lab, self.path = lab, lab.scratch / "desk/journal"
        self.path.parent.mkdir()
        lab.format_disk("desk")
        lab.mount("desk")
        answer_to(connect(lab), b"journal\n")
        self.first = where(lab)[1] + 1
        self.start()

    def start(self):
        words = [self.lab.program, "cp", "--follow", "--trim", "w0:journal", self.path]
        with self.lab.open_log("follower") as log:
            self.process = subprocess.Popen(words, stdout=log, stderr=log)

    def power_off(self):
        self.lab.mark.expect("the follower goes on", self.process.poll() is None)
        self.process.send_signal(signal.SIGSTOP)
        self.lab.stop_disk("desk")
        self.process.kill()
        self.process.wait()
        self.lab.remount("desk")

    def lines(self):
        text = self.path.read_text() if self.path.exists() else ""
        return text.split("\n")[:-1]

    def catch_up(self):
        serial, deadline = where(self.lab)[1], time.time() + self.lab.patience
        while not (lines := self.lines()) or int(lines[-1].split()[0]) < serial:
            if time.time() > deadline:
                raise RuntimeError(f"the follower is at {lines[-1:]}, and not at {serial}")
            sleep(0.2)
        return lines

    def check(self):
        lines = self.catch_up()
        sleep(OUTLAST_S)  # for the recorder to write what it has
        told = {int(line["text"].split()[0]): line["text"] for line in received(self.lab)}
        start = min(self.first, int(lines[0].split()[0]))
        wrong = [(serial, line) for serial, line in enumerate(lines, start) if told.get(serial) != line]
        self.lab.mark.expect("the journal is what was told", not wrong, (len(wrong), wrong[:1]))
        done = self.lab.ccr("cp", "w0:journal", self.lab.scratch / "rest")
        self.lab.mark("journal", lines=len(lines), said=done.stderr)
        self.lab.mark.expect("the journal was trimmed", "trimmed" in done.stderr, done.stderr)


@scenario(("primary",), ("laggards",), ("all",), manner="server")
def journal_is_followed_without(lab, whom):
    """The follower's disk loses power at every other fault, and then has only what it had synced."""
    dice, follower = random.Random(f"{lab.options.seed} {whom}"), Follower(lab)
    for number, way in enumerate(WAYS):
        primary, *replicas = lab.settle()
        follower.catch_up()
        sleep(dice.random())
        limit = 1 if whom == "primary" else LONGER_S
        lab.mark.phase(f"{whom} {way}", limit=limit, moves=[primary] if whom == "primary" else "*")
        if whom == "all":
            lab.power_off(*lab.hosts, silent=number < 2)
        else:
            if whom == "laggards":  # the primary runs ahead, and its follower can still ask it
                lab.cut([primary], replicas)
                sleep(dice.uniform(0, 0.3))
            WAYS[way](lab, primary)
        if number % 2:
            sleep(dice.uniform(0, 0.3))
            follower.power_off()
        sleep(OUTLAST_S)
        lab.restore()
        if number % 2:
            lab.await_protected()  # it does not start without its workload
            follower.start()
    check_saves(lab)
    follower.check()


def give(lab, version):
    (lab.scratch / "given").write_bytes(bytes([version]) * GIVEN_BYTES)
    return ["cp", lab.scratch / "given", "w0:given"]


def expect_given(lab, *versions):
    *sizes, version = map(int, answer_to(connect(lab), b"given\n").split())
    held = sizes == [GIVEN_BYTES] * 2 and version in versions
    lab.mark.expect("a file is replaced in one step, and for good", held, (sizes, version, versions))
    return version


@scenario(*[(whom,) for whom in (*ROLES[:2], "all")], manner="server")
def lost_during_cp(lab, whom):
    """The fault comes amid the command, and then as soon as it has succeeded."""
    dice = random.Random(f"{lab.options.seed} {whom}")
    seconds = timed(lambda: lab.must(*give(lab, 1)))
    for old in range(1, 7, 2):
        failed = interrupt(lab, dice, whom, seconds, give(lab, old + 1)).returncode
        expect_given(lab, old + 1, *[old] * bool(failed))
        hosts = lab.hosts if whom == "all" else [lab.await_protected()[ROLES.index(whom)]]
        lab.mark.phase(f"{whom} without power after cp", limit=LONGER_S if whom == "all" else 1, moves=hosts)
        lab.must(*give(lab, old + 2))
        lab.power_off(*hosts, silent=False)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()
        expect_given(lab, old + 2)
    check_saves(lab)
