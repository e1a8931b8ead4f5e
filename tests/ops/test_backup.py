"""`ccr backup` and `ccr create --from`."""

import fcntl
import json
import lzma
import os
import random
import re
import signal
import socket
import subprocess
import threading

import pytest
from harness.control import Workload
from harness.local_cluster import GATEWAYS, LocalCluster
from harness.processes import run
from harness.scope import Failure, wait_for
from operating import ROOT, Client, create, signal_host

SAMPLE = ROOT / "tests" / "samples" / "backup-v1" / "tally.ccr.xz"


def restore(cluster, name, file, *flags):
    port = cluster.workload_ports[len(cluster.control.status())]
    run(cluster.control.command("create", name, "--port", port, "--from", file, *flags))
    return port


def test_a_backup_under_load_restores_in_another_cluster(scope, binaries, tmp_path, cluster):
    port = create(cluster, "tally", binaries / "ccr-tally-guest")
    idle, busy = Client(scope, port), Client(scope, port)
    old_ids = {idle.ask("id"), busy.ask("id")}
    assert idle.ask("fill 24") == "ok"
    counts, done = [0], threading.Event()

    def count():
        while not done.is_set():
            counts.append(int(busy.ask("add")))

    counting = threading.Thread(target=count)
    counting.start()
    wait_for("some load", lambda: len(counts) > 20)
    before = counts[-1]
    run(cluster.control.command("backup", "tally", tmp_path / "tally.ccr"))
    done.set()
    counting.join()
    assert counts == list(range(len(counts))) and before > 0
    assert (tmp_path / "tally.ccr").stat().st_mode & 0o777 == 0o600
    cluster.control.verify("tally")

    (tmp_path / "other").mkdir()
    other = LocalCluster(scope, binaries / "ccr", tmp_path / "other", ["--hosts", 4])
    client = Client(scope, restore(other, "copy", tmp_path / "tally.ccr"))
    assert client.ask("open") == "1"  # the old ones closed first
    assert client.ask("id") not in old_ids
    restored = int(client.ask("add"))
    assert before < restored <= counts[-1] + 1
    other.control.verify("copy")
    signal_host(other, other.control.status()["copy"]["primary"])
    assert [client.ask(line) for line in ("add", "audit", "open")] == [str(restored + 1), "sound", "1"]
    assert [idle.ask("open"), idle.ask("add")] == ["2", str(counts[-1] + 1)]


def test_the_file_reaches_the_disk_in_small_pieces(scope, binaries, tmp_path, cluster):
    """A witness on that disk would wait for a large one, and so would replies."""
    assert Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest")).ask("fill 8") == "ok"
    run(["cc", "-shared", "-fPIC", ROOT / "tests/ops/unwritten.c", "-o", tmp_path / "unwritten.so"])
    backup = cluster.control.command("backup", "tally", tmp_path / "tally.ccr")
    output = run(["env", f"LD_PRELOAD={tmp_path / 'unwritten.so'}", *backup])
    assert 0 < int(re.search(r"at most (\d+) bytes waited", output)[1]) <= 128 << 10


def test_a_pipe_restores_beside_the_original(scope, binaries, cluster):
    client = Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest", **{"hang-limit": "3s"}))
    assert client.ask("add") == "1"
    command = cluster.control.command
    backup = subprocess.Popen(list(map(str, command("backup", "tally", "-"))), stdout=subprocess.PIPE)
    port = cluster.workload_ports[1]
    words = command("create", "twin", "--port", port, "--from", "-")
    subprocess.run(list(map(str, words)), stdin=backup.stdout, check=True, timeout=60)
    assert backup.communicate(timeout=60)[0] == b"" and backup.returncode == 0
    twin = Client(scope, port)
    assert [twin.ask("add"), twin.ask("add"), twin.ask("open"), client.ask("add")] == ["2", "3", "1", "2"]


def test_an_interrupted_restore_leaves_nothing_though_old_connections_were_closed(
    scope, binaries, tmp_path, cluster
):
    assert Client(scope, create(cluster, "kv", binaries / "ccr-kv")).ask("INCR n") == ":1"
    run(cluster.control.command("backup", "kv", tmp_path / "kv.ccr"))
    signal_host(cluster, "gateway2", signal.SIGSTOP)  # the command waits for it
    scope.callback(signal_host, cluster, "gateway2", signal.SIGCONT)
    words = cluster.control.command("create", "again", "--port", cluster.workload_ports[1])
    restoring = scope.enter_context(subprocess.Popen([*map(str, words), "--from", tmp_path / "kv.ccr"]))
    wait_for("its first release", lambda: cluster.control.status().get("again", {}).get("in_sync"))
    restoring.send_signal(signal.SIGINT)
    wait_for("it to go", lambda: "again" not in cluster.control.status())


