"""Moves between clusters that share nothing but an archive."""

import json
import re
import select
import shlex
import signal
import socket
from contextlib import ExitStack, contextmanager

import pytest
from archiving import Counter, await_archive, await_base, await_reply, outcome, start_archiver, trail
from harness.local_cluster import GATEWAYS, LocalCluster, free_ports
from harness.processes import Process, run
from harness.s3 import MINIO, S3Server
from harness.scope import Failure, wait_for
from operating import ROOT, Client, create, etcdctl, signal_host

BY_FORCE = "--take-over", "--force"


@pytest.fixture
def s3(scope, tmp_path, monkeypatch):
    if not MINIO.exists():
        pytest.skip("scripts/install-dependencies fetches an S3 server only if it finds micromamba")
    server = S3Server(scope, tmp_path, f"127.0.0.1:{free_ports(scope, 1)[0]}")
    for name, value in server.variables.items():
        monkeypatch.setenv(name, value)
    return server


class Site(LocalCluster):
    def __init__(self, scope, binaries, directory, *flags):
        directory.mkdir()
        self.scope, self.directory = scope.enter_context(ExitStack()), directory
        super().__init__(self.scope, binaries / "ccr", directory, ["--hosts", 3, *flags])


@contextmanager
def etcd_frozen(site):
    for member in "etcd1", "etcd2":
        signal_host(site, member, signal.SIGSTOP)
    try:
        yield
    finally:
        for member in "etcd1", "etcd2":
            signal_host(site, member, signal.SIGCONT)


@pytest.mark.parametrize("store", ["folder", "s3"])
def test_the_drill_of_the_manual(request, scope, binaries, tmp_path, store):
    if store == "s3":
        request.getfixturevalue("s3")
    url = "s3://vault/two sites+" if store == "s3" else str(tmp_path / "vault")
    key = "--key-file", tmp_path / "archive.key"
    key[1].write_text(run(["openssl", "rand", "-hex", 32]))
    drill = (ROOT / "docs/archive.md").read_text().partition("## A drill")[2].partition("\n## ")[0]
    steps = re.findall(r"^ +(east|west)\$ ccr (.*)", drill, re.MULTILINE)
    sites = {name: Site(scope, binaries, tmp_path / name) for name in ("east", "west")}

    def step(verb):
        """Runs the manual's next command. A `create` gives its port, and an archiver its process."""
        name, line = steps.pop(0)
        site, port = sites[name], sites[name].workload_ports[0]
        own = {"6379": port, "archive.key": key[1]}
        words = [own.get(word, word.replace("s3://vault/ccr", url)) for word in shlex.split(line)]
        assert words[0] == verb
        if words[-1] == "&":
            return Process(site.scope, "archiver", site.control.command(*words[:-1]), site.directory)
        run(site.control.command(*words))
        return port

    counter = Counter(scope, step("create"))
    await_base(archiver := step("archive"))
    archived = counter.advance()
    await_reply(sites["west"], f"{url}/kv", counter.replies[archived - 1], *key)
    archiver.kill()
    for host in "host1", "host2", "host3", "gateway1":
        signal_host(sites["east"], host)
    sites["east"].scope.close()
    counter.stop()

    second = Counter(scope, step("create"))
    archiver = step("archive")
    second.advance()
    assert archived < int(second.replies[0][1:]) <= len(counter.replies) + 2

    sites["east"] = Site(scope, binaries, tmp_path / "rebuilt")
    step("archive")
    client = Client(scope, step("create"))
    second_claim = "again", "--port", sites["west"].workload_ports[1], "--take-over", "--force", *key
    with pytest.raises(Failure, match="another site has taken over"):
        run(sites["west"].control.command("create", *second_claim, "--from", f"{url}/kv"))
    assert archiver.wait(60) == 0
    step("delete")
    received = second.stop()
    assert client.ask("INCR n") == f":{int(second.replies[-1][1:]) + 1}"
    await_base(step("archive"))
    sent, done = trail(sites["east"], f"{url}/kv", *key)
    assert sent[second.address] == received and not steps
    gap_end = re.search(r"by force, so the archive has a gap between \S+ and (\S+)", done.stderr)[1]
    later = trail(sites["east"], f"{url}/kv", "--since", gap_end, *key)[1]
    assert (done.returncode, later.returncode) == (1, 0) and "handed over" in later.stderr


