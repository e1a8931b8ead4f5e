"""The secret that monitoring gets."""

import json
import os
from pathlib import Path

from archiving import outcome
from harness.scope import wait_for
from operating import Client, create


def test_a_reader_sees_all_and_changes_nothing(scope, cluster, binaries, tmp_path):
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    (secret := tmp_path / "reader").write_bytes(os.urandom(32))
    argv = cluster.process("notary1")["argv"]
    via = f"--via=127.0.0.1:{cluster.workload_ports[-1]},{argv[argv.index('--listen') + 1]}"

    def read(*words):
        return outcome([binaries / "ccr", "--secret-file", secret, *words])

    assert "as F.read-only" in read("status", via).stderr
    (installed := Path(f"{cluster.control.secret_file}.read-only")).write_bytes(secret.read_bytes())
    wait_for("a check that passes", lambda: read("status", "--check", via).returncode == 0)
    seen = json.loads(read("status", "--hosts", "--json", via).stdout)
    version = read("--version").stdout.split()[1]
    assert [daemon["version"] for daemon in seen["hosts"] + seen["gateways"]] == [version] * 7
    assert "created" in read("events", "kv", via).stdout
    assert "no workload named other" in read("status", "other", via).stderr

    for words in [
        ["delete", "kv", "--yes"],
        ["set", "kv", "--hang-limit=1s"],
        ["drain", "host1"],
        ["rebalance"],
        ["switchover", "kv"],
        ["backup", "kv", tmp_path / "kv.ccr"],
        ["logs", "kv"],
    ]:
        assert read(*words, via).returncode == 2
        assert read(*words, "--etcd", cluster.control.etcd).returncode == 1, words
    events = json.loads(read("events", "--json", via).stdout)["events"]
    assert len([event for event in events if "by" in event]) == 1
    assert client.ask("INCR n") == ":1"

    installed.unlink()
    assert read("status", "--check", via).returncode == 3
