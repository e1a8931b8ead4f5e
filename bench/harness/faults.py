"""Takes primaries' hosts down under load, and works out from the clients' waits what that cost."""

import signal
import statistics
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness.control import ROLES, SLOW_SECONDS, Control, Status, unprotected
from harness.load import SLICE_SECONDS, slices_between
from harness.newcomers import longest_handshake_ms
from harness.options import Fault, LinkDrop
from harness.processes import Process
from harness.rack import Rack
from harness.scope import Failure, Json, wait_for

TAKEOVER_SECONDS = 60
DOWN_SECONDS = 1  # how long a host stays down after its workloads have moved
CALM_SLICES = 5  # latency is back once this many slices in a row are near the usual
USUAL_FACTOR = 2


@dataclass(frozen=True)
class Failover:
    unix: float
    hosts: list[str]
    victims: list[str]  # the workloads whose primary was on one of them
    protected_seconds: float  # until the victims were protected
    all_protected_seconds: float  # and those that lost a replica too
    handshake_ms: float = 0  # the longest of a new connection to a victim's address


class Terms:
    """Knows which changes of primary have a cause: a fault, or the planned move back that follows one."""

    def __init__(self, status: Status) -> None:
        self._known: dict[str, int] = {name: row["term"] for name, row in status.items()}
        self._displaced: set[str] = set()  # by a fault, and not moved back since

    def excuse(self, victims: Sequence[str]) -> None:
        """A fault gives each of its victims one new term."""
        for name in victims:
            self._known[name] += 1
        self._displaced.update(victims)

    def check(self, status: Status) -> None:
        for name, row in status.items():
            known = self._known[name]
            if row["term"] == known:
                continue
            planned = "switchover" in (row["last_failover"] or {}).get("cause", "")
            if row["term"] != known + 1 or not planned or name not in self._displaced:
                raise Failure(f"{name} went from term {known} to {row['term']} without a fault")
            self._displaced.remove(name)
            self._known[name] += 1


def choose_hosts(status: Status, order: Sequence[str], count: int) -> list[str]:
    """The hosts of the first `count` primaries that can fail together and cost no workload two copies,
    or its quorum of notaries."""

    def survives(row: Json, lost: Sequence[str]) -> bool:
        notaries = row.get("notaries", [])
        has_quorum = 2 * sum(each in lost for each in notaries) < max(len(notaries), 1)
        return has_quorum and sum(row[role] in lost for role in ROLES) <= 1

    hosts: list[str] = []
    for name in order:
        wider = [*hosts, status[name]["primary"]]
        if all(survives(row, wider) for row in status.values()):
            hosts = list(dict.fromkeys(wider))
        if sum(row["primary"] in hosts for row in status.values()) >= count:
            return hosts
    raise Failure(f"no {count} primaries can fail without their replicas: add --guests or --witness-hosts")


def hit(rack: Rack, hosts: Sequence[str], kind: str) -> None:
    for name in hosts:
        rack.hosts[name].signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    if kind == "silent":  # stopping first makes it one moment, though pulling the cables takes a while
        for name in hosts:
            rack.set_connected(name, False)
            rack.hosts[name].signal(signal.SIGKILL)


def bring_back(rack: Rack, host: str, kind: str) -> None:
    if kind == "silent":
        rack.set_connected(host, True)
    if kind == "freeze":
        rack.hosts[host].signal(signal.SIGCONT)
    else:
        rack.hosts[host].restart()


def fail_over(
    rack: Rack, fault: Fault, order: Sequence[str], terms: Terms, at_unix: float = 0
) -> Failover:
    """Hits the hosts, brings them back once their workloads have moved, and waits for full protection."""
    control = rack.control
    before = control.wait_until_protected()
    terms.check(before)
    chosen = choose_hosts(before, order, fault.count)
    victims = [name for name, row in before.items() if row["primary"] in chosen]
    protected_at: list[float] = []

    def look() -> Status:
        status = control.status()
        if (
            not protected_at
            and moved(status)
            and all(status[name]["state"] == "protected" for name in victims)
        ):
            protected_at.append(time.time())
        return status

    def moved(status: Status) -> bool:
        return all(status[name]["term"] > before[name]["term"] for name in victims)

    addressed = [each for each in rack.workloads if rack.segment and each.name in victims]
    targets = list(zip(rack.addresses_of(addressed), (each.port for each in addressed)))
    newcomers = ThreadPoolExecutor(1)
    time.sleep(max(0, at_unix - time.time()))
    began = time.time()
    hit(rack, chosen, fault.kind)
    handshakes = newcomers.submit(longest_handshake_ms, rack.clients, targets)
    newcomers.shutdown(wait=False)
    wait_for(f"a takeover from {', '.join(chosen)}", lambda: moved(look()), TAKEOVER_SECONDS, 0.1)
    back_at = time.time() + DOWN_SECONDS
    wait_for("the clock", lambda: look() and time.time() >= back_at, TAKEOVER_SECONDS, 0.2)
    for name in chosen:
        bring_back(rack, name, fault.kind)
    wait_for("protection after a failover", lambda: not unprotected(look()), SLOW_SECONDS, 0.2)
    terms.excuse(victims)
    return Failover(began, chosen, victims, protected_at[0] - began, time.time() - began, handshakes.result())