def test_only_one_site_gets_a_workload_that_was_handed_over(scope, binaries, tmp_path, cluster):
    control, ports, url = cluster.control, cluster.workload_ports, tmp_path / "vault/kv"
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archive = control.command("archive", "kv", "--to", url.parent)

    def take_over(name, port, *flags):
        return control.command("create", name, "--port", port, "--from", url, "--take-over", *flags)

    assert client.ask("INCR n") == ":1"
    run([*archive, "--hand-over"])
    client.tell("INCR n")
    run([*archive, "--take-back"])
    assert client.hear() == ":2"
    with pytest.raises(Failure, match="needs --force: all that clients were told after .* is lost"):
        run(take_over("early", ports[1]))

    run([*archive, "--hand-over"])
    client.tell("INCR n")
    rivals = [Process(scope, f"rival{n}", take_over(f"rival{n}", ports[n]), tmp_path) for n in (1, 2, 3)]
    codes = [rival.wait(60) for rival in rivals]
    assert sorted(codes) == [0, 1, 1] and len(control.status()) == 2
    assert Client(scope, ports[1 + codes.index(0)]).ask("INCR n") == ":3"
    for command, cause in (
        (take_over("late", ports[4], "--force"), "in this cluster has taken over"),
        ([*archive, "--take-back"], "another site has taken it over"),
        (control.command("resize", "kv", "--memory", "128MiB"), "handed over"),
    ):
        with pytest.raises(Failure, match=cause):
            run(command)
    assert "needs no recovery, but it was handed over" in run(control.command("recover", "kv"))
    run(control.command("switchover", "kv"))
    run(control.command("backup", "kv", tmp_path / "kv.ccr"))
    run(control.command("create", "kept", "--port", ports[4], "--from", tmp_path / "kv.ccr"))
    assert Client(scope, ports[4]).ask("INCR n") == ":3"


def test_a_take_over_that_served_nobody_gives_its_claim_back(scope, binaries, tmp_path, cluster):
    control, ports, url = cluster.control, cluster.workload_ports, tmp_path / "vault/old"
    guest = binaries / "ccr-upgradable-guest-1"
    run(control.command("create", "old", "--memory=64MiB", "--port", ports[0], "--", guest, "one"))
    archive = control.command("archive", "old", "--to", url.parent)
    take_over = control.command("create", "new", "--port", ports[1], "--from", url, "--take-over")
    run([*archive, "--hand-over"])
    with pytest.raises(Failure, match="in ccr_on_load"):
        run([*take_over, "--", guest, "refuse"])
    with socket.create_server((GATEWAYS[0], ports[1])), pytest.raises(Failure, match="cannot be served"):
        run(take_over)
    run([*archive, "--take-back"])
    assert Client(scope, ports[0]).ask("add") == "one 1"

    run([*archive, "--hand-over"])
    claim = url / f"log/000000000/{len(list(url.glob('log/*/*'))) + 1:03}"
    slow = Process(scope, "slow", [*take_over, "--", guest, "slow", 600_000], tmp_path)
    wait_for("its claim", claim.exists)
    slow.kill()
    run(take_over)
    assert Client(scope, ports[1]).ask("add") == "one 2"
    run(control.command("delete", "new", "--yes"))
    with pytest.raises(Failure, match="needs --force"):
        run(take_over)


def test_an_old_site_halts_when_it_sees_a_forced_claim(scope, binaries, tmp_path, cluster):
    west = Site(scope, binaries, tmp_path / "west")
    control, port, url = cluster.control, west.workload_ports[0], tmp_path / "vault/kv"
    counter = Counter(scope, create(cluster, "kv", binaries / "ccr-kv"))
    await_base(archiver := start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent))
    await_reply(cluster, url, b":1")
    done = outcome(west.control.command("create", "next", "--port", port, "--from", url, *BY_FORCE))
    assert done.returncode == 0 and "the old site must have been stopped" in done.stderr
    assert archiver.wait(60) == 0
    wait_for("the halt", lambda: "handed over" in control.status()["kv"]["reason"])
    archived = trail(cluster, url)[0][counter.address]
    assert counter.stop(hang_up=True).startswith(archived)
    assert Client(scope, port).ask("INCR n") == f":{archived.count(b':') + 1}"


def is_silent(client):
    client.tell("INCR n")
    return not (select.select([client.connection], [], [], 3)[0] and client.hear())


@pytest.mark.parametrize("where", ["its cluster", "one with its secret"])
def test_a_forced_take_over_halts_an_old_workload_in_its_reach(scope, binaries, tmp_path, cluster, where):
    """Bug 892. No archiver runs."""
    site, url = cluster, tmp_path / "vault/kv"
    if where != "its cluster":
        site = Site(scope, binaries, tmp_path / "west", "--secret-file", cluster.control.secret_file)
    old = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    await_archive(cluster)
    archiver.kill()
    run(site.control.command("create", "next", "--port", site.workload_ports[1], "--from", url, *BY_FORCE))
    assert is_silent(old)
    wait_for("the halt", lambda: "handed over" in cluster.control.status()["kv"]["reason"])


