"""An idle workload rests, and its faults are still found."""

import re
import time
import urllib.request
from pathlib import Path

from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.scope import wait_for
from test_keeping import PATIENCE, Counter

MOST_WAKES = 40  # in a second; about 270 while it is awake


def count_wakes(cluster):
    total = 0
    for name in cluster.hosts + cluster.gateways:
        for task in Path(f"/proc/{cluster.processes[name].pid}/task").iterdir():
            try:
                fields = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
            except OSError:
                continue
            if fields["Name"].endswith("kv"):
                total += int(fields["voluntary_ctxt_switches"])
    return total


def await_rest(cluster):
    def rests():
        before = count_wakes(cluster)
        time.sleep(1)
        return 0 < count_wakes(cluster) - before <= MOST_WAKES

    wait_for("the workload to rest", rests, PATIENCE)


def test_a_resting_workload_outlives_its_frozen_host_unasked(start_cluster):
    cluster = start_cluster()
    counter = Counter(cluster)
    await_rest(cluster)
    cluster.freeze(PRIMARY)
    wait_for("a takeover", lambda: cluster.record("kv")["primary"]["host"] != PRIMARY, PATIENCE)
    counter.count()
    counter.wait_until_protected(without=PRIMARY)


def test_status_asks_resting_replicas_before_it_says_protected(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster)
    await_rest(cluster)
    cluster.freeze(STANDBY)
    assert cluster.status()["kv"]["state"] != "protected"
    cluster.repair(STANDBY)
    counter.wait_until_protected()


def count_transactions(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    total = 0
    for url in cluster.control.etcd.split(","):
        with opener.open(f"{url}/metrics", timeout=PATIENCE) as page:
            total += int(re.search(rb'started_total{grpc_method="Txn".* (\d+)', page.read())[1])
    return total


def test_a_standby_tests_etcd_only_for_a_report_and_the_first_report_is_right(start_cluster):
    cluster = start_cluster(hosts=3)
    Counter(cluster)
    cluster.network.cut(cluster.gateways, cluster.etcd)
    await_rest(cluster)

    def is_quiet():
        before = count_transactions(cluster)
        time.sleep(1)
        return count_transactions(cluster) - before <= 1

    wait_for("a second in which the hosts leave etcd alone", is_quiet, PATIENCE)
    cluster.network.cut([STANDBY], cluster.etcd)
    assert cluster.status()["kv"]["state"] != "protected"


def test_a_cut_that_only_a_failover_would_meet_ends_a_rest(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster)
    await_rest(cluster)
    cluster.network.cut([STANDBY], [WITNESS])
    counter.wait_for("the cut to show", lambda row: "cannot reach the witness" in row["reason"])
    counter.count()
