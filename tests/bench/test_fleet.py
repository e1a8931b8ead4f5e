"""bench/fleet, with two racks on addresses of this machine's own network namespace."""

import os
import re
import signal
import time

import pytest
from harness.network import Namespace
from harness.processes import Process, run, signal_group


def addresses(block, count):
    return ",".join(f"127.0.{block}.{index + 1}" for index in range(count))


def test_a_small_fleet_survives_a_primary(scope, root, binaries, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    fleet = [*Namespace(scope, "fleet", "", tmp_path).enter, root / "bench" / "fleet"]
    lists = {"etcd": addresses(1, 1), "standbys": addresses(2, 2), "primaries": addresses(3, 6)}
    lists["gateways"] = addresses(4, 2)
    layout, secret = tmp_path / "layout.json", tmp_path / "secret"
    layout.write_text(run([*fleet, "layout", "--workloads=2", *(f"--{k}={v}" for k, v in lists.items())]))
    secret.touch(0o600)
    secret.write_bytes(os.urandom(32))
    cluster = [layout, f"--bin={binaries}", f"--secret-file={secret}"]
    everywhere = [f"--addresses={','.join(lists.values())}", f"--out={tmp_path}"]

    serve = Process(scope, "serve", [*fleet, "serve", *cluster, *everywhere, f"--data={tmp_path}"], tmp_path)
    scope.callback(lambda: (serve.signal(signal.SIGTERM), serve.wait(30)))
    run([*fleet, "create", *cluster, "--memory=256MiB", "--resident=8MiB"])
    start = time.time() + 18  # the load must have logged on before its 5 s of warm-up
    times = [f"--start-at={start}", "--seconds=6"]
    load = ["load", layout, f"--bin={binaries}", *everywhere, "--rate=500", "--load-flags=--sessions=10"]
    steps = [load, ["watch", *cluster, everywhere[1]], ["sample", *everywhere, "--interface=lo"]]
    steps.append(["probe", layout, *everywhere])
    running = [Process(scope, step[0], [*fleet, *step, *times], tmp_path) for step in steps]
    time.sleep(start + 2 - time.time())
    signal_group(int((tmp_path / "r0-host0.pid").read_text()), signal.SIGKILL)
    assert [process.wait(60) for process in running] == [0, 0, 0, 0]

    assert "all 4 workloads" in run([*fleet, "verify", *cluster])
    report = run([*fleet, "report", layout, tmp_path, "--phase=kill:2:6:r0-host0", "--back-at=3"])
    for expected in ("1 lost primary", "1 lost witness", "every answer of 4 workloads"):
        assert expected in report
    assert sum(map(int, re.findall(r"(\d+) lost (?:nothing|a notary)", report))) == 2
    for figure in ("p99 ms of servers", "p99 ms of two bare round trips, each server"):
        assert f"{figure}: min " in report
    assert "longest stall in ms min " in report
    assert re.search(r"an etcd member: [\d.]+ cores, [\d.]+ in its busiest second; .* 0 elections", report)
    assert re.search(r"from 3 s to the first answer, each server: min [\d.]+, .* max \d", report)
    for stage in ("order to reply", "read to entry", "standby", "home witness", "far witness"):
        assert re.search(rf"^ +{stage} +[\d.]+ / [\d.]+ / [\d.]+ ", report, re.MULTILINE)
    one_rack = run([*fleet, "report", layout, tmp_path, "--phase=kill:2:6:r0-host0", "--rack=r1"])
    assert "every answer of 2 workloads" in one_rack and "r0=" not in one_rack and "r1=" in one_rack
    assert "book0-r0" not in (tmp_path / "r1-gateway0.log").read_text()
