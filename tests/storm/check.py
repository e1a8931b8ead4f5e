#!/usr/bin/env python3
"""check.py FOLDER...: checks the records that storm.py wrote. Exits with 1 if one breaks a promise.

It reads nothing but the record. The ids are those of the list of promises.
"""
import bisect
import json
import sys
import zlib
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

PAUSE_LIMIT = 1.0
MAY_PAUSE = ("convert", "shrink", "interrupt", "rehearse", "hand_back", "exhaust")


class Checker:
    def __init__(self, folder):
        self.all, self.checked, self.broken = defaultdict(list), Counter(), defaultdict(list)
        for line in open(folder / "record.jsonl"):
            entry = json.loads(line)
            self.all[entry["kind"]].append(entry)
        self.replies = [reply for reply in self.all["reply"] if reply["history"] == "main"]
        self.steps = {reply["step"]: reply for reply in self.replies}
        self.times = [reply["at"] for reply in self.replies]
        self.highest = [0, *accumulate((reply["step"] for reply in self.replies), max)]
        self.hashes, self.is_server = {}, any(entry["server"] for entry in self.all["begin"])

    def expect(self, promise, holds, entry):
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(entry)

    def told_before(self, moment):
        return self.highest[bisect.bisect_left(self.times, moment)]

    def between(self, since, until):
        return self.replies[bisect.bisect(self.times, since):bisect.bisect(self.times, until)]

    def rounds(self, since, until):
        return [r for r in self.all["round"] if r["began"] <= until and since <= r["at"]]

    def on_chain(self, step, value):
        return self.hashes.setdefault(step, value) == value

    def check_history(self):
        for r in self.replies:
            linked = self.on_chain(r["step"] - 1, r["before"]) and self.on_chain(r["step"], r["after"])
            self.expect("B1 B4 S1 one history", linked and self.steps[r["step"]] is r, r)
            self.expect("B2 no going back", r["step"] > self.told_before(r["sent"]["at"]), r)
            self.expect("G9 no needless ccr_on_restore", r["restores"] == 0, r)
            self.expect("G5 the clock is right", r["sent"]["at"] - 1 < r["now"] / 1e9 < r["at"] + 1, r)
        ordered = [self.steps[step] for step in sorted(self.steps)]
        for a, b in pairwise(ordered):
            self.expect("G5 clock and timer go on", a["now"] <= b["now"] and a["ticks"] <= b["ticks"], b)
        for a, b in pairwise(ordered[::1000]):
            self.expect("G5 the timer survives", a["ticks"] < b["ticks"], b)

    def check_streams(self):
        owners, ids = {}, {}
        for r in self.all["reply"]:
            sent = r["sent"]
            size = sent["size"] if sent["verb"] in "wq" else 0
            padding = b"".join(bytes([97 + (r["after"] + i) % 26]) * 4096 for i in range(size // 4096 + 1))
            once = r["tag"] == sent["tag"] == f"{r['client']}.{r['count']}" and r["input"] == sent["bytes"]
            self.expect("S4 each byte once", once and r["crc"] == zlib.crc32(padding[:size]), r)
            self.expect("B3 G1 memory is whole", r["damaged"] == 0, r)
            self.expect("G12 a crash releases nothing", sent["verb"] != "x", r)
            own = owners.setdefault((r["history"], r["conn"]), r["client"]) == r["client"]
            kept = ids.setdefault(r["client"], r["conn"]) == r["conn"]
            self.expect("G3 G8 one id a connection", own and kept, r)
        for entry in self.all["garbled"]:
            self.expect("S4 each byte once", False, entry)
        for entry in self.all["closed"]:
            self.expect("G16 a close sends the rest", entry["rest"] == 0, entry)
        for entry in self.all["dropped"]:
            near = [f["fault"] for f in self.all["fault"] if entry["at"] - 15 < f["at"] < entry["at"]]
            excused = entry["gateway"] == "gateway2" and any(fault.endswith("_gateway") for fault in near)
            excused |= "blackout" in near
            if self.rounds(entry["at"], float("inf")):  # not as the cluster was torn down
                self.expect("S4 G13 connections stay", excused or entry.get("habit") == "poison", entry)

    def check_feeds(self):
        last, dials = {}, Counter(entry["conn"] for entry in self.all["dial"])
        for entry in self.all["feed"]:
            step, value = map(int, entry["line"].split())
            follows = last.get(entry["client"], step - 1) == step - 1
            self.expect("G6 G7 feeds are whole", follows and self.on_chain(step, value), entry)
            last[entry["client"]] = step
        for entry in self.all["dial"]:
            self.expect("G7 a dial is made once", dials[entry["conn"]] == 1, entry)

    def check_copies(self):
        firsts = {reply["history"]: reply for reply in reversed(self.all["reply"])}
        for command in self.all["command"]:
            if "history" not in command or command["code"]:
                continue
            first = firsts.get(command["history"])
            self.expect("C6 a created workload serves", first, command)
            if not first:
                continue
            step, entry = first["step"] - 1, {**command, "first": first}
            if "--" in command["argv"]:
                step -= 1  # ccr_on_load took one
            elif not self.is_server:  # whose threads may go on with requests that they had read
                self.expect("C24 R2 a copy is of the history", self.on_chain(step, first["before"]), entry)
            self.expect("G9 one ccr_on_restore", first["restores"] == (not self.is_server), entry)
            if "saved" in command:
                self.expect("C21 a backup has all told", step >= self.told_before(command["saved"]), entry)
            else:
                early = step not in self.steps or self.steps[step]["sent"]["at"] <= command["until"]
                whole = step >= self.told_before(command["until"])
                self.expect("R2 --until is exact", early and whole, entry)

    def check_commands(self):
        upgrades = [c for c in self.all["command"] if "build" in c and "--check" not in c["argv"]]
        allowed, since = {1}, 0
        for command in upgrades:
            builds = {r["build"] for r in self.between(since, command["began"]) if since < r["sent"]["at"]}
            self.expect("C15 C16 C17 the right build", builds <= allowed, {"at": since, "builds": builds})
            if command["code"] in (0, 3):
                allowed = {command["build"]}
            elif "may have been upgraded" in command["text"]:
                allowed = (builds or allowed) | {command["build"]}
            since = command["at"]
        for command in self.all["command"]:
            if command["argv"][0] == "verify":
                self.expect("C19 copies never differ", "differ" not in command["text"], command)
            self.expect("C1 commands end", command["code"] in (0, 1, 3), command)

    def check_trail(self):
        for trail in self.all["trail"]:
            lines = Counter(trail["replies"])
            for r in self.replies[1000:bisect.bisect(self.times, trail["began"] - 10)]:
                count = lines[f"{r['tag']} {r['step']} {r['before']} {r['after']} "]
                self.expect("R7 R8 the trail is whole, or says so", count == 1 or count < trail["code"], r)

    def check_service(self):
        for entry in self.all["round"]:
            stuck = any(entry["began"] < late["at"] < entry["at"] for late in self.all["stuck"])
            self.expect("A4 A11 A12 protection returns", not stuck, entry)
            is_one_fault = entry["command"] == "idle" and entry["faults"] in (["kill"], ["freeze"], ["cut"])
            if is_one_fault or not entry["faults"] and entry["command"] not in MAY_PAUSE:
                steady = [r for r in self.between(entry["began"], entry["at"]) if r.get("habit") == "steady"]
                pause = max([r["at"] - r["sent"]["at"] for r in steady], default=0)
                self.expect("B8 A1 a pause is short", pause < PAUSE_LIMIT, {**entry, "pause": pause})

    def check_status(self):
        for entry in self.all["status"]:
            status = entry["status"]
            hosts = [status.get("primary"), status.get("standby"), *status.get("witnesses", [])]
            whole = len(hosts) >= 4 and len(set(hosts)) >= 3 and not set(hosts) & set(entry["away"])
            self.expect("B7 H1 A20 `protected` is true", whole or status["state"] != "protected", entry)

    def report(self):
        for promise, count in sorted(self.checked.items()):
            print(f"  {promise:40} {count:8} checked {len(self.broken[promise]):6} broken")
            for entry in self.broken[promise][:4]:
                near = [(r["command"], r["faults"]) for r in self.rounds(entry["at"] - 1, entry["at"])]
                print("      BROKEN", near, str(entry)[:900])
        return not any(self.broken.values())


def holds(folder):
    checker = Checker(Path(folder))
    print(f"{folder}: {len(checker.all['round'])} rounds, {len(checker.all['fault'])} faults")
    for check in (checker.check_history, checker.check_streams, checker.check_feeds, checker.check_copies,
                  checker.check_commands, checker.check_trail, checker.check_service, checker.check_status):
        check()
    return checker.report()


if __name__ == "__main__":
    sys.exit(not all([holds(folder) for folder in sys.argv[1:]]))
