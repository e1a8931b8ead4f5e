#!/usr/bin/env python3
"""Checks a record against the promises: `verdict.py OUT`. Exits with 1 if one is broken."""
import json
import sys
from collections import Counter, defaultdict
from operator import itemgetter
from pathlib import Path

ONE_FAULT = {"kill", "pause", "cut", "etcd_down", "move", "backup"}
NEED_NO_OPERATOR = ONE_FAULT | {"kill_two", "kill_gateway", "blackout", "split", "etcd_back"}
CL_ORD_ID, CUM_QTY, EXEC_ID, LAST_PX, LAST_QTY, NUMBER, TYPE = "11", "14", "17", "31", "32", "34", "35"
QUANTITY, ORIGINAL, POSS_DUP, PRICE, SIDE, SYMBOL, TIME_IN_FORCE = "38", "41", "43", "44", "54", "55", "59"
POSS_RESEND, EXEC_TYPE = "97", "150"


def is_replicated(row):
    """It is protected, or would be but for room for a new witness, as with `--tight`."""
    return row["state"] == "protected" or row["reason"].endswith("a third disk has room")


class Book:
    """Price and time, as docs/matcher.md has it. `fills` has each order's (quantity, price) pairs."""

    def __init__(self):
        self.resting, self.fills = {}, defaultdict(list)

    def enter(self, order):
        sign, left = 1 if order[SIDE] == 1 else -1, order[QUANTITY]
        others = [one for one in self.resting.values()
                  if one[SIDE] != order[SIDE] and sign * one[PRICE] <= sign * order[PRICE]]
        if order[TIME_IN_FORCE] == 4 and sum(one[QUANTITY] for one in others) < left:
            return
        for other in sorted(others, key=lambda one: sign * one[PRICE]):
            if not (traded := min(left, other[QUANTITY])):
                break
            left, other[QUANTITY] = left - traded, other[QUANTITY] - traded
            for party in (order, other):
                self.fills[party[CL_ORD_ID]].append((traded, other[PRICE]))
            if not other[QUANTITY]:
                del self.resting[other[CL_ORD_ID]]
        if left and order[TIME_IN_FORCE] == 0:
            self.resting[order[CL_ORD_ID]] = {**order, QUANTITY: left}