def test_a_backup_is_whole_though_etcd_has_an_old_record(scope, binaries, tmp_path, cluster):
    etcdctl = ["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", cluster.control.etcd]
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    old = run([*etcdctl, "get", "--print-value-only", "/ccr/workloads/kv"]).strip()
    run(cluster.control.command("switchover", "kv"))
    cluster.control.wait_until_protected(60)
    assert client.ask("INCR n") == ":1"
    run([*etcdctl, "put", "/ccr/workloads/kv", old])
    client.tell("INCR other")
    run(cluster.control.command("backup", "kv", tmp_path / "kv.ccr"))
    port = restore(cluster, "again", tmp_path / "kv.ccr")
    assert Client(scope, port).ask("INCR n") == ":2"


def test_the_sample_restores_and_damage_to_it_leaves_nothing(scope, tmp_path, cluster):
    """Its guest was linked with 0.3.2."""
    whole = lzma.decompress(SAMPLE.read_bytes())
    file = tmp_path / "tally.ccr"

    def flipped(at):
        return whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1:]

    spoilt = [
        (b"", "not a ccr backup"),
        (flipped(9), "version 257"),
        (whole[:-24], "cut short"),
        (whole[:-100], "cut short"),
        (whole + b"\n", "after its end"),
        (flipped(len(whole) - 100), "damaged"),
        *((flipped(at), "damaged|cut short") for at in random.Random(1).sample(range(12, len(whole)), 4)),
    ]
    for contents, cause in spoilt:
        file.write_bytes(contents)
        with pytest.raises(Failure, match=cause):
            restore(cluster, "tally", file)
        assert cluster.control.status() == {}
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((GATEWAYS[0], cluster.workload_ports[0]))
    file.write_bytes(whole)
    with pytest.raises(Failure, match="needs --memory 4"):
        restore(cluster, "tally", file, "--memory", "1GiB")
    client = Client(scope, restore(cluster, "tally", file))
    assert [client.ask("open"), client.ask("add")] == ["1", "4"]
    run(cluster.control.command("backup", "tally", file))
    assert Client(scope, restore(cluster, "again", file)).ask("add") == "5"


def test_a_stored_guest_of_runtime_version_2_runs_and_upgrades(scope, tmp_path, cluster):
    """The sample is a backup of upgradable_guest.cpp, as 0.4.0 linked it, with a timer and one connection."""
    file = tmp_path / "counter.ccr"
    file.write_bytes(lzma.decompress((ROOT / "tests/samples/guest-v2/counter.ccr.xz").read_bytes()))
    client = Client(scope, restore(cluster, "counter", file))
    assert client.ask("add") == "kept 4"
    wait_for("the old connection's close", lambda: client.ask("closes") == "kept 1")
    cluster.control.wait_until_protected(60)
    run(cluster.control.command("upgrade", "counter", "--", "ccr-upgradable-guest-70000", "new"))
    assert client.ask("add") == "new 5"
    ticks = client.ask("ticks")
    wait_for("the timer", lambda: client.ask("ticks") != ticks)


@pytest.mark.parametrize("victim", ["primary", "witness"])
def test_a_host_dies_during_a_backup(scope, binaries, tmp_path, cluster, victim):
    port = cluster.workload_ports[0]
    cluster.control.create(Workload("tally", port, "128MiB", [binaries / "ccr-tally-guest"]))
    client = Client(scope, port)
    assert [client.ask("fill 64"), client.ask("add")] == ["ok", "1"]
    words = list(map(str, cluster.control.command("backup", "tally", "-")))
    backup = scope.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
    begun = backup.stdout.read(4 << 20)  # the rest waits for the pipe
    signal_host(cluster, cluster.control.wait_until_protected()["tally"][victim], signal.SIGKILL)
    assert client.ask("add") == "2"
    (tmp_path / "tally.ccr").write_bytes(begun + backup.stdout.read())
    assert backup.wait(60) == (0 if victim == "primary" else 1)
    if victim == "witness":
        with pytest.raises(Failure, match="cut short"):
            restore(cluster, "copy", tmp_path / "tally.ccr")
    else:
        copy = Client(scope, restore(cluster, "copy", tmp_path / "tally.ccr"))
        assert [copy.ask("audit"), copy.ask("add")] == ["sound", "2"]
    assert [client.ask("audit"), client.ask("add")] == ["sound", "3"]


