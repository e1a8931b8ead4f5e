#!/usr/bin/env python3
"""Runs the matcher, ccr-kv, a server with a `main` and a resting workload through rounds of faults. It
records what clients send and get, and then has verdict.py check that. Needs root."""
import argparse
import random
import shutil
import time
from pathlib import Path

from lab import main, say
from mishaps import ROUNDS, all_back, shuffled
from rack import Site
from users import PORTS, start_users
from verdict import holds


def play(site, name):
    target = random.choice(list(PORTS))
    row, began = site.rows[target], time.time()
    say(name, target, row["primary"], row["standby"], row["witnesses"])
    {**ROUNDS, "all_back": all_back}[name](site, row)
    site.start(*site.lab.processes)
    site.wake.set()
    is_settled = site.settle()
    time.sleep(1)
    site.record("round", name=name, began=began)
    if is_settled and site.settle():
        site.ccr("verify", target)
    site.wake.clear()
    time.sleep(1.5)  # until `idle` rests
    return is_settled and site.settle()


def scenario(lab, _trigger):
    try:
        site, due = Site(lab, options.out, options.tight), []
        start_users(site)
        assert site.settle()
        end = time.time() + options.seconds
        while time.time() < end:
            due = due or shuffled(options.rounds)
            if not play(site, due.pop()):
                break
        site.record.close()
    finally:
        for log in lab.dir.glob("c/*.log"):
            shutil.copy(log, options.out)
    return None if holds(options.out) else "the record breaks a promise"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path, help="a folder for the record and the daemons' logs")
parser.add_argument("--seconds", type=int, default=600)
parser.add_argument("--tight", action="store_true", help="only two hosts take witnesses")
parser.add_argument("--rounds", nargs="+", default=list(ROUNDS), choices=[*ROUNDS, "all_back"])
options = parser.parse_args()
options.out.mkdir(parents=True, exist_ok=True)
main(scenario, 3 if options.tight else 5)
