"""Redis's own clients, against ccr-kv."""

import sys

from harness.local_cluster import GATEWAYS
from harness.processes import Process, run
from harness.scope import wait_for
from operating import ROOT, create, signal_host

REQUESTS = 20_000


def test_redis_benchmark_runs_through_a_failover(scope, cluster, binaries, tmp_path):
    server = ["-h", GATEWAYS[0], "-p", create(cluster, "kv", binaries / "ccr-kv", primary="host1")]

    def count():
        return int(run(["redis-cli", *server, "GET", "counter:__rand_int__"]).strip() or 0)

    # It runs again if it ends before the host does.
    again = 'until [ -e "$0" ]; do "$@" || exit; echo a whole run; done'
    killed = tmp_path / "killed"
    benchmark = ["redis-benchmark", *server, "-t", "incr", "-n", REQUESTS, "-c", 20]
    load = Process(scope, "load", ["sh", "-c", again, killed, *benchmark], tmp_path)
    wait_for("the load to start", count)
    signal_host(cluster, "host1")
    assert load.running()
    killed.touch()
    assert load.wait(120) == 0
    assert count() == REQUESTS * load.output().count("a whole run")


def test_the_comparison_runs(binaries):
    options = ["--bin", binaries, "--peer", "redis", "--rounds", 20, "--repeats", 1]
    table = run([sys.executable, ROOT / "bench/kv", *options], 120)
    rows = [line.split() for line in table.splitlines()[1:]]
    assert [row[3] for row in rows] == ["durable-redis", "kv", "unreplicated"] * 6
    peer, own, ratio = float(rows[3][4]), float(rows[4][4]), float(rows[4][7].removesuffix("x"))
    assert (own - 0.5) / (peer + 0.5) - 0.005 <= ratio <= (own + 0.5) / (peer - 0.5) + 0.005  # by rounding
