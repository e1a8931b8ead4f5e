"""Holds a record against the promises. Writes verdict.json beside it, and exits with 1 if one is broken."""

import argparse
import json
import math
import re
import sys
from collections import Counter, defaultdict, namedtuple
from itertools import accumulate, chain, pairwise, product
from pathlib import Path
from statistics import mean, median

import record

ROLES = ("primary", "standby", "witness")
NOTICE_S = 0.25  # `protected` may outlive a host by this much
CLOCK_ERROR_S = 1.0
LONG_S = 1.0  # each longer wait is listed, allowed or not
RESTORED = "restored from witness "  # how the cause of such a failover begins
LEAST_SHARE = 1 / 3  # of a fair one
BRIEF_US = 500_000  # a replica that lags for less counts as kept
BURST_BYTES = 1 << 20  # that a throttled guest may write at once
SHARE_SPAN_S = 1.0  # a shorter time holds too few epochs to compare shares

Reply = namedtuple("Reply", "serial clock ticks previous link block writer found left sent got")


def replica_hosts(report):
    """A sudden queue may make one step aside for a moment, which keeps its copy."""
    places = {("witness", host) for host in [report["witness"], *report.get("witnesses", [])] if host}
    places |= {("standby", host) for host in [report["standby"]] if host}
    places |= {(lag["role"], lag["host"]) for lag in report.get("lags", []) if lag["age_us"] < BRIEF_US}
    return tuple(sorted(places))