def test_a_claim_outlasts_the_hosts_that_were_told_of_it(scope, binaries, tmp_path):
    """Bugs 10402 and 10403. No archiver runs, and no halt can be recorded before all have restarted."""
    east, url = Site(scope, binaries, tmp_path / "east"), tmp_path / "vault/kv"
    west = Site(scope, binaries, tmp_path / "west", "--secret-file", east.control.secret_file)
    create(east, "kv", binaries / "ccr-kv")
    archiver = start_archiver(scope, east, tmp_path, "kv", "--to", url.parent)
    await_archive(east)
    archiver.kill()
    with etcd_frozen(east):
        run(west.control.command("create", "kv", "--port", west.workload_ports[0], "--from", url, *BY_FORCE))
        hosts = "host1", "host2", "host3"
        for host in hosts:
            signal_host(east, host)
    for host in hosts:
        Process(east.scope, f"{host}-again", east.process(host)["argv"], tmp_path)
    status = east.control.command("status")
    wait_for("the halt", lambda: "handed over" in outcome(status).stdout, 60)


def test_hosts_remember_a_hand_over_that_was_used(scope, binaries, tmp_path, cluster):
    """Bug 13802."""
    west = Site(scope, binaries, tmp_path / "west", "--secret-file", cluster.control.secret_file)
    vault, snapshot = tmp_path / "vault", tmp_path / "snapshot"
    create(cluster, "kv", binaries / "ccr-kv")
    archive = cluster.control.command("archive", "kv", "--to", vault)
    run([*archive, "--hand-over"])
    run(["cp", "-a", vault, snapshot])
    take_over = "--from", vault / "kv", "--take-over"
    run(west.control.command("create", "kv", "--port", west.workload_ports[0], *take_over))
    vault.rename(tmp_path / "lost")
    snapshot.rename(vault)
    with pytest.raises(Failure, match="needs --force"):
        run(cluster.control.command("create", "back", "--port", cluster.workload_ports[1], *take_over))
    with pytest.raises(Failure, match="another site has taken it over"):
        run([*archive, "--take-back"])


def test_a_take_back_reads_every_archive(scope, binaries, tmp_path, cluster):
    """Bug 13805."""
    west = Site(scope, binaries, tmp_path / "west")
    create(cluster, "kv", binaries / "ccr-kv")
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", tmp_path / "second")
    await_archive(cluster)
    archiver.kill()
    archive = cluster.control.command("archive", "kv", "--to", tmp_path / "first")
    run([*archive, "--hand-over"])
    second = "--from", tmp_path / "second/kv"
    run(west.control.command("create", "kv", "--port", west.workload_ports[0], *second, *BY_FORCE))
    with pytest.raises(Failure, match="another site has taken it over from .*second"):
        run([*archive, "--take-back"])


def test_a_take_over_asks_the_old_hosts_whether_the_mark_stands(scope, binaries, tmp_path, cluster):
    """Bugs 10401 and 13303."""
    west = Site(scope, binaries, tmp_path / "west", "--secret-file", cluster.control.secret_file)
    vault, snapshot = tmp_path / "vault", tmp_path / "snapshot"
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archive = cluster.control.command("archive", "kv", "--to", vault)
    run([*archive, "--hand-over"])
    run(["cp", "-a", vault, snapshot])
    run([*archive, "--take-back"])
    assert client.ask("INCR n") == ":1"
    run([*archive, "--hand-over"])
    take_over = west.control.command("create", "kv", "--port", west.workload_ports[0], "--take-over")
    refused = outcome([*take_over, "--from", snapshot / "kv"])
    assert refused.returncode == 1 and "the store has gone back" in refused.stderr
    done = outcome([*take_over, "--from", vault / "kv"])
    assert done.returncode == 0 and "lost" not in done.stderr

    key = "/ccr/workloads/kv"
    created = json.loads(etcdctl(west, "get", "-w", "json", key))["kvs"][0]["create_revision"]
    assert str(vault) in etcdctl(west, "get", f"--rev={created}", key)


@pytest.mark.parametrize("which, store", [("kv", "folder"), ("--all", "folder"), ("--all", "s3")])
def test_an_archiver_needs_no_etcd_to_start(request, scope, binaries, tmp_path, cluster, which, store):
    if store == "s3":
        request.getfixturevalue("s3")
    url = "s3://vault/ccr" if store == "s3" else tmp_path / "vault"
    west = Site(scope, binaries, tmp_path / "west")
    old, port = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), west.workload_ports[0]
    archiver = start_archiver(scope, cluster, tmp_path, which, "--to", url)
    await_archive(cluster)
    archiver.kill()
    done = outcome(west.control.command("create", "next", "--port", port, "--from", f"{url}/kv", *BY_FORCE))
    assert done.returncode == 0 and "the old site must have been stopped" in done.stderr
    assert old.ask("INCR n") == ":1"  # nobody can tell it yet (bug 892)
    signal_host(cluster, "etcd1", signal.SIGSTOP)
    signal_host(cluster, "etcd2", signal.SIGSTOP)
    try:
        archiver.restart()
        archiver.wait_for_output("only looks for claims")
        wait_for("the old site to fall silent", lambda: is_silent(old), 60)
    finally:
        signal_host(cluster, "etcd1", signal.SIGCONT)
        signal_host(cluster, "etcd2", signal.SIGCONT)
    archiver.wait_for_output("halted, since another site")


