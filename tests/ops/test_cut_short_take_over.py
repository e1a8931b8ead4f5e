"""A take-over whose host lost power before the workload had a witness (bug 492)."""

import json
import re

from archiving import outcome
from harness.processes import Process, run
from harness.scope import wait_for
from operating import Client, etcdctl, put_first_record


def test_a_take_over_that_left_only_a_record_can_be_run_again(scope, binaries, tmp_path, cluster):
    command, port, url = cluster.control.command, cluster.workload_ports[0], tmp_path / "vault/book"
    guest = binaries / "ccr-upgradable-guest-1"
    run(command("create", "book", "--memory=64MiB", "--port", port, "--", guest, "one"))
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", "/ccr/workloads/book"))["value"]
    run(command("archive", "book", "--to", url.parent, "--hand-over"))
    run(command("delete", "book", "--yes"))

    take_over = command("create", "book", "--port", port, "--from", url, "--take-over")
    claim = url / f"log/000000000/{len(list(url.glob('log/*/*'))) + 1:03}"
    slow = Process(scope, "slow", [*take_over, "--", guest, "slow", 600_000], tmp_path)
    wait_for("its claim", claim.exists)
    slow.kill()

    # As if its host had made the record, and lost power before it had a witness.
    owner = record["spec"]["id"] = int(re.search(rb'"owner":(\d+)', claim.read_bytes())[1])
    put_first_record(cluster, record)
    (url / "winners").mkdir(exist_ok=True)  # the kill may also leave a draft there
    (url / f"winners/{int(claim.name):012}-{owner:016x}.1f.new").touch()
    etcdctl(cluster, "del", f"/ccr/claimants/{owner:016x}")

    done = outcome(take_over)
    assert done.returncode == 0, done.stderr


def test_a_successor_that_halts_before_it_serves_gives_its_claim_back(scope, binaries, tmp_path, cluster):
    command, (port, next_port, *_) = cluster.control.command, cluster.workload_ports
    vault = tmp_path / "vault"
    run(command("create", "book", "--memory=64MiB", "--port", port, "--", binaries / "ccr-tally-guest"))
    Client(scope, port).ask("timer buggy")
    wait_for("the halt", lambda: "timer" in cluster.control.status()["book"]["reason"])
    run(command("archive", "book", "--to", vault, "--hand-over"))

    failed = outcome(command("create", "next", "--port", next_port, "--from", vault / "book", "--take-over"))
    assert failed.returncode != 0
    assert "next" not in cluster.control.status(), failed.stderr
    run(command("archive", "book", "--to", vault, "--take-back"))
