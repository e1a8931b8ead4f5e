"""The story that scripts/demo tells: trade against a few matchers, kill a primary's host, lose nothing."""

import argparse
import secrets
import signal
import statistics
import time
from contextlib import ExitStack
from pathlib import Path

from harness.control import Control, Status, Workload
from harness.faults import longest_wait_ms
from harness.load import UNTIL_STOPPED, Load, slices_between
from harness.local_cluster import GATEWAYS, LocalCluster
from harness.network import Segment, ip_of
from harness.options import DEFAULT_BIN
from harness.private_segment import enter_private_segment
from harness.processes import program, run, signal_group
from harness.scope import Failure, Json, run_script, temporary_directory, wait_for

MATCHERS = 3
RATE = 1000
SESSIONS = 20
CALM_SECONDS = 3
RECOVERY_SECONDS = 120


def step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def show(status: Status) -> None:
    for name, row in status.items():
        place = f" at {row['address']}" if row["address"] else ""
        print(
            f"   {name}{place}: {row['state']}, primary {row['primary']}, standby {row['standby']}, "
            f"witnesses {' and '.join(row['witnesses'])}, term {row['term']}",
            flush=True,
        )


def show_compression(before: Status, after: Status) -> None:
    dirty, wire = (
        sum(after[name][counter] - before[name][counter] for name in after) / 1e6
        for counter in ("dirty_bytes", "wire_bytes")
    )
    print(
        f"   compression: {dirty:.0f} MB of pages written, {wire:.1f} MB sent to the standbys with the "
        f"replies, {dirty / wire:.0f} to 1",
        flush=True,
    )


def kill_primary(cluster: LocalCluster, name: str) -> float:
    """Returns the Unix time of the kill, once every workload is protected again."""
    control = cluster.control
    before = control.status()[name]
    step(f"Killing {before['primary']}, the host of {name}'s primary, with SIGKILL")
    leader = cluster.process(before["primary"])["pid"]
    killed = time.time()
    signal_group(leader, signal.SIGKILL)
    wait_for(
        "a takeover", lambda: bool(control.status()[name]["term"] > before["term"]), RECOVERY_SECONDS, 0.2
    )
    show(control.wait_until_protected(RECOVERY_SECONDS))
    print(f"   all are protected again, {time.time() - killed:.1f} s after the kill", flush=True)
    return killed


def show_outcome(control: Control, workloads: list[Workload], results: Json, killed: float) -> None:
    step("What the traders saw")
    if results["errors"]:
        raise Failure(results["errors"][0])
    pooled, series = results["pooled"], results["servers"][0]["series"]
    at = killed - results["start_unix"]
    usual = statistics.median(slices_between(series, "p50_ms", 0, at))
    pause_ms = longest_wait_ms(series, at, results["seconds"])
    print(
        f"   pause: {pause_ms:.0f} ms was the longest wait for a reply "
        f"from {workloads[0].name}; the usual wait was {usual:.1f} ms"
    )
    print(f"   no connection dropped, and each of {pooled['latency']['count']} requests got one right answer")
    print(
        f"   no order was lost: {pooled['swept_orders']} resting orders were all there at the end, and "
        f"{pooled['fills']} fills balance",
        flush=True,
    )
    for workload in workloads:
        control.verify(workload.name)
    print("   every standby and witness equals its primary")


def main(scope: ExitStack) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=DEFAULT_BIN, help="where the built programs are")
    parser.add_argument("--address", action="store_true", help="give each server an address; needs root")
    options = parser.parse_args()
    binaries = options.bin
    ccr, matcher, client = (program(binaries, name) for name in ("ccr", "ccr-matcher", "ccr-load"))
    directory = temporary_directory(scope)

    step("Starting a local cluster")
    if options.address:
        enter_private_segment()
    cluster = LocalCluster(scope, ccr, directory, ["--client-device", Segment.DEVICE] * options.address)
    control = cluster.control

    step(f"Creating {MATCHERS} FIX matching servers, which check each trader's password")
    password, traders = secrets.token_hex(16), directory / "traders"
    hashes = (run(["openssl", "passwd", "-6", password]) for _ in range(SESSIONS))
    traders.write_text("".join(f"LOAD{number}:{line}" for number, line in enumerate(hashes)))
    flags = ["--credentials", traders.name, "--prefill", "64MiB"]
    workloads = [
        Workload(f"matcher{index}", port, "1GiB", [matcher, *flags, "--seed", index])
        for index, port in enumerate(cluster.workload_ports[:MATCHERS])
    ]
    addresses = [Segment.address(index) for index in range(MATCHERS)] * options.address
    for index, workload in enumerate(workloads):
        address = {"address": addresses[index]} if addresses else {}
        control.create(workload, {"file": str(traders)} | address)
    show(control.status())

    step(f"Trading: {SESSIONS} sessions and {RATE} requests a second on each")
    schedule = ["--rate", RATE, "--warm-up", 0, "--seconds", UNTIL_STOPPED]
    schedule += ["--own-addresses"] * options.address
    load = Load(
        scope,
        [client, "--sessions", SESSIONS, "--password", password, *schedule],
        [ip_of(each) for each in addresses] or GATEWAYS,
        [workload.port for workload in workloads],
        directory,
    )
    before = control.status()
    time.sleep(CALM_SECONDS)
    show_compression(before, control.status())

    killed = kill_primary(cluster, workloads[0].name)
    time.sleep(1)
    load.stop()
    show_outcome(control, workloads, load.results(), killed)


if __name__ == "__main__":
    run_script(main)