class Judge:
    def __init__(self, lines):
        self.lines = lines
        self.broken = defaultdict(list)
        self.phases = [dict(mark) for mark in lines["marks"] if mark["event"] == "phase"]
        for phase, end in zip(self.phases, [later["t"] for later in self.phases[1:]] + [math.inf]):
            phase.update(end=end, longest=0, quietest=0, silence=None, kept=False, prompt=[], lagging=[])
        for mark in lines["marks"]:
            if mark["event"] == "demand":
                (phase,) = self.during(mark["t"], mark["t"])
                phase.update({key: mark[key] for key in ("silence", "kept", "prompt", "lagging")})
        self.replies = defaultdict(list)
        self.unanswered = Counter()
        self.pauses = {}
        self.restores = []
        self.shares = []

    def require(self, held, promise, detail):
        if not held:
            self.broken[promise].append(detail)

    def during(self, start, end):
        return [phase for phase in self.phases if phase["t"] <= end and start < phase["end"]]

    def allowed(self, key, name, start, end):
        return any(name in phase[key] or "*" in phase[key] for phase in self.during(start, end))

    def connections(self):
        by_conn = defaultdict(lambda: defaultdict(list))
        for line in self.lines["clients"]:
            by_conn[line["conn"]][line["event"]].append(line)
        for conn, events in by_conn.items():
            self.connection(conn, events["open"][0], events["sent"], events["got"], events["closed"])

    def connection(self, conn, opened, sent, got, closed):
        workload, gateway = opened["workload"], opened["gateway"]
        for line in closed:
            excused = self.may_close(gateway, opened["t"], line["t"])
            self.require(excused, "same connection", f"{conn} on {gateway}: {line}")
            if len(got) < len(sent):
                self.wait(workload, gateway, sent[len(got)]["t"], line["t"])
        complete = len(got) == len(sent) or (closed and len(got) < len(sent))
        self.require(complete, "once and in order", f"{conn}: {len(sent)} sent, {len(got)} answered")
        self.unanswered[workload] += len(sent) - len(got)
        last = heard = 0
        for request, answer in zip(sent, got):
            fields = answer["text"].split(" ", 9)
            if fields[9:] != [request["text"]] or int(fields[0]) <= last:
                return self.require(False, "once and in order", f"{request} was answered by {answer}")
            serial, clock, ticks, previous, link, block, writer, found, left = fields[:9]
            last = int(serial)
            reply = (last, int(clock), int(ticks), previous, link, block, int(writer), found, left)
            self.replies[workload].append(Reply(*reply, request["t"], answer["t"]))
            self.clock(workload, int(clock) / 1e9, request["t"], answer["t"])
            self.wait(workload, gateway, request["t"], answer["t"])
            self.silence(workload, max(heard, request["t"]), answer["t"])
            heard = answer["t"]

    def may_close(self, gateway, opened, closed):
        if gateway != record.ADDRESS:
            return self.allowed("drops", gateway, closed, closed)
        resets = [mark for mark in self.lines["marks"] if mark["event"] == "resets"]
        return any(opened < mark["t"] and mark["since"] < closed for mark in resets)

    def clock(self, workload, reading, start, end):
        behind = reading < start - CLOCK_ERROR_S and not self.allowed("lagging", workload, start, end)
        detail = f"{workload} read {reading:.3f} between {start:.3f} and {end:.3f}"
        self.require(not behind and reading < end + CLOCK_ERROR_S, "the clock is right", detail)

    def silence(self, workload, start, end):
        """Unlike a wait, this leaves out the time that a request stood behind earlier ones."""
        for phase in self.during(start, end) if end - start >= 0.02 else []:
            seconds = round(min(end, phase["end"]) - max(start, phase["t"]), 3)
            phase["quietest"] = max(phase["quietest"], seconds)
            detail = f"{workload} heard nothing for {seconds} s until {end:.3f} in '{phase['what']}'"
            self.require(seconds < (phase["silence"] or math.inf), "replies keep coming", detail)

    def wait(self, workload, gateway, start, end):
        seconds = round(end - start, 3)
        if seconds < 0.02:
            return
        phase = max(reversed(self.during(start, end)), key=lambda each: each["limit"])
        phase["longest"] = max(phase["longest"], seconds)
        limit = phase["limit"] if self.allowed("slow", gateway, phase["t"], phase["t"]) else LONG_S
        if workload in phase["prompt"]:
            limit = LONG_S
        self.require(seconds < limit, "pause", f"{workload} waited {seconds} s in '{phase['what']}'")
        key = (workload, phase["t"])
        if seconds >= LONG_S and seconds > self.pauses.get(key, {"seconds": 0})["seconds"]:
            self.pauses[key] = {
                "workload": workload,
                "start": start,
                "seconds": seconds,
                "phase": phase["what"],
                "limit": limit,
            }

    def history(self, workload):
        """All replies lie on one chain, and its gaps are requests that were lost with their connections."""
        replies = sorted(self.replies[workload])
        serials = {reply.serial for reply in replies}
        gaps = replies[-1].serial - len(serials)
        self.require(gaps <= self.unanswered[workload], "once and in order", f"{workload} ran {gaps} unseen")
        latest_sent = 0
        for before, reply in pairwise(replies):
            pair = (workload, before, reply)
            self.require(reply.serial != before.serial, "one history", pair)
            self.require(
                reply.serial != before.serial + 1 or reply.previous == before.link, "one history", pair
            )
            latest_sent = max(latest_sent, before.sent)
            self.require(latest_sent <= reply.got, "no rollback", pair)
            self.require(before.clock <= reply.clock and before.ticks <= reply.ticks, "clock and timer", pair)
        self.require(replies[-1].ticks > replies[-min(200, len(replies))].ticks, "clock and timer", workload)

        last_writes = {}
        for reply in replies:
            writer, left = last_writes.get(reply.block, (0, "0"))
            unseen = writer < reply.writer < reply.serial and reply.writer not in serials
            intact = unseen or (reply.writer, reply.found) == (writer, left)
            self.require(intact, "memory intact", (workload, reply, writer, left))
            last_writes[reply.block] = (reply.serial, reply.left)

    def feed(self, workload):
        """A datagram of a state that was then lost has a link that the chain lacks."""
        links = {reply.serial - 1: reply.previous for reply in self.replies[workload]}
        links |= {reply.serial: reply.link for reply in self.replies[workload]}
        heard = [line for line in self.lines["feed"] if line["workload"] == workload]
        for line in heard:
            serial, link = line["text"].split()
            is_kept = links.setdefault(int(serial), link) == link
            self.require(is_kept, "a datagram is of the one history", line)
        self.require(heard and heard[-1]["t"] > self.phases[-1]["t"], "datagrams keep coming", heard[-1:])

    def outages(self):
        since = {}
        for mark in self.lines["marks"]:
            if mark["event"] == "down":
                since.setdefault(mark["node"], mark["t"])
            elif mark["event"] == "up" and mark["node"] in since:
                yield mark["node"], since.pop(mark["node"]), mark["t"]
        yield from ((node, start, math.inf) for node, start in since.items())

    def cut_from(self, node, start, end):
        """The nodes that it was cut from, either way, at some time between. A heal marks each sender `up`."""
        others = set()
        ups = [mark for mark in self.lines["marks"] if mark["event"] == "up"]
        for cut in self.lines["marks"]:
            if cut["event"] != "cut" or cut["t"] > end:
                continue
            healed = {up["node"] for up in ups if cut["t"] < up["t"] < start}
            for pair in product(set(cut["senders"]) - healed, cut["receivers"]):
                if node in pair:
                    others.update(pair)
        return others - {node}

    def samples(self, workload):
        return [
            {**each, "asked": line["asked"], "t": line["t"]}
            for line in self.lines["status"]
            for each in line["workloads"]
            if each["name"] == workload
        ]

    def failovers(self, workload):
        """Each one that status showed, with its term."""
        seen = {}
        for report in sorted(self.samples(workload), key=lambda each: each["term"]):
            if failover := report["last_failover"]:
                seen.setdefault(failover["unix_time"], {**failover, "term": report["term"]})
        return list(seen.values())

    def standby_first(self, workload):
        reports = sorted(self.samples(workload), key=lambda each: each["asked"])
        for failover in self.failovers(workload):
            if not failover["cause"].startswith(RESTORED):
                continue
            when, term = failover["unix_time"], failover["term"]
            earlier = [each for each in reports if each["term"] < term and each["asked"] < when]
            excuse = self.why_not_the_standby(earlier, failover["cause"].removeprefix(RESTORED), when)
            self.restores.append({"workload": workload, "t": when, "standby": excuse or "was well"})
            self.require(excuse, "the standby goes first", (workload, failover))

    def why_not_the_standby(self, reports, witness, when):
        """Any fault counts since the standby was last known to be well, as a restart loses its copy."""
        standby = reports[-1]["standby"] if reports else None
        if standby is None:
            return "was not recorded"
        led = [each for each in reports if each["state"] != "down"]  # only a primary records a standby
        terms = accumulate((each["term"] for each in led), max)
        led = [each for each, term in zip(led, terms) if each["term"] == term]  # but no deposed one
        known = [each for each in led if each["state"] == "protected" or each["standby"] != standby]
        since = known[-1]["asked"] - NOTICE_S if known else 0
        if any(node == standby and start < when and since < end for node, start, end in self.outages()):
            return "was lost"
        cut_from = self.cut_from(standby, since, when)
        if witness in cut_from:
            return "was cut from the witness"
        members = cut_from.intersection(record.ETCD) - self.cut_from(witness, since, when)  # it alone
        return "was cut from etcd" if 2 * len(members) > len(record.ETCD) else None

    def fair_shares(self, phase, workloads):
        """Counts replies from the last takeover, if any, to the phase's end. When most guests are starved the
        median is too, so a fair share is the mean if that is more, but no more than the guest asked for."""
        times = [each["unix_time"] for workload in workloads for each in self.failovers(workload)]
        start, end = max(times, default=phase["t"]), phase["end"]
        if end - start < SHARE_SPAN_S:
            return
        owed = {
            workload: [reply for reply in self.replies[workload] if reply.sent < end and start <= reply.got]
            for workload in sorted(workloads)
        }
        counts = {workload: sum(reply.got < end for reply in each) for workload, each in owed.items()}
        self.shares.append({"t": start, "seconds": round(end - start, 3), "replies": counts})
        fair = max(median(counts.values()), mean(counts.values()))
        for workload, count in counts.items():
            least = LEAST_SHARE * min(fair, len(owed[workload]))
            self.require(count >= least, "shares are fair", f"{workload} in {end - start:.2f} s: {counts}")

    def reports(self, workload):
        reports = self.samples(workload)
        self.require(reports and reports[-1]["state"] == "protected", "protected again", reports[-1:])
        outages = list(self.outages())
        newest, primaries = None, {}
        for report in sorted(reports, key=lambda each: each["t"]):
            if report["state"] == "protected":
                hosts = {report[role] for role in ROLES} - {None}
                witnesses = set(report.get("witnesses", []))  # 0.4.0 reports neither those nor notaries
                if report.get("notaries"):
                    self.require(len(witnesses) == 2, "protected is true", report)
                named = hosts | witnesses
                lost = [
                    node
                    for node, start, end in outages
                    if node in named and start + NOTICE_S < report["asked"] and report["t"] < end
                ]
                self.require(len(hosts) == 3 and not lost, "protected is true", (lost, report))
            if report["state"] not in ("protected", "unprotected"):
                continue
            lags = sorted(lag["host"] for lag in report.get("lags", []))
            self.require(lags == sorted(report.get("lagging", [])), "a report is of one moment", report)
            self.require(
                primaries.setdefault(report["term"], report["primary"]) == report["primary"],
                "one primary",
                report,
            )
            if newest and report["term"] < newest["term"]:
                self.require(report["asked"] < newest["first"], "one primary", (newest, report))
                continue
            changed = newest is None or report["term"] > newest["term"]
            if newest and changed:
                excused = self.allowed("moves", newest["primary"], newest["asked"], report["t"])
                self.require(excused, "no false failover", (workload, report["last_failover"]))
            newest = {**report, "first": report["t"] if changed else newest["first"]}

    def replicas(self, workload):
        samples = sorted(self.samples(workload), key=lambda each: each["asked"])
        for phase in self.phases:
            if not phase["kept"]:
                continue
            reports = [each for each in samples if phase["t"] <= each["asked"] and each["t"] < phase["end"]]
            seen = {replica_hosts(each): each["reason"] for each in reports}
            self.require(len(seen) <= 1, "replicas are kept", (workload, phase["what"], seen))

    def throttling(self, workload):
        """The guest may run ahead of a replica that has just stepped aside, until the queue shows."""
        for phase in (each for each in self.phases if each["kept"]):
            least = {}
            for report in sorted(self.samples(workload), key=lambda each: each["asked"]):
                if not phase["t"] <= report["asked"] < phase["end"]:
                    continue
                old = [lag for lag in report.get("lags", []) if lag["age_us"] > BRIEF_US]
                lacking = {lag["host"]: lag.get("lacking_bytes", 0) for lag in old}
                least = {host: min(size, least.get(host, size)) for host, size in lacking.items()}
                gained = max((size - least[host] for host, size in lacking.items()), default=0)
                self.require(gained < BURST_BYTES, "a short link throttles", (workload, phase["what"], old))

    def states(self, workload, span):
        reports = [
            {**each, "t": line["t"]}
            for line in self.lines["status"]
            if span["since"] <= line["asked"] and line["t"] <= span["t"]
            for each in line["workloads"]
            if each["name"] == workload
        ]
        promise = "a share is protected" if span["protected"] else "slow is not protected"
        for report in reports:
            detail = [report[key] for key in ("t", "name", "state", "reason", "throttled")]
            self.require((report["state"] == "protected") == span["protected"], promise, detail)
        said = {report["throttled" if span["protected"] else "reason"] for report in reports}
        named = any(re.search(f"the link to ({span['full']}) is full", text) for text in said)
        self.require(named, "the link is named", (workload, span, said))

    def verdict(self):
        self.connections()
        for mark in self.lines["marks"]:
            if mark["event"] == "expect":
                self.require(mark["held"], mark["what"], f"at {mark['t']:.3f}: {mark['detail']}")
        workloads = {each["name"] for line in self.lines["status"] for each in line["workloads"]}
        workloads -= {mark["name"] for mark in self.lines["marks"] if mark["event"] == "another guest"}
        self.require(workloads, "served", "no workload was seen")
        for workload in sorted(workloads | set(self.replies)):
            self.reports(workload)
            self.replicas(workload)
            self.throttling(workload)
            self.standby_first(workload)
            for mark in self.lines["marks"]:
                if mark["event"] == "throughout":
                    self.states(workload, mark)
            served = any(reply.sent > self.phases[-1]["t"] for reply in self.replies[workload])
            self.require(served, "served", f"{workload} answered nothing in the last phase")
            if self.replies[workload]:
                self.history(workload)
            if "feed" in self.lines:
                self.feed(workload)
        for mark in self.lines["marks"]:
            if mark["event"] == "fair shares":
                self.fair_shares(*self.during(mark["t"], mark["t"]), workloads)
            elif mark["event"] == "no replies":
                (phase,) = self.during(mark["t"], mark["t"])
                for reply in chain(*self.replies.values()):
                    self.require(not phase["t"] < reply.got < phase["end"], "no disk, no reply", reply)
        return {
            "replies": sum(map(len, self.replies.values())),
            "datagrams": len(self.lines.get("feed", [])),
            "broken": {key: {"count": len(each), "first": str(each[0])} for key, each in self.broken.items()},
            "pauses": list(self.pauses.values()),
            "restores": self.restores,
            "shares": self.shares,
            "phases": [
                {key: phase[key] for key in ("t", "what", "limit", "longest", "quietest")}
                for phase in self.phases
            ],
        }


def judge_folder(folder):
    verdict = Judge(record.load(folder)).verdict()
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return verdict


def summary(verdict):
    strict = max((phase["longest"] for phase in verdict["phases"] if phase["limit"] <= LONG_S), default=0)
    longest = max(phase["longest"] for phase in verdict["phases"])
    heading = (
        f"{'FAILED' if verdict['broken'] else 'ok'}: {verdict['replies']} replies; longest wait "
        f"{strict:.2f} s where 1 s is promised, {longest:.2f} s in all"
    )
    lines = [heading] + [
        f"    {promise} ({each['count']}): {each['first'][:600]}"
        for promise, each in verdict["broken"].items()
    ]
    return "\n".join(lines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    result = judge_folder(parser.parse_args().folder)
    print(summary(result))
    sys.exit(bool(result["broken"]))