@pytest.mark.parametrize("then", ["calm", "failover"])
def test_an_old_site_needs_no_etcd_to_halt(scope, binaries, tmp_path, then):
    east, west = (Site(scope, binaries, tmp_path / name) for name in ("east", "west"))
    url, port = tmp_path / "vault/kv", west.workload_ports[0]
    old = Client(scope, create(east, "kv", binaries / "ccr-kv"))
    archiver = start_archiver(scope, east, tmp_path, "kv", "--to", url.parent)
    await_base(archiver)
    await_archive(east)
    primary = east.control.wait_until_protected(60)["kv"]["primary"]
    signal_host(east, "etcd1", signal.SIGSTOP)
    signal_host(east, "etcd2", signal.SIGSTOP)
    run(west.control.command("create", "kv", "--port", port, "--from", url, "--take-over", "--force"))

    try:
        wait_for("the old site to fall silent", lambda: is_silent(old), 30)
        if then == "failover":
            archiver.kill()
            signal_host(east, primary)
    finally:
        signal_host(east, "etcd1", signal.SIGCONT)
        signal_host(east, "etcd2", signal.SIGCONT)
    if then == "failover":
        status = east.control.command("status")
        wait_for("its successor's halt", lambda: "handed over" in outcome(status).stdout, 60)
        (url / "README").unlink()
        archiver.restart()
    assert archiver.wait(60) == 0 and (url / "README").exists() == (then == "calm")
    wait_for("the halt", lambda: "handed over" in east.control.status()["kv"]["reason"])
    assert not select.select([old.connection], [], [], 0)[0]


def test_an_archiver_lets_a_failed_take_over_give_its_claim_back(scope, binaries, tmp_path):
    site, url = Site(scope, binaries, tmp_path / "site"), tmp_path / "vault/kv"
    command, port = site.control.command, create(site, "kv", binaries / "ccr-kv")
    assert Client(scope, port).ask("INCR n") == ":1"
    run(command("archive", "kv", "--to", url.parent, "--hand-over"))
    run(command("delete", "kv", "--yes"))
    archiver = start_archiver(scope, site, tmp_path, "--all", "--to", url.parent)
    take_over = command("create", "kv", "--port", port, "--from", url, "--take-over")
    signal_host(site, "gateway1", signal.SIGSTOP)
    try:
        first = Process(scope, "first", take_over, tmp_path)
        wait_for("its record", site.control.status)
        first.signal(signal.SIGSTOP)
        archiver.wait_for_output("archiving to")
        wait_for("its report", lambda: site.control.status()["kv"]["archives"])
        first.signal(signal.SIGINT)
        first.signal(signal.SIGCONT)
        wait_for("its removal", lambda: not site.control.status())
    finally:
        signal_host(site, "gateway1", signal.SIGCONT)
    assert first.wait(60) != 0
    run(take_over)
    assert Client(scope, port).ask("INCR n") == ":2"


def test_s3_may_be_away_and_its_refusals_are_named(s3, scope, binaries, tmp_path, cluster):
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archive = cluster.control.command("archive", "kv", "--to")
    for command, cause in (
        ([*archive, "s3://absent/ccr"], "NoSuchBucket"),
        (["env", "AWS_SECRET_ACCESS_KEY=wrong", *archive, "s3://vault"], "SignatureDoesNotMatch"),
        (["env", "AWS_ACCESS_KEY_ID=", *archive, "s3://vault"], "needs the variables AWS_ACCESS_KEY_ID"),
        (cluster.control.command("replies", "s3://vault/kv"), "there is no archive"),
    ):
        with pytest.raises(Failure, match=cause):
            run(command)

    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", "s3://vault/", "--keep", "2s")
    await_base(archiver)
    s3.process.signal(signal.SIGKILL)
    assert client.ask("INCR n") == ":1"
    archiver.wait_for_output("warning")
    s3.process.restart()
    await_reply(cluster, "s3://vault/kv", b":1")

    def is_pruned():
        client.ask("INCRBY n 10")
        sent, done = trail(cluster, "s3://vault/kv")
        return done.returncode == 0 and b":1\r" not in b"".join(sent.values())

    wait_for("that reply to go", is_pruned, 60)

    archiver.kill()
    s3.start_afresh()
    with pytest.raises(Failure, match="s3://vault/kv is gone"):
        run([*archive, "s3://vault"])
