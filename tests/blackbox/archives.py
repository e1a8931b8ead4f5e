"""Scenarios for the archive: its trail, restores and hand-overs are held against what clients got."""

import base64
import json
import random
import signal
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from time import sleep

import record
from judge import ROLES
from lab import run
from operations import RESTORED_PORT, check_restored, upgrade, where
from scenarios import LONGER_S, OUTLAST_S, WAYS, scenario

CLOCKS_S = 0.01  # by which the hosts' agreed time may differ from this machine's
ROOMY = {"manner": "hot"}  # whose log limit outlasts every absence of the archiver here


class Vault:
    """An archiver of w0, and a disk of its own."""

    def __init__(self, lab):
        self.lab, self.url = lab, lab.scratch / "vault/ccr"
        lab.mark("another guest", name="restored")
        self.url.parent.mkdir()
        lab.format_disk("vault")
        lab.mount("vault")
        self.start()
        self.since = self.catch_up()

    def words(self, *flags):
        return ["archive", "w0", "--to", self.url, *flags]

    def start(self):
        with self.lab.open_log("archiver") as log:
            self.archiver = subprocess.Popen([self.lab.program, *self.words()], stdout=log, stderr=log)

    def power_off(self):
        self.archiver.send_signal(signal.SIGSTOP)
        self.lab.stop_disk("vault")
        self.archiver.kill()
        self.archiver.wait()
        self.lab.remount("vault")

    def safe_until(self):
        """By `ccr status`, all that was released before this time can be restored."""
        asked = time.time()
        lags = [each["lag_us"] for report in self.lab.status() for each in report["archives"]]
        return asked - lags[0] / 1e6 if lags and lags[0] is not None else 0

    def catch_up(self):
        began = time.time()
        while self.safe_until() < began or not any(self.url.glob("w0/bases/*[!w]")):
            if time.time() > began + self.lab.patience:
                raise RuntimeError(f"the archive lags: {[each['archives'] for each in self.lab.status()]}")
            sleep(0.1)
        return time.time()

    def copy(self):
        run("rm", "-rf", self.lab.scratch / "copied")
        run("cp", "-a", self.url, self.lab.scratch / "copied")
        return self.lab.scratch / "copied"

    def check(self, dice, gaps=False):
        self.lab.settle()
        until = time.time()
        self.catch_up()
        if check_trail(self.lab, self.url, self.since, until, gaps):
            for _ in range(2):
                check_moment(self.lab, self.url, dice.uniform(self.since, until), exactly=True)
        check_moment(self.lab, self.url, until)


def received(lab):
    return [line for line in record.read(lab.out / "clients.jsonl") if line["event"] == "got"]


def check_trail(lab, url, since, until, gaps=False):
    """A connection's trail is one stretch of what it got, and covers those times. Returns if it is whole."""
    done = lab.ccr("replies", url / "w0", "--json")
    # A copy of the archive has no archiver, and so ends before now.
    said = [line for line in done.stderr.splitlines() if not line.startswith("waiting for the archiver")]
    has_ended = url.name == "copied" and bool(said) and all("the archive ends at" in line for line in said)
    whole = done.returncode == 0 or has_ended
    lab.mark("trail", whole=whole, said=done.stderr)
    lab.mark.expect("ccr replies succeeds", whole or (gaps and "gap" in done.stderr), done.stderr)
    streams = defaultdict(list)
    for line in map(json.loads, done.stdout.splitlines()):
        streams[line["connection"]].append(base64.b64decode(line["data"]).decode())
    trails = {}
    for lines in ("".join(parts).splitlines() for parts in streams.values()):
        if " step " in lines[0]:
            trails[int(lines[0].split()[11].partition(".")[0])] = lines
    sleep(OUTLAST_S)  # for the recorder to write what it has
    got = defaultdict(list)
    for line in received(lab):
        got[line["conn"]].append(line)
    for conn, lines in got.items():
        trail, texts = trails.get(conn, []), [line["text"] for line in lines]
        heard = [text for text in trail if int(text.split()[0]) <= int(texts[-1].split()[0])]
        known = set(heard)
        if whole:
            start = next((index for index, text in enumerate(texts) if text in known), 0)
            expected = texts[start:][: len(heard)]
            missing = [line for line in lines if since < line["t"] < until and line["text"] not in known]
            lab.mark.expect("the trail has all that was told", not missing, (len(missing), missing[:1]))
        else:
            expected = [text for text in texts if text in known]
        differing = [pair for pair in zip(heard, expected) if pair[0] != pair[1]]
        lab.mark.expect("the trail is what was told", heard == expected, (conn, differing[:1]))
    return whole