class Verdict:
    def __init__(self, events):
        self.events, self.of = events, defaultdict(list)
        self.tried, self.broken = Counter(), defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.requests = {one["id"]: one for one in self.of["request"]}
        self.writes = {one["id"]: one for one in self.of["reply"] if self.requests[one["id"]]["verb"] == "w"}

    def expect(self, promise, is_kept, *evidence):
        self.tried[promise] += 1
        if not is_kept:
            self.broken[promise].append(evidence)

    def rounds(self, began, ended):
        return {one["name"] for one in self.of["round"] if one["began"] <= ended and began <= one["at"]}

    def check_chains(self):
        """A reply shows which request has its count, and which has the one before."""
        places, counts = {}, {}
        for reply in (one for one in self.of["reply"] + self.of["backup"] if "count" in one):
            workload, count, previous = reply.get("workload", "kv"), reply["count"], reply["previous"]
            is_write = reply.get("id") in self.writes
            shown = [(count, reply["id"]), (count - 1, previous)] if is_write else [(count, previous)]
            for at, name in shown:
                place = workload, reply["era"], at
                self.expect("one history", places.setdefault(place, name) == name, reply)
                self.expect("each request runs once", counts.setdefault(name, at) == at, reply)
                was_sent = name in self.requests and self.requests[name]["at"] <= reply["at"]
                self.expect("only what was sent runs", was_sent or (at, name) == (0, "-"), reply)

    def check_order(self):
        told, floors, latest, eras = Counter(), {}, Counter(), Counter()
        for event in self.events:
            history = event.get("workload"), event.get("era")
            if event["kind"] == "request":
                floors[event["id"]] = told[history]
            elif event["kind"] == "reply" and "count" in event:
                before = event["count"] - (event["id"] in self.writes)
                self.expect("no confirmed reply is lost", before >= floors[event["id"]], event)
                self.expect("a connection keeps its order", before >= latest[event["connection"]], event)
                self.expect("force ends the old history", event["era"] >= eras[event["workload"]], event)
                told[history] = max(told[history], event["count"])
                latest[event["connection"]], eras[event["workload"]] = event["count"], event["era"]

    def check_memory(self):
        """A write whose reply was lost with its gateway may have changed any slot."""
        slots, last = {}, None
        for write in sorted(self.writes.values(), key=itemgetter("workload", "era", "count")):
            slot = self.requests[write["id"]]["slot"]
            if last is None or write["previous"] != last["id"]:
                slots = {}
            elif "clock" in write:
                self.expect("no clock goes back", write["clock"] >= last["clock"], write)
            is_intact = write["old"] != "torn" and slots.get(slot, write["old"]) == write["old"]
            self.expect("memory and files are intact", is_intact, write)
            slots[slot], last = write["id"], write

    def check_backups(self):
        for backup in self.of["backup"]:
            told = [one["count"] for one in self.writes.values()
                    if (one["workload"], one["era"]) == ("kv", backup["era"]) and one["at"] < backup["began"]]
            self.expect("a backup has all that was told", backup["count"] >= max(told, default=0), backup)

    def check_sessions(self):
        highest = Counter()
        for event in self.of["fix"]:
            message = event["message"]
            is_in_turn = int(message[NUMBER]) == event["expected"]
            self.expect("FIX numbers have no gap or repeat",
                        is_in_turn or POSS_DUP in message or
                        (message[TYPE] in "A2" and int(message[NUMBER]) > event["expected"]), event)
            self.expect("no session is rejected", message[TYPE] not in "35j", event)
            if message[TYPE] == "8":
                era, number = int(message[SYMBOL][1:]), int(message[EXEC_ID])
                self.expect("ExecIDs rise over a restore", number > highest[era - 1], event)
                highest[era] = max(highest[era], number)

    def reports(self):
        found = {}
        for event in (one for one in self.of["fix"] if one["message"][TYPE] == "8"):
            message = event["message"]
            first = found.setdefault(int(message[EXEC_ID]), message)
            is_same = all(first.get(tag) == message.get(tag) for tag in (CL_ORD_ID, EXEC_TYPE, CUM_QTY))
            is_marked = first is message or POSS_DUP in message or POSS_RESEND in message
            self.expect("an ExecID means one thing", is_same and is_marked, event)
        return [found[number] for number in sorted(found)]

    def check_matching(self):
        """Replays the accepted orders. An era's last reports may have reached only one trader."""
        by_symbol = defaultdict(list)
        for report in self.reports():
            by_symbol[report[SYMBOL]].append(report)
        for reports in by_symbol.values():
            book, fills, entered = Book(), defaultdict(list), set()
            for report in reports[:-100]:
                name = report[CL_ORD_ID]
                request = self.requests[name]
                if request["verb"] == "F":
                    was_live = book.resting.pop(request["fields"][ORIGINAL], None)
                    self.expect("only a live order is canceled", was_live, report)
                elif name not in entered:
                    entered.add(name)
                    book.enter(request["fields"])
            for report in (one for one in reports if one[EXEC_TYPE] == "F"):
                fills[report[CL_ORD_ID]].append((int(report[LAST_QTY]), float(report[LAST_PX])))
            late = {report[CL_ORD_ID] for report in reports[-100:]}
            for name in entered - late:
                self.expect("fills follow price and time, and all arrive", fills[name] == book.fills[name],
                            name, fills[name], book.fills[name])

    def check_connections(self):
        opened = {one["connection"]: one["at"] for one in self.of["open"]}
        served = {one["connection"] for one in self.of["reply"]}
        for close in (one for one in self.of["close"] if one["connection"] in served):
            causes = [one["at"] for one in self.of["stop"] if close["gateway"] in one["names"]]
            causes += [one["began"] for one in self.of["command"]
                       if f"{close['workload']} is recovered by force" in one["text"]]
            is_excused = any(opened[close["connection"]] <= at <= close["at"] for at in causes)
            self.expect("connections are kept", is_excused, self.rounds(close["at"], close["at"]), close)

    def check_pauses(self):
        for reply in self.of["reply"]:
            sent = self.requests[reply["id"]]["at"]
            if (rounds := self.rounds(sent, reply["at"])) and rounds <= ONE_FAULT:
                wait = round(reply["at"] - sent, 2)
                self.expect("one fault costs under a second", wait < 1, wait, rounds, reply)

    def check_status(self):
        for status in self.of["status"]:
            for row in status["rows"].values():
                if not is_replicated(row):
                    self.expect("status gives a reason", row["reason"], status["at"], row)
                    continue
                hosts = {row["primary"], row["standby"], *row["witnesses"]}
                is_whole = len(hosts - {None}) >= 3 and len(set(row["witnesses"])) >= 2 and row["standby"]
                self.expect("protected is true", is_whole and not hosts & set(status["away"]), status)

    def check_rounds(self):
        for one in self.of["round"]:
            def during(kind):
                return [event for event in self.of[kind] if one["began"] <= event["at"] <= one["at"]]

            if one["name"] in NEED_NO_OPERATOR:
                self.expect("no operator is needed", not during("needs operator"), one)
        self.expect("protection returns", not self.of["stuck"], *self.of["stuck"])

    def check_commands(self):
        promised = {}
        for command in self.of["command"]:
            argv, is_forced = command["argv"], "recovered by force" in command["text"]
            if argv[0] != "recover":
                self.expect(f"{argv[0]} succeeds", command["code"] == 0, command)
            elif "--dry-run" in argv:
                promised[argv[1]] = command["code"] == 0 and not is_forced
            else:
                may_lose = "--force" in argv and not promised.get(argv[1])
                self.expect("recover loses no more than it said", may_lose or not is_forced, command)


def holds(out):
    with open(out / "record.jsonl") as file:
        verdict = Verdict([json.loads(line) for line in file])
    for name in vars(Verdict):
        if name.startswith("check_"):
            getattr(verdict, name)()
    print("rounds:", dict(Counter(one["name"] for one in verdict.of["round"])))
    print("replies:", dict(Counter(one["workload"] for one in verdict.of["reply"])))
    for promise, tries in verdict.tried.items():
        cases = verdict.broken.get(promise, [])
        print(f"{'BROKEN' if cases else 'kept':6} {promise}: {len(cases)} of {tries} fail")
        for case in cases[:3]:
            print("       ", *case)
    return not verdict.broken


if __name__ == "__main__":
    sys.exit(not holds(Path(sys.argv[1])))
