"""`ccr archive`, `create --from URL/NAME` and `ccr replies`, within one site."""

import lzma
import re
import shutil
import signal
import tarfile
import time
from contextlib import contextmanager

import pytest
from archiving import (
    Counter, await_archive, await_base, await_reply, now, restored_count, start_archiver, stop_archiver, trail
)
from harness.local_cluster import LocalCluster
from harness.processes import Process, run
from harness.scope import Failure, wait_for
from operating import ROOT, Client, create, fetch, metrics_address, signal_host

HOSTS = "host1", "host2", "host3"


@contextmanager
def hosts_down(scope, cluster, logs, hosts, *flags):
    """They start again afterwards, with those flags."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for host in hosts:
            signal_host(cluster, host, number)
    yield
    for process in [Process(scope, host, [*cluster.process(host)["argv"], *flags], logs) for host in hosts]:
        process.wait_for_output("is listening")


def test_it_has_every_reply_and_moment_through_failovers_and_upgrades(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path)
    control, vault = cluster.control, tmp_path / "vault"
    counter = Counter(scope, create(cluster, "kv", binaries / "ccr-kv"))
    first, second = (start_archiver(scope, cluster, tmp_path, "kv", "--to", vault, name=n) for n in "ab")

    def await_new_base(known):
        wait_for("a base", lambda: set(vault.glob("kv/bases/*[0-9a-f]")) - known, 60)

    def fail_over(status):
        with hosts_down(scope, cluster, tmp_path, [status["primary"]]):
            counter.advance()

    def convert(*words, unwatched=False):
        known, old = set(vault.glob("kv/bases/*")), list(tmp_path.glob("cluster/*/witness/*"))
        if unwatched:
            first.kill()
            counter.advance()
        run(control.command(*words))
        if unwatched:
            run(control.command("upgrade", "kv", "--check", "--", words[-1]))  # it removes spare copies
            first.restart()
        await_new_base(known)
        replaced.extend(old)

    await_new_base(set())
    counts, replaced = [], []
    for step in (
        fail_over,
        lambda status: (second.kill(), first.restart()),
        lambda status: run(control.command("drain", status["witness"])),
        lambda status: convert("upgrade", "kv", "--convert", "--", binaries / "ccr-kv", unwatched=True),
        lambda status: convert("resize", "kv", "--memory", "128MiB"),
    ):
        counts.append(counter.advance())
        step(control.wait_until_protected(60)["kv"])
    counts.append(counter.advance())
    received = counter.stop()
    await_reply(cluster, vault / "kv", counter.replies[-1])

    sent, done = trail(cluster, vault / "kv")
    assert (sent, done.returncode, done.stderr) == ({counter.address: received}, 0, "")
    assert restored_count(scope, cluster, vault / "kv") == len(counter.replies)
    for count in counts[0], counts[3], counts[4], counts[5]:
        assert restored_count(scope, cluster, vault / "kv", "--until", counter.times[count - 1]) == count
    between = "--since", counter.times[counts[4] - 1], "--until", counter.times[counts[5] - 1]
    some = b"".join(counter.replies[counts[4]:counts[5]])
    assert trail(cluster, vault / "kv", *between)[0] == {counter.address: some}
    wait_for("the old witnesses to go", lambda: not any(folder.exists() for folder in replaced), 60)
    stop_archiver(first)


def test_the_loss_of_both_witnesses_hosts_leaves_no_gap(scope, binaries, tmp_path):
    cluster, url = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 5]), tmp_path / "vault/kv"
    counter = Counter(scope, create(cluster, "kv", binaries / "ccr-kv"))
    start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    await_archive(cluster)
    status, other = cluster.control.wait_until_protected(60)["kv"], Client(scope, cluster.workload_ports[0])
    signal_host(cluster, status["witness"], signal.SIGSTOP)
    other.tell("INCR other")  # in an entry which that witness lacks
    run(cluster.control.command("events"))
    signal_host(cluster, status["primary"])
    with hosts_down(scope, cluster, tmp_path, [status["witness"]]):
        counter.advance()
        time.sleep(4)  # the outage outlasts the archiver's next look at the record
    received = counter.stop()
    await_reply(cluster, url, counter.replies[-1])
    # An archiver that has stopped waiting for the witness fills that in once it is back.
    wait_for("a whole trail", lambda: trail(cluster, url)[1].returncode == 0, 60)
    sent, done = trail(cluster, url)
    assert done.returncode == 0, done.stderr
    assert (sent.pop(counter.address), list(sent.values()), other.hear()) == (received, [b":1\r\n"], ":1")


def test_a_store_that_is_away_costs_a_gap_only_past_the_log_limit(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3, "--with-metrics"])
    with hosts_down(scope, cluster, tmp_path, HOSTS, "--log-limit", "1MiB"):
        pass
    control, url, away = cluster.control, tmp_path / "vault/kv", tmp_path / "away"
    archiver = start_archiver(scope, cluster, tmp_path, "--all", "--to", url.parent, "--max-lag", "500ms")
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    await_archive(cluster)

    def is_late():
        return any(one["lag_us"] > 500_000 and one["problem"] for one in control.status()["kv"]["archives"])

    url.rename(away)
    assert client.ask("INCR n") == ":1"
    wait_for("the lag to show", is_late)
    assert "past its --max-lag" in run(control.command("status"))
    page = fetch(metrics_address(cluster, control.status()["kv"]["primary"]), "/metrics")[1]
    assert float(re.search(r"^ccr_primary_archive_lag_seconds\S* (\S+)", page, re.MULTILINE)[1]) > 0.5
    assert re.search(r"^ccr_primary_late_archives\S* 1$", page, re.MULTILINE)
    away.rename(url)
    await_reply(cluster, url, b":1")
    assert trail(cluster, url)[1].returncode == 0

    archiver.signal(signal.SIGSTOP)
    manifests = {file: file.read_bytes() for file in tmp_path.glob("cluster/*/witness/*/manifest")}
    assert client.ask("INCR n") == ":2"
    within = now()

    def have_merged():
        assert all(client.ask("INCR other") for _ in range(100))
        return not any(file.exists() and file.read_bytes() == old for file, old in manifests.items())

    wait_for("both witnesses to merge", have_merged, 60)
    archiver.signal(signal.SIGCONT)
    await_base(archiver, 2)
    assert client.ask("INCRBY n 999998") == ":1000000"
    await_reply(cluster, url, b":1000000")
    done = trail(cluster, url)[1]
    start, end = re.search(r"a gap between (\S+) and (\S+)", done.stderr).groups()
    assert done.returncode == 1 and trail(cluster, url, "--since", end)[1].returncode == 0
    with pytest.raises(Failure, match=f"a gap between {start} and "):
        restored_count(scope, cluster, url, "--until", within)
    assert restored_count(scope, cluster, url, "--until", start) == 1
    assert restored_count(scope, cluster, url) == 1_000_000

    stop_archiver(archiver)
    url.rename(away)
    with pytest.raises(Failure, match="is gone: mount its disk"):
        run(control.command("archive", "kv", "--to", url.parent))
    run(control.command("archive", "kv", "--to", url.parent, "--forget"))
    wait_for("the lag to go", lambda: control.status()["kv"]["archives"] == [])


def test_keep_removes_only_what_is_older(scope, binaries, tmp_path, cluster):
    url = tmp_path / "vault/kv"
    counter = Counter(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent, "--keep", "1s")
    await_base(archiver)
    oldest = [url / "log/000000000/001", *url.glob("parts/*"), *url.glob("bases/*")]
    wait_for("the first base to go", lambda: not any(path.exists() for path in oldest), 60)
    stop_archiver(archiver)
    received = counter.stop()
    sent, done = trail(cluster, url)
    assert done.returncode == 1 and all("the archive ends at" in line for line in done.stderr.splitlines())
    end = done.stderr.split()[-1]
    again, done = trail(cluster, url, "--until", end)
    assert done.returncode == 0 and again == sent and list(sent) == [counter.address]
    assert received.find(sent[counter.address]) > 0
    last = int(sent[counter.address].split(b":")[-1])
    assert restored_count(scope, cluster, url) == last
    with pytest.raises(Failure, match="begins only at"):
        restored_count(scope, cluster, url, "--until", "2020-01-01T00:00:00+01:00")


def test_replies_waits_for_an_archiver_that_is_back(scope, binaries, tmp_path, cluster):
    client, vault = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault"
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", vault)
    await_base(archiver)
    stop_archiver(archiver)
    client.ask("INCR n")
    assert "the archive ends at" in trail(cluster, vault / "kv")[1].stderr  # once it is overdue
    archiver.restart()
    await_archive(cluster)
    sent, done = trail(cluster, vault / "kv")
    assert (list(sent.values()), done.returncode) == ([b":1\r\n"], 0), done.stderr


def test_an_archiver_that_starts_in_a_power_cut_outwaits_it(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 5])
    create(cluster, "kv", binaries / "ccr-kv")
    with hosts_down(scope, cluster, tmp_path, [*HOSTS, "host4", "host5"]):
        archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", tmp_path / "vault")
        archiver.wait_for_output("waits for its notaries")
    await_base(archiver)


def test_a_forced_recovery_begins_a_history_and_a_namesake_is_refused(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3])
    control, url = cluster.control, tmp_path / "vault/kv"
    client = Client(scope, port := create(cluster, "kv", binaries / "ccr-kv"))
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    await_base(archiver)
    assert client.ask("INCR n") == ":1"
    await_reply(cluster, url, b":1")
    for host in HOSTS:
        shutil.copytree(tmp_path / "cluster" / host / "witness", tmp_path / "old" / host)
    assert client.ask("INCRBY n 10") == ":11"
    given_up = now()
    run(control.command("switchover", "kv"))  # so that the record shows what those disks lack
    wait_for("that time to be archived", lambda: trail(cluster, url, "--until", given_up)[1].returncode == 0)

    with hosts_down(scope, cluster, tmp_path, HOSTS):
        for host in HOSTS:
            (tmp_path / "cluster" / host / "witness").rename(tmp_path / f"later-{host}")
            (tmp_path / "old" / host).rename(tmp_path / "cluster" / host / "witness")
    assert "by force" in run(control.command("recover", "kv", "--force", "--yes"))
    await_base(archiver, 2)
    control.wait_until_protected(60)
    assert Client(scope, port).ask("INCR n") == ":2"
    await_reply(cluster, url, b":2")
    sent, done = trail(cluster, url)
    assert list(sent.values()) == [b":1\r\n:11\r\n", b":2\r\n"] and "recovered by force" in done.stderr
    assert done.returncode == 1
    assert restored_count(scope, cluster, url, "--until", given_up) == 11
    assert restored_count(scope, cluster, url) == 2

    run(control.command("delete", "kv", "--yes"))
    assert archiver.wait(60) == 0
    create(cluster, "kv", binaries / "ccr-kv")
    for flags in [], ["--hand-over"]:
        with pytest.raises(Failure, match="another workload of that name"):
            run(control.command("archive", "kv", "--to", url.parent, *flags))
    assert Client(scope, port).ask("INCR n") == ":1"
    start_archiver(scope, cluster, tmp_path, "--all", "--to", url.parent)
    wait_for("the refusal to show", lambda: [one["problem"] for one in control.status()["kv"]["archives"]])


def test_the_sample_restores_and_damage_to_it_leaves_nothing(scope, tmp_path, cluster):
    """It ends with a hand-over, and its guest had one connection then."""
    with lzma.open(ROOT / "tests/samples/archive-v1/tally.tar.xz") as file, tarfile.open(fileobj=file) as tar:
        tar.extractall(tmp_path)
    url, port = tmp_path / "tally", cluster.workload_ports[0]
    take_over = cluster.control.command("create", "tally", "--port", port, "--from", url, "--take-over")
    log = sorted(url.glob("log/*/*"))
    [part], [manifest] = url.glob("parts/*/*"), url.glob("bases/*")
    for file, spoil, cause in (
        (log[1], None, "002 is missing"),
        (log[1], lambda whole: log[2].read_bytes(), "002: it is damaged"),
        (part, lambda whole: whole[:-1], "cut short"),
        (manifest, None, "has no base"),
    ):
        whole = file.read_bytes()
        file.write_bytes(spoil(whole)) if spoil else file.unlink()
        with pytest.raises(Failure, match=cause):
            run(take_over)
        file.write_bytes(whole)
        assert cluster.control.status() == {} and sorted(url.glob("log/*/*")) == log

    replies = run(cluster.control.command("replies", url))
    assert replies == (ROOT / "tests/samples/archive-v1/replies.txt").read_text()
    run(take_over)
    client = Client(scope, port)
    assert [client.ask("open"), client.ask("add")] == ["1", "4"]


def test_a_restored_guest_is_told_and_may_get_a_new_program(scope, binaries, tmp_path, cluster):
    guest, url, ports = binaries / "ccr-diary-guest", tmp_path / "vault/diary", cluster.workload_ports
    assert Client(scope, create(cluster, "diary", guest)).ask("?") == "o"
    run(cluster.control.command("archive", "diary", "--to", url.parent, "--hand-over"))
    run(cluster.control.command("create", "copy", "--port", ports[1], "--from", url))
    run(cluster.control.command("create", "next", "--port", ports[2], "--from", url, "--", guest))
    assert [Client(scope, port).ask("?") for port in ports[1:3]] == ["oRco", "oLRco"]


def test_an_encrypted_backup_needs_its_key(scope, binaries, tmp_path, cluster):
    assert Client(scope, create(cluster, "kv", binaries / "ccr-kv")).ask("INCR n") == ":1"
    file, key, other = tmp_path / "kv.ccr", tmp_path / "key", tmp_path / "other"
    for path in key, other:
        path.write_text(run(["openssl", "rand", "-hex", 32]))
    run(cluster.control.command("backup", "kv", file, "--key-file", key))
    assert b"ccr-kv" not in file.read_bytes()
    for flags, cause in ([], "needs --key-file"), (["--key-file", other], "another key"):
        with pytest.raises(Failure, match=cause):
            restored_count(scope, cluster, file, *flags)
    assert restored_count(scope, cluster, file, "--key-file", key) == 1