def check_moment(lab, url, moment, exactly=False):
    until = ["--until", datetime.fromtimestamp(moment, timezone.utc).isoformat()] if exactly else []
    if not lab.must("create", "restored", f"--port={RESTORED_PORT}", "--from", url / "w0", *until):
        return
    replies = [(line["t"], *map(int, line["text"].split()[:2])) for line in received(lab)]
    if exactly:
        latest = max(serial for _, serial, clock in replies if clock / 1e9 < moment + CLOCKS_S)
        serial = where(lab, RESTORED_PORT)[1]
        lab.mark.expect("a restore stops at its time", serial <= latest, (serial, latest))
    check_restored(lab, max(serial for got, serial, _ in replies if got < moment - CLOCKS_S * exactly))


@scenario(*[(role,) for role in ROLES], instrumented=True, **ROOMY)
def archive_outlives_the(lab, role):
    vault = Vault(lab)
    for way, fault in WAYS.items():
        host = lab.settle()[ROLES.index(role)]
        lab.mark.phase(f"{role} {way}", moves=[host])
        fault(lab, host)
        sleep(OUTLAST_S)
        lab.restore()
        vault.catch_up()
    vault.check(random.Random(f"{lab.options.seed} {role}"))


@scenario(("alone",), ("with_the_hosts",), hosts=3, instrumented=True, **ROOMY)
def archive_loses_power(lab, company):
    """What its disk has kept must cover the lag that status showed just before."""
    vault, dice = Vault(lab), random.Random(f"{lab.options.seed} {company}")
    for _ in range(3):
        lab.settle()
        allowed = {} if company == "alone" else {"limit": LONGER_S, "moves": "*"}
        lab.mark.phase(f"the archive loses power {company}", **allowed)
        sleep(dice.random())
        promised = vault.safe_until()
        vault.power_off()
        if company != "alone":
            lab.power_off(*lab.hosts, *lab.notaries, silent=False)
        left = vault.copy()
        lab.restore()
        vault.start()
        lab.settle()
        check_trail(lab, left, vault.since, promised)
        check_moment(lab, left, promised)
        vault.catch_up()
    vault.check(dice)


@scenario(instrumented=True, **ROOMY)
def archive_follows_upgrades_and_moves(lab):
    vault, dice = Vault(lab), random.Random(lab.options.seed)
    commands = [upgrade(lab, "hot"), ["resize", "w0", "--memory=160MiB"], ["switchover", "w0"]]
    for words in dice.sample(commands, len(commands)):
        lab.settle()
        lab.mark.phase(f"{words[0]}, as the archive loses power", limit=LONGER_S, moves="*")
        with ThreadPoolExecutor() as pool:
            pool.submit(lab.must, *words)
            sleep(dice.uniform(0, 0.5))
            vault.power_off()
        vault.start()
        vault.catch_up()
    vault.check(dice)


@scenario(*[(whom,) for whom in ("primary", "witness", "all")], instrumented=True, **ROOMY)
def archive_is_handed_over_without(lab, whom):
    """Once the command has succeeded, nobody gets a reply, and the archive's disk has every earlier one."""
    vault, dice = Vault(lab), random.Random(f"{lab.options.seed} {whom}")
    for _ in range(2):
        held = dict(zip(ROLES, lab.settle()))
        gap = round(dice.uniform(0, 0.3), 3)
        lab.mark.phase(f"{whom} without power {gap} s into a hand-over", limit=3 * LONGER_S, moves="*")
        with ThreadPoolExecutor() as pool:
            outcome = pool.submit(lab.ccr, *vault.words("--hand-over"))
            sleep(gap)
            lab.power_off(*(lab.hosts if whom == "all" else [held[whom]]))
            sleep(OUTLAST_S)
            lab.restore()
        done = outcome.result()
        lab.mark("command", words=["hand-over"], code=done.returncode, said=done.stdout + done.stderr)
        if done.returncode:
            lab.await_nodes()
            lab.must(*vault.words("--hand-over"))
        vault.power_off()
        left = vault.copy()
        lab.power_off(*lab.hosts)
        lab.restore()
        sleep(2 * OUTLAST_S)
        lab.ccr("recover", "w0")
        halted_until = time.time()
        lab.must(*vault.words("--take-back"))
        vault.start()
        lab.settle()
        check_trail(lab, left, vault.since, halted_until)
        check_moment(lab, left, halted_until)
        vault.catch_up()
    vault.check(dice)
