"""Shows that the judge can fail: each forgery of a good record must break the promise that it aims at."""

import record
from judge import RESTORED, Judge

FORGERIES = []


def breaks(promise):
    return lambda forge: FORGERIES.append((promise, forge))


def answers(lines):
    return [line for line in lines["clients"] if line["event"] == "got"]


def middle(items):
    return items[len(items) // 2]


def rewrite(line, column, change):
    fields = line["text"].split(" ")
    fields[column] = str(change(fields[column]))
    line["text"] = " ".join(fields)


def later_reports(lines):
    half = len(lines["status"]) // 2
    return [line["workloads"][0] for line in lines["status"][half:]]


@breaks("once and in order")
def reply_lost(lines):
    lines["clients"].remove(middle(answers(lines)))


@breaks("once and in order")
def reply_repeated(lines):
    lines["clients"].append(answers(lines)[-1])


@breaks("once and in order")
def replies_swapped(lines):
    first, second = [line for line in answers(lines) if line["conn"] == 0][10:12]
    first["text"], second["text"] = second["text"], first["text"]


@breaks("once and in order")
def request_run_twice(lines):
    for line in answers(lines):
        rewrite(line, 0, lambda serial: int(serial) + (int(serial) > 500))


@breaks("one history")
def one_reply_rolled_back(lines):
    for line in answers(lines):
        rewrite(line, 0, lambda serial: int(serial) - (int(serial) > 500))


@breaks("one history")
def reply_from_a_fork(lines):
    rewrite(middle(answers(lines)), 4, lambda link: link + "0")


@breaks("no rollback")
def later_request_ran_earlier(lines):
    middle([line for line in lines["clients"] if line["event"] == "sent"])["t"] += 2


@breaks("memory intact")
def page_from_another_epoch(lines):
    rewrite(middle(answers(lines)), 7, lambda found: found + "1")


@breaks("clock and timer")
def clock_went_back(lines):
    rewrite(middle(answers(lines)), 1, lambda clock: int(clock) - 10**9)


@breaks("the clock is right")
def clock_stays_ahead(lines):
    for line in answers(lines):
        rewrite(line, 1, lambda clock: int(clock) + 2 * 10**9)


@breaks("clock and timer")
def timer_stopped(lines):
    for line in answers(lines):
        rewrite(line, 2, lambda ticks: min(int(ticks), 100))


@breaks("no disk, no reply")
def served_without_a_disk(lines):
    lines["marks"].append({"t": middle(answers(lines))["t"], "event": "no replies"})


@breaks("pause")
def late_reply(lines):
    middle(answers(lines))["t"] += 1


@breaks("same connection")
def connection_reset(lines):
    lines["clients"].append({**answers(lines)[-1], "event": "closed"})


@breaks("protected is true")
def protected_by_a_dead_standby(lines):
    lines["marks"].append({"t": middle(lines["status"])["t"], "event": "down", "node": "h2"})


@breaks("protected is true")
def protected_without_a_witness(lines):
    later_reports(lines)[0]["witness"] = None


@breaks("protected is true")
def protected_by_one_disk(lines):
    later_reports(lines)[0]["witnesses"] = ["h3"]


@breaks("protected is true")
def protected_by_a_dead_second_witness(lines):
    later_reports(lines)[-1]["witnesses"] = ["h3", "h4"]
    lines["marks"].append({"t": middle(lines["status"])["t"], "event": "down", "node": "h4"})


@breaks("protected again")
def never_protected_again(lines):
    for report in later_reports(lines):
        report["state"] = "unprotected"


@breaks("no false failover")
def failover_without_a_fault(lines):
    for report in later_reports(lines):
        report["term"] += 1


@breaks("one primary")
def two_primaries_in_a_term(lines):
    later_reports(lines)[0]["primary"] = "h5"


@breaks("ccr verify succeeds")
def copies_differ(lines):
    next(mark for mark in lines["marks"] if mark.get("what") == "ccr verify succeeds")["held"] = False


def demand(lines, **more):
    """Lets replies be late, but demands something else."""
    phase = next(mark for mark in lines["marks"] if mark["event"] == "phase")
    phase["limit"] = 15
    nothing = {"silence": None, "kept": False, "prompt": [], "lagging": []}
    lines["marks"].append({**phase, "event": "demand", **nothing, **more})


def hold_replies(lines):
    start = middle(answers(lines))["t"]
    for line in answers(lines):
        if start < line["t"] < start + 1.2:
            line["t"] = start + 1.2


@breaks("replies keep coming")
def silence_in_a_shortage(lines):
    demand(lines, silence=1)
    hold_replies(lines)


@breaks("pause")
def idle_workload_waits(lines):
    demand(lines, prompt=["w0"])
    hold_replies(lines)


@breaks("replicas are kept")
def replica_replaced(lines):
    demand(lines, kept=True)
    later_reports(lines)[0]["witness"] = "h5"


@breaks("replicas are kept")
def replica_lags_for_long(lines):
    demand(lines, kept=True)
    report = later_reports(lines)[0]
    report.update(standby=None, lags=[{"role": "standby", "host": report["standby"], "age_us": 600_000}])


@breaks("replicas are kept")
def witness_lags_for_long_by_the_record_alone(lines):
    demand(lines, kept=True)
    for report in later_reports(lines):
        far = report["witness"]
        report.update(witness=None, witnesses=[report["primary"]], lagging=[far], lags=[])


@breaks("a report is of one moment")
def protected_beside_a_later_record(lines):
    report = later_reports(lines)[0]
    report["lagging"] = [report["standby"]]


@breaks("a short link throttles")
def guest_outruns_a_laggard(lines):
    demand(lines, kept=True)
    for number, report in enumerate(later_reports(lines)):
        lag = {"role": "standby", "host": report["standby"], "age_us": 600_000}
        report["lags"] = [{**lag, "lacking_bytes": number << 18}]


def throughout(lines, protected):
    since, until = lines["status"][0]["t"], lines["status"][-1]["t"]
    span = {"t": until, "since": since, "protected": protected, "full": "standby h2"}
    lines["marks"].append({"event": "throughout", **span})


@breaks("slow is not protected")
def protected_once_on_a_slow_link(lines):
    throughout(lines, protected=False)
    for line in lines["status"]:
        line["workloads"][0]["state"] = "unprotected"
    later_reports(lines)[0]["state"] = "protected"


@breaks("a share is protected")
def unprotected_once_on_a_share(lines):
    throughout(lines, protected=True)
    later_reports(lines)[0]["state"] = "unprotected"


@breaks("the link is named")
def wrong_link_named(lines):
    throughout(lines, protected=True)
    later_reports(lines)[0]["throttled"] = "the link to witness h3 is full"


def fail_over(lines, cause):
    """Returns when h1 was lost, a second before the next term begins."""
    when = middle(lines["status"])["asked"]
    for report in later_reports(lines):
        report.update(term=2, primary="h5", last_failover={"unix_time": when, "cause": cause})
    for line in lines["status"]:
        if when - 1 < line["asked"] < when:
            line["workloads"][0]["state"] = "down"
    for mark in lines["marks"]:
        if mark["event"] == "phase":
            mark["moves"] = ["h1"]
    lines["marks"].append({"t": when - 1, "event": "down", "node": "h1"})
    return when - 1


def cut(lines, when, senders, receivers):
    lines["marks"].append({"t": when, "event": "cut", "senders": senders, "receivers": receivers})


@breaks("the standby goes first")
def witness_before_a_live_standby(lines):
    fail_over(lines, RESTORED + "h3")


@breaks("the standby goes first")
def witness_first_as_etcd_returns(lines):
    when = fail_over(lines, RESTORED + "h3")
    cut(lines, when, ["h1", *record.ETCD], ["h2", "h3"])
    for member in record.ETCD:
        lines["marks"].append({"t": when, "event": "down", "node": member})
        lines["marks"].append({"t": when + 0.5, "event": "up", "node": member})


@breaks("the standby goes first")
def witness_first_long_after_the_standby_recovered(lines):
    when = fail_over(lines, RESTORED + "h3")
    cut(lines, when - 2, ["h2"], ["h3", *record.ETCD])
    lines["marks"].append({"t": when - 2, "event": "down", "node": "h2"})
    lines["marks"].append({"t": when - 1.9, "event": "up", "node": "h2"})


def starve(lines, number, slower):
    """Makes six workloads of the one, and lets that many answer slower for 2 s after a takeover."""
    start = fail_over(lines, "primary h1 was silent for 200 ms") + 1
    phase = next(mark for mark in lines["marks"] if mark["event"] == "phase")
    phase["limit"] = 15
    lines["marks"].insert(lines["marks"].index(phase) + 1, {**phase, "t": start + 2})
    lines["marks"].append({"t": start, "event": "fair shares"})
    for line in lines["status"]:
        line["workloads"] = [{**line["workloads"][0], "name": f"w{index}"} for index in range(6)]
    lines["clients"] = [
        {**line, "conn": (index, line["conn"]), "workload": f"w{index}"}
        for index in range(6)
        for line in lines["clients"]
    ]
    for line in answers(lines):
        if line["conn"][0] < number and start < line["t"] < start + 2:
            line["t"] = min(start + slower * (line["t"] - start), start + 2)


@breaks("shares are fair")
def one_guest_starved(lines):
    starve(lines, 1, slower=4)


@breaks("shares are fair")
def most_guests_starved(lines):
    starve(lines, 4, slower=10)


@breaks("same connection")
def address_drops_with_the_gateways(lines):
    last = answers(lines)[-1]
    for line in lines["clients"] + lines["marks"]:
        line.update({"open": {"gateway": record.ADDRESS}, "phase": {"drops": ["*"]}}.get(line["event"], {}))
    lines["clients"].append({**last, "event": "closed"})


def publish(lines, replies):
    texts = [(line["t"], line["text"].split()) for line in replies]
    lines["feed"] = [{"t": t, "workload": "w0", "text": f"{words[0]} {words[4]}"} for t, words in texts]


@breaks("a datagram is of the one history")
def datagram_of_a_lost_state(lines):
    publish(lines, answers(lines))
    rewrite(middle(lines["feed"]), 1, lambda link: link + "0")


@breaks("datagrams keep coming")
def datagrams_end(lines):
    publish(lines, answers(lines)[:1000])


@breaks("served")
def no_clients(lines):
    lines["clients"].clear()


def missed(folder):
    """The forgeries that pass, given the record of the scenario `calm`."""
    names = []
    for promise, forge in FORGERIES:
        lines = record.load(folder)
        forge(lines)
        if promise not in Judge(lines).verdict()["broken"]:
            names.append(forge.__name__)
    return names
