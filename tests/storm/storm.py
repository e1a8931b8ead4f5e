#!/usr/bin/env python3
"""Runs ledger.c under load, while faults meet the operator's commands, and writes a record for check.py.

Each round starts from `protected`, runs one command, aims faults into it, and heals them. Needs root.
"""
import argparse
import random
import shutil
import subprocess
import time
from pathlib import Path

from check import holds
from clients import background, start_load
from cluster import Site
from commands import COMMANDS, SECOND_COMMANDS, Commands
from faults import COSTS_A_DISK, FAULTS, Faults
from lab import BIN, main, say, sh


def revive(lab):
    """As systemd would: starts each daemon that has no process."""
    for name, process in lab.processes.items():
        alive = [c.pid for c in lab.children if c.args[1] == process["argv"][1] and c.poll() is None]
        if alive:
            process["pid"] = alive[0]
        else:
            say("   ENDED", name, lab.log(name, 2))
            lab.start(name)


def play_round(site, commands, faults):
    command = random.choice(options.commands)
    chosen = random.choices(options.faults, k=random.choice([1, 1, 2, 3]))
    chosen[1:] = [fault for fault in chosen[1:] if fault not in COSTS_A_DISK]
    chosen[:0] = [fault for fault in ("sweep", "flood") if fault in options.faults and random.random() < 0.15]
    if command == "reload_host":  # its new process could outlive the kill, and keep the folder open
        chosen = [fault for fault in chosen if fault not in COSTS_A_DISK]
    if options.alone:
        command, chosen = random.choice([(command, []), ("idle", chosen[:1])])
    second = random.choice(sorted(SECOND_COMMANDS - {command})) if options.together else "idle"
    say(command, second, chosen, *map(site.host, ("primary", "standby", "witness")))
    began = time.time()
    lead = random.choice([-1, -0.1, 0.05, 0.2, 0.5, 1 + options.mib / 100]) * random.random()
    thread = background(lambda: (time.sleep(max(0, -lead)), getattr(commands, command)()))
    beside = background(lambda: (site.await_news(), getattr(commands, second)()))
    time.sleep(random.uniform(2, 7) if command == "exhaust" else 0)
    if lead > 0 and random.random() < 0.7:
        site.await_news()
    else:
        time.sleep(max(0, lead))
    faults.due = list(chosen)
    while faults.due:
        faults.strike()
    thread.join()
    beside.join()
    revive(site.lab)
    settled = site.settle()
    if settled:
        site.audit()
        commands.verify()
    site.record("round", began=began, command=command, faults=chosen)
    return settled and site.settle()


def scenario(lab, _trigger):
    try:
        site = Site(lab, options)
        commands, faults, end = Commands(site), Faults(site), time.time() + options.seconds
        start_load(site.record)
        assert site.settle()
        while time.time() < end and play_round(site, commands, faults):
            time.sleep(4 if options.alone else 0)
        site.ccr("events", "kv")
        if "rewind" in options.commands:
            began = time.time()
            argv = [BIN / "ccr", "replies", site.archive / "kv"]
            with subprocess.Popen(argv, stdout=subprocess.PIPE) as replies:
                found = sh("grep", "-oE", r"c[0-9]+\.[0-9]+ [0-9]+ [0-9]+ [0-9]+ ", stdin=replies.stdout)
            site.record("trail", began=began, code=replies.returncode, replies=found.stdout.splitlines())
        site.record.close()
    finally:
        for log in lab.dir.glob("c/*.log"):
            shutil.copy(log, options.out)
    return None if holds(options.out) else "the record breaks a promise"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path, help="a folder for the record and the daemons' logs")
parser.add_argument("--seconds", type=int, default=300)
parser.add_argument("--mib", type=int, default=16, help="the size of the guest's state")
parser.add_argument("--hosts", type=int, default=5)
parser.add_argument("--server", action="store_true", help="run server.c, which has a main and threads")
parser.add_argument("--together", action="store_true", help="two commands a round")
parser.add_argument("--alone", action="store_true", help="one fault or one command a round, to time pauses")
parser.add_argument("--faults", nargs="+", default=FAULTS, choices=[*FAULTS, "all_back"])
parser.add_argument("--commands", nargs="+", default=COMMANDS, choices=COMMANDS)
options = parser.parse_args()
if options.server:
    options.commands = [name for name in options.commands if name not in ("upgrade", "convert", "rehearse")]
options.out.mkdir(parents=True, exist_ok=True)
main(scenario, options.hosts)