def refill(control: Control, hosts: Mapping[str, Process], role: str, name: str) -> Json:
    """Kills the host of one of that workload's replicas for good, and times the return of protection."""
    before = control.wait_until_protected()
    host = before[name][role]
    victims = [each for each, row in before.items() if row[role] == host]

    def refilled() -> bool:
        status = control.status()
        return not unprotected(status) and all(status[each][role] != host for each in victims)

    began = time.time()
    hosts[host].retire()
    wait_for(f"a new {role}", refilled, SLOW_SECONDS, 0.1)
    return {"role": role, "workloads": len(victims), "seconds": time.time() - began}


def longest_wait_ms(series: Json, start: float, end: float) -> float:
    # A request that was sent just before the fault waits through it too.
    return max(slices_between(series, "max_ms", start - SLICE_SECONDS, end), default=0)


def seconds_until_calm(series: Json, usual_until: float, start: float, end: float) -> float | None:
    """How long after `start` the p99 was back within twice what it was before `usual_until`, if it was."""
    usual = statistics.median(slices_between(series, "p99_ms", 0, usual_until) or [0])
    calm = 0
    for index, value in enumerate(slices_between(series, "p99_ms", start, end), int(start / SLICE_SECONDS)):
        # A slice of zero had no request: its client was still waiting for an earlier one.
        calm = calm + 1 if 0 < value <= USUAL_FACTOR * usual else 0
        if calm == CALM_SLICES:
            return max(0, (index + 1 - calm) * SLICE_SECONDS - start)
    return None


def slowest(times: Sequence[float | None]) -> float | None:
    return None if None in times else max((each for each in times if each is not None), default=0)


def describe_failovers(
    failovers: Sequence[Failover], series: Mapping[str, Json], start_unix: float, seconds: float
) -> list[Json]:
    """`series` has each workload's, counted from `start_unix`."""
    starts = [failover.unix - start_unix for failover in failovers]
    ends = [start - 2 * SLICE_SECONDS for start in starts[1:]] + [seconds]
    described = []
    for failover, start, end in zip(failovers, starts, ends):
        waits = {name: longest_wait_ms(each, start, end) for name, each in series.items()}
        described.append(
            {
                "at_seconds": start,
                "hosts": failover.hosts,
                "victims": failover.victims,
                "pause_ms": max(waits[name] for name in failover.victims),
                "handshake_ms": failover.handshake_ms,
                "others_longest_wait_ms": max(
                    (waits[name] for name in waits if name not in failover.victims), default=0
                ),
                "p99_back_seconds": slowest(
                    [seconds_until_calm(series[name], starts[0], start, end) for name in failover.victims]
                ),
                "protected_seconds": failover.protected_seconds,
                "all_protected_seconds": failover.all_protected_seconds,
            }
        )
    return described


def describe_freeze(at: float, series: Mapping[str, Json], seconds: float) -> Json:
    spans = {"calm_ms": (SLICE_SECONDS, at - 2 * SLICE_SECONDS), "since_ms": (at, seconds)}
    return {key: max(longest_wait_ms(each, *span) for each in series.values()) for key, span in spans.items()}


def describe_link_drop(drop: LinkDrop, series: Mapping[str, Json], seconds: float) -> Json:
    returned = drop.at + drop.seconds
    return {
        "longest_wait_ms": max(longest_wait_ms(each, drop.at, seconds) for each in series.values()),
        "p99_back_seconds": slowest(
            [seconds_until_calm(each, drop.at, returned, seconds) for each in series.values()]
        ),
    }
