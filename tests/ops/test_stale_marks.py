"""A hand-over's mark counts only while it is the workload's true end."""

import shutil

from archiving import await_archive, await_base, outcome, restored_count, start_archiver, trail
from harness.local_cluster import LocalCluster
from harness.processes import Process
from harness.scope import wait_for
from operating import Client, create, expect


def archive(cluster, code, url, flag):
    return expect(cluster, code, "archive", "kv", "--to", url.parent, flag)


def take_over(cluster, url, name="next"):
    return "create", name, "--port", cluster.workload_ports[1], "--from", url, "--take-over"


def test_a_store_that_goes_back_revives_no_hand_over(scope, binaries, tmp_path, cluster):
    client, url = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    archive(cluster, 0, url, "--hand-over")
    shutil.copytree(url, tmp_path / "earlier")
    archive(cluster, 0, url, "--take-back")
    assert client.ask("INCR n") == ":1"

    def roll_back():
        shutil.rmtree(url)
        shutil.copytree(tmp_path / "earlier", url)

    roll_back()
    assert "needs --force" in expect(cluster, 1, *take_over(cluster, url))
    archive(cluster, 0, url, "--hand-over")
    assert restored_count(scope, cluster, url) == 1
    roll_back()
    archive(cluster, 0, url, "--hand-over")
    expect(cluster, 0, *take_over(cluster, url))
    assert Client(scope, cluster.workload_ports[1]).ask("INCR n") == ":2"


def test_of_hand_overs_through_two_archives_only_one_marks_its_end(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    stores, command = [tmp_path / "near", tmp_path / "far"], cluster.control.command
    rivals = [
        Process(scope, to.name, command("archive", "kv", "--to", to, "--hand-over"), tmp_path)
        for to in stores
    ]
    codes = [rival.wait(120) for rival in rivals]
    assert sorted(codes) == [0, 1]
    assert outcome(command(*take_over(cluster, stores[codes.index(1)] / "kv"))).returncode == 1


def test_going_back_by_force_is_no_hand_over(scope, binaries, tmp_path, cluster):
    client, url = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    earlier = archive(cluster, 0, url, "--hand-over").split()[-1]
    archive(cluster, 0, url, "--take-back")
    assert client.ask("INCR n") == ":1"
    archive(cluster, 0, url, "--hand-over")
    expect(cluster, 0, "delete", "kv", "--yes")
    expect(cluster, 0, *take_over(cluster, url, "kv"), "--until", earlier, "--force")
    assert Client(scope, cluster.workload_ports[1]).ask("INCR n") == ":1"
    assert [one["url"] for one in cluster.control.status()["kv"]["archives"]] == [str(url)]
    archive(cluster, 0, url, "--hand-over")
    done = trail(cluster, url)[1]
    assert done.returncode == 1 and "took it over by force" in done.stderr


def test_an_archiver_gets_past_a_damaged_last_object(scope, binaries, tmp_path, cluster):
    client, url = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    await_base(archiver := start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent))
    assert client.ask("INCR n") == ":1"
    await_archive(cluster)
    archiver.kill()
    max(url.glob("log/*/???")).write_bytes(b"")
    archiver.restart()
    await_archive(cluster)
    assert restored_count(scope, cluster, url) == 1


def test_witnesses_may_move_before_a_take_back(scope, binaries, tmp_path):
    cluster, url = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 5]), tmp_path / "vault/kv"
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    hosts = cluster.control.wait_until_protected(60)["kv"]["witnesses"]
    folders = list(tmp_path.glob("cluster/*/witness/*"))
    assert client.ask("INCR n") == ":1"
    archive(cluster, 0, url, "--hand-over")
    for host in hosts:
        expect(cluster, 0, "drain", host)
    wait_for("the old witnesses to go", lambda: not any(folder.exists() for folder in folders), 60)
    archive(cluster, 0, url, "--take-back")
    assert client.ask("INCR n") == ":2"
    archive(cluster, 0, url, "--hand-over")
    sent, done = trail(cluster, url)
    assert (list(sent.values()), done.returncode) == ([b":1\r\n:2\r\n"], 0)


def test_a_take_over_that_drops_a_servers_memory_needs_force(binaries, tmp_path, cluster):
    program, url = binaries / "ccr-posix-server", tmp_path / "vault/kv"
    create(cluster, "kv", program)
    archive(cluster, 0, url, "--hand-over")
    assert "needs --force" in expect(cluster, 1, *take_over(cluster, url), "--", program)
    expect(cluster, 0, *take_over(cluster, url))
