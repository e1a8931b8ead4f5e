"""`status --check`, `doctor` and /health pass only while clients are served."""

import os
import signal

import pytest
from archiving import outcome
from harness.local_cluster import LocalCluster
from harness.processes import Process
from harness.scope import wait_for
from operating import Client, create, expect, fetch, metrics_address, signal_host
from test_gateways import is_running, replaced
from test_guest_bugs import halt


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3, "--with-metrics"])


def health(cluster, gateway):
    return fetch(metrics_address(cluster, gateway), "/health")


def await_check(cluster, code, cause=""):
    def says_so():
        done = outcome(cluster.control.command("status", "kv", "--check"))
        return done.returncode == code and cause in done.stdout

    wait_for(f"the check to say {code} {cause}", says_so)


def await_failure(cluster, folder, cause):
    await_check(cluster, 2, cause)
    findings = expect(cluster, 1, "doctor", "--data", folder).splitlines()
    assert any(line.startswith("FAIL") and cause in line for line in findings), findings


def test_a_gateway_with_an_old_secret(scope, cluster, binaries, tmp_path):
    halt(scope, binaries, cluster)
    create(cluster, "kv", binaries / "ccr-kv")
    (secret := tmp_path / "old").write_bytes(os.urandom(32))
    argv = replaced(cluster.process("gateway2")["argv"], "--secret-file", secret)
    signal_host(cluster, "gateway2")
    wait_for("its end", lambda: not is_running(cluster.process("gateway2")["pid"]))
    Process(scope, "old", argv, tmp_path).wait_for_output("serves on")

    await_failure(cluster, tmp_path, "gateway gateway2: cannot reach the primary of kv")
    wait_for("its health to fail", lambda: "cut off from the primary of kv" in health(cluster, "gateway2")[1])
    assert [health(cluster, name)[0] for name in ("gateway1", "gateway2")] == [200, 503]
    secret.write_bytes(cluster.control.secret_file.read_bytes())
    wait_for("its health", lambda: health(cluster, "gateway2")[0] == 200)
    await_check(cluster, 0)


def test_gateways_that_are_drained_refuse_clients_or_are_gone(scope, cluster, binaries, tmp_path):
    port = create(cluster, "kv", binaries / "ccr-kv")
    expect(cluster, 0, "drain", "gateway2")
    await_check(cluster, 0)
    expect(cluster, 0, "drain", "gateway1")
    await_failure(cluster, tmp_path, "every gateway is drained")
    expect(cluster, 0, "drain", "gateway1", "--undo")
    await_check(cluster, 0)

    argv = [*cluster.process("gateway1")["argv"], "--take-over", "--proxy-from=127.0.0.1"]
    successor = Process(scope, "successor", argv, tmp_path)
    successor.wait_for_output("serves on")
    with pytest.raises(ConnectionResetError):
        Client(scope, port).ask("INCR n")
    await_failure(cluster, tmp_path, "gateway gateway1: refuses clients of kv")

    successor.kill()
    signal_host(cluster, "gateway2", signal.SIGKILL)
    await_failure(cluster, tmp_path, "no gateway is connected")
