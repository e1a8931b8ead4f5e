"""Commands that were cut short, and are run again."""

import json

from harness.processes import Process
from harness.scope import wait_for
from operating import Client, checked_load, create, etcdctl, expect


def leave_only_a_record(cluster, name):
    """As when etcd takes a new record, and its answer does not reach the host."""
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", f"/ccr/workloads/{name}"))["value"]
    expect(cluster, 0, "delete", name, "--yes")
    record["spec"]["id"] ^= 1
    record.update(version=1, term=1, replicas=[], lagging=[], sealers=record["notaries"], floor={})
    stored = {"format": 2, "order": f"{record['spec']['id']:016x}-{0:020}-{1:020}", "value": record}
    etcdctl(cluster, "put", f"/ccr/workloads/{name}", json.dumps(stored, separators=(",", ":")))


def test_apply_finishes_a_create_that_left_only_a_record(scope, cluster, tmp_path):
    fleet, port = tmp_path / "fleet.toml", cluster.workload_ports[0]
    fleet.write_text(f'workloads.kv = {{program = "ccr-kv", memory = "64MiB", port = {port}}}')
    expect(cluster, 0, "apply", fleet)
    leave_only_a_record(cluster, "kv")
    assert "1 to create" in expect(cluster, 0, "apply", fleet, "--dry-run")
    assert cluster.control.status()["kv"]["state"] == "down"
    expect(cluster, 0, "apply", fleet)
    assert Client(scope, port).ask("INCR n") == ":1"


def test_a_drain_that_was_killed_goes_on(scope, cluster, binaries, tmp_path):
    with checked_load(scope, [create(cluster, "kv", binaries / "ccr-kv", primary="host1")]):
        first = Process(scope, "drain", cluster.control.command("drain", "host1"), tmp_path)
        wait_for("a move", lambda: cluster.control.status()["kv"]["primary"] != "host1")
        first.kill()
        assert "host1 is drained" in expect(cluster, 0, "drain", "host1")