def test_the_new_primary_dies_during_a_restore(scope, cluster):
    whole = lzma.decompress(SAMPLE.read_bytes())
    port = cluster.workload_ports[0]
    words = cluster.control.command("create", "tally", "--port", port, "--primary", "host1", "--from", "-")
    creating = scope.enter_context(subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE))
    creating.stdin.write(whole[:-100])
    creating.stdin.flush()

    def has_image():
        hosts = json.loads(run(cluster.control.command("status", "--hosts", "--json")))["hosts"]
        return any(host["memory_used"] for host in hosts)

    wait_for("part of the image", has_image)
    signal_host(cluster, "host1")
    creating.communicate(whole[-100:], timeout=60)
    assert creating.returncode == 1 and cluster.control.status() == {}


def test_a_backup_replaces_the_file_behind_a_link(scope, binaries, tmp_path, cluster):
    assert Client(scope, create(cluster, "tally", binaries / "ccr-tally-guest")).ask("add") == "1"
    file, link = tmp_path / "vault.ccr", tmp_path / "latest.ccr"
    link.symlink_to(file.name)
    with pytest.raises(Failure, match="leads to no file"):
        run(cluster.control.command("backup", "tally", link))
    file.write_text("ccrbckup, an old one")
    run(cluster.control.command("backup", "tally", link))
    assert link.is_symlink()
    assert Client(scope, restore(cluster, "copy", file)).ask("add") == "2"


def test_a_backup_removes_only_abandoned_drafts_and_needs_its_output(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    drafts = [tmp_path / f"{name}.ccr-draft" for name in ("kv.ccr.1f", "kv.ccr.2f", "other.ccr.1f")]
    for draft in drafts:
        draft.write_text("half")
    fcntl.flock(scope.enter_context(drafts[1].open("a")), fcntl.LOCK_EX)
    run(cluster.control.command("backup", "kv", tmp_path / "kv.ccr"))
    assert [draft.exists() for draft in drafts] == [False, True, True]
    with pytest.raises(Failure, match="standard output is closed"):
        run(["sh", "-c", 'exec "$@" >&-', "sh", *cluster.control.command("backup", "kv", "-")])


def test_a_backup_that_was_overtaken_keeps_the_newer_one(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    file = tmp_path / "kv.ccr"
    command = cluster.control.command("backup", "kv", file)

    def stop_one_halfway():
        backup = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        scope.callback(backup.kill)
        while backup.poll() is None and not any(tmp_path.glob("*.ccr-draft")):
            pass
        backup.send_signal(signal.SIGSTOP)
        if backup.returncode is None:
            os.waitid(os.P_PID, backup.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if any(draft.stat().st_size == 0 for draft in tmp_path.glob("*.ccr-draft")):
            return backup
        backup.send_signal(signal.SIGCONT)
        backup.wait()

    def overtake_one():
        """A witness hangs up on a backup that stays stopped for long. That one never gets to the file."""
        earlier = wait_for("a backup that has stopped halfway", stop_one_halfway)
        run(["flock", tmp_path, *command])
        newer = file.stat().st_ino
        earlier.send_signal(signal.SIGCONT)
        complaint = earlier.communicate()[1]
        assert (earlier.returncode, file.stat().st_ino) == (1, newer)
        return None if "the peer closed the connection" in complaint else complaint

    assert "may be newer" in wait_for("a backup that was overtaken", overtake_one, 120)

    with pytest.raises(Failure, match="cannot write to standard output: No space"):
        run(["sh", "-c", 'exec "$@" >/dev/full', "sh", *cluster.control.command("status")])


def test_a_backup_destroys_no_file_but_the_backup_that_it_is_given(binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    key, dated, latest = tmp_path / "kv.key", tmp_path / "kv.20270109.new", tmp_path / "kv"
    key.write_text("k" * 44)
    key.chmod(0o400)
    latest.touch()
    for target in (dated, latest, latest):
        run(cluster.control.command("backup", "kv", target, "--key-file", key))
    assert dated.exists()
    for target in (key, cluster.control.secret_file):
        before = target.read_bytes()
        with pytest.raises(Failure, match="is not a ccr backup"):
            run(cluster.control.command("backup", "kv", target, "--key-file", key))
        assert target.read_bytes() == before
    with pytest.raises(Failure, match="choose another name"):
        run(cluster.control.command("backup", "kv", tmp_path / "kv.1.ccr-draft"))
