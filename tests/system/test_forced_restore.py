"""`ccr_on_restore` after `recover --force`. The guest notes a letter for each callback: R is that one."""

import socket
import subprocess
from contextlib import suppress

from harness.control import ROLES, Workload
from harness.processes import Process, program, run
from harness.scope import wait_for

PORT = 9000
PATIENCE = 60


def ask(cluster, line):
    def look():
        address = (cluster.address("gateway0"), PORT)
        with suppress(ConnectionError), socket.create_connection(address, PATIENCE) as connection:
            connection.sendall(line)
            return connection.makefile().readline().strip()
        return None

    return wait_for("a reply", look, PATIENCE)


def lose_replies(cluster):
    """Leaves only a dropped witness's copy, so no recovery is safe. Returns the command that forces one."""
    stale = cluster.control.wait_until_protected(PATIENCE)["diary"]["witness"]
    cluster.kill(stale)

    def is_replaced():
        row = cluster.status().get("diary", {})
        return row.get("state") == "protected" and row["witness"] != stale

    wait_for("another witness", is_replaced, PATIENCE)
    ask(cluster, b"count\n")
    others = [host for host in cluster.hosts if host != stale]
    cluster.freeze(*others)
    cluster.kill(*others)
    for host in others:
        cluster.wipe(host)
    starts = {host: cluster.processes[host].output().count("is listening on") for host in cluster.hosts}
    cluster.repair()
    for host, before in starts.items():
        wait_for(host, lambda: cluster.processes[host].output().count("is listening on") > before, PATIENCE)
    return cluster.control.command("recover", "diary", "--force", "--yes")


def test_each_forced_recovery_is_told_once_though_the_callback_crashes(start_cluster, scope, tmp_path):
    cluster = start_cluster(hosts=4)
    guest = program(cluster.binaries, "ccr-diary-guest")
    cluster.control.create(Workload("diary", PORT, "16MiB", [guest]), dict(zip(ROLES, cluster.hosts)))
    held = scope.enter_context(socket.create_connection((cluster.address("gateway0"), PORT), PATIENCE))
    held.sendall(b"?")
    assert held.recv(1) == b"o"
    run(lose_replies(cluster), PATIENCE)
    assert ask(cluster, b"doom").startswith("oR")  # so a second call would halt it
    cluster.control.wait_until_protected(PATIENCE)
    run(cluster.control.command("switchover", "diary"))
    assert ask(cluster, b"?").count("R") == 1

    Process(scope, "recover", lose_replies(cluster), tmp_path).wait(PATIENCE)  # the crash may come after it
    advice = "in ccr_on_restore; it needs `ccr upgrade diary`"
    wait_for("the halt", lambda: advice in cluster.status().get("diary", {}).get("reason", ""), PATIENCE)
    run(cluster.control.command("upgrade", "diary", "--close-connections", "--", guest), PATIENCE)
    diary = ask(cluster, b"?")
    assert diary.count("R") == 2 and "LR" in diary


def test_force_warns_of_stand_ins_and_that_a_program_with_a_main_is_not_told(start_cluster):
    """Bugs 301 and 288."""
    cluster = start_cluster(hosts=4)
    guest = [program(cluster.binaries, "ccr-posix-server"), "lone_server"]
    cluster.control.create(Workload("diary", f"{PORT}:7000", "64MiB", guest), dict(zip(ROLES, cluster.hosts)))
    force = [str(word) for word in lose_replies(cluster)]
    for flags in ["--dry-run"], []:
        done = subprocess.run(force + flags, capture_output=True, text=True, timeout=PATIENCE, check=True)
        assert "repeats the ids" in done.stderr
        assert f"force relies on {cluster.hosts[0]}, {cluster.hosts[1]}," in done.stderr
