"""Commands that were cut short, and are run again."""

import json
import signal

from harness.processes import Process
from harness.scope import wait_for
from operating import Client, checked_load, create, etcdctl, expect, put_first_record, signal_host


def leave_only_a_record(cluster, name):
    """As when etcd takes a new record, and its answer does not reach the host."""
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", f"/ccr/workloads/{name}"))["value"]
    expect(cluster, 0, "delete", name, "--yes")
    record["spec"]["id"] ^= 1
    put_first_record(cluster, record)


def test_apply_finishes_a_create_that_left_only_a_record(scope, cluster, tmp_path):
    fleet, port = tmp_path / "fleet.toml", cluster.workload_ports[0]
    fleet.write_text(f'workloads.kv = {{program = "ccr-kv", memory = "64MiB", port = {port}}}')
    expect(cluster, 0, "apply", fleet)
    leave_only_a_record(cluster, "kv")
    assert "1 to create" in expect(cluster, 0, "apply", fleet, "--dry-run")
    assert cluster.control.status()["kv"]["state"] == "down"
    expect(cluster, 0, "apply", fleet)
    assert Client(scope, port).ask("INCR n") == ":1"


def test_a_forged_record_with_anothers_id_gets_nothing_deleted(scope, cluster, binaries):
    """Bug 14201."""
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", "/ccr/workloads/kv"))["value"]
    record["spec"].update(name="ghost")
    for notaries in record["notaries"], [{"host": "nowhere", "address": "127.0.0.1:1", "disk": 1}]:
        put_first_record(cluster, record | {"notaries": notaries}, has_proof=False)
        assert "has the id of kv" in expect(cluster, 1, "delete", "ghost", "--yes")
    assert client.ask("INCR n") == ":1"


def test_a_gateways_successor_outwaits_a_stale_listing(scope, cluster, tmp_path):
    key = "/ccr/gateways/gateway1"
    signal_host(cluster, "gateway1", signal.SIGSTOP)  # or it might mend its entry too soon
    listed = etcdctl(cluster, "get", "--print-value-only", key)
    etcdctl(cluster, "put", key, listed.replace(f'"id":{json.loads(listed)["value"]["id"]}', '"id":1'))
    successor = Process(scope, "successor", [*cluster.process("gateway1")["argv"], "--take-over"], tmp_path)
    successor.wait_for_output("waiting for etcd to list")
    etcdctl(cluster, "put", key, listed)
    signal_host(cluster, "gateway1", signal.SIGCONT)
    successor.wait_for_output("serves on")


def test_a_drain_that_was_killed_goes_on(scope, cluster, binaries, tmp_path):
    with checked_load(scope, [create(cluster, "kv", binaries / "ccr-kv", primary="host1")]):
        first = Process(scope, "drain", cluster.control.command("drain", "host1"), tmp_path)
        wait_for("a move", lambda: cluster.control.status()["kv"]["primary"] != "host1")
        first.kill()
        assert "host1 is drained" in expect(cluster, 0, "drain", "host1")
