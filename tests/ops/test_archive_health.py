"""An archive has what its lag claims, and no command makes a gap in it."""

import http.server
import json
import threading

from archiving import Counter, await_archive, await_base, outcome, restored_count, start_archiver, trail
from harness.local_cluster import LocalCluster
from harness.processes import Process, run
from harness.scope import wait_for
from operating import Client, create, etcdctl, expect


def test_delete_waits_for_the_last_reply(scope, binaries, tmp_path, cluster):
    counter, url = Counter(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    await_archive(cluster)
    archiver.kill()
    counter.advance()
    assert "--forget" in expect(cluster, 1, "delete", "kv", "--yes")
    counter.advance()
    archiver.restart()
    await_archive(cluster)
    expect(cluster, 0, "delete", "kv", "--yes")
    assert trail(cluster, url)[0] == {counter.address: counter.stop()}


def test_delete_waits_for_an_archive_that_has_not_begun(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    words = cluster.control.command("archive", "--all", "--to", tmp_path / "vault")
    (tmp_path / "vault").mkdir()
    (tmp_path / "vault/kv").touch()
    Process(scope, "archiver", words, tmp_path)
    wait_for("its lag", lambda: cluster.control.status()["kv"]["archives"])
    assert "--forget" in expect(cluster, 1, "delete", "kv", "--yes")


def test_delete_refuses_after_a_hand_over_that_has_not_finished(scope, binaries, tmp_path):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3])
    create(cluster, "kv", binaries / "ccr-kv")
    words = "archive", "kv", "--to", tmp_path / "vault"
    watch = ["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", cluster.control.etcd, "watch", "--rev=1"]
    watcher = Process(scope, "watcher", [*watch, "/ccr/workloads/kv"], tmp_path)

    def was_cut_short():
        seen = watcher.output().count("has not finished")
        hand_over = Process(scope, f"try{seen}", cluster.control.command(*words, "--hand-over"), tmp_path)
        wait_for("its halt", lambda: watcher.output().count("has not finished") > seen, 60, 0.002)
        hand_over.kill()
        if "has not finished" in etcdctl(cluster, "get", "/ccr/workloads/kv"):
            return True
        expect(cluster, 0, *words, "--take-back")

    wait_for("a hand-over to be cut short", was_cut_short, 120)
    assert "has not finished" in expect(cluster, 1, "delete", "kv", "--yes")
    expect(cluster, 0, *words, "--hand-over")
    expect(cluster, 0, "delete", "kv", "--yes")


def test_witnesses_that_move_keep_their_log_for_the_archive(scope, binaries, tmp_path):
    cluster, url = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 5]), tmp_path / "vault/kv"
    client, control = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), cluster.control
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    await_archive(cluster)
    archiver.kill()
    assert client.ask("INCR n") == ":1"
    hosts, folders = control.status()["kv"]["witnesses"], list(tmp_path.glob("cluster/*/witness/*"))
    for drain in [Process(scope, host, control.command("drain", host), tmp_path) for host in hosts]:
        assert drain.wait(120) == 1 and "an archive may lack" in drain.output()
    assert all(one["lag_us"] > 10e6 for one in control.status()["kv"]["archives"])

    archiver.restart()
    assert client.ask("INCR n") == ":2"
    await_archive(cluster)
    sent, done = trail(cluster, url)
    assert (list(sent.values()), done.returncode) == ([b":1\r\n:2\r\n"], 0)
    wait_for("the old witnesses to go", lambda: not any(folder.exists() for folder in folders), 60)


def test_damage_gets_a_new_base_and_is_never_handed_over(scope, binaries, tmp_path, cluster):
    client, url = Client(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent)
    hand_over = "archive", "kv", "--to", url.parent, "--hand-over"

    def spoil_the_bases():
        for part in url.glob("parts/*/*"):
            part.write_bytes(bytes(part.stat().st_size))

    assert client.ask("INCR n") == ":1"
    await_archive(cluster)
    spoil_the_bases()
    await_base(archiver, 2)
    archiver.kill()
    assert restored_count(scope, cluster, url) == 1

    spoil_the_bases()
    expect(cluster, 0, *hand_over)
    assert restored_count(scope, cluster, url) == 1
    spoil_the_bases()
    assert "--take-back" in expect(cluster, 1, *hand_over)


def test_hand_overs_that_overlap_all_end_and_carry_the_settings(scope, binaries, tmp_path, cluster):
    port, url = create(cluster, "kv", binaries / "ccr-kv"), tmp_path / "vault/kv"
    command = cluster.control.command
    await_base(start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent))
    run(command("set", "kv", "--hang-limit", "90s"))
    started = []

    def start_another():
        words = command("archive", "kv", "--to", url.parent, "--hand-over")
        started.append(Process(scope, f"hand-over{len(started)}", words, tmp_path))
        return not started[0].running() or len(started) == 12

    wait_for("the first to end", start_another, 60, 0.15)
    assert {each.wait(60) for each in started} == {0}
    run(command("delete", "kv", "--yes"))
    run(command("create", "kv", "--port", port, "--from", url, "--take-over"))
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", "/ccr/workloads/kv"))["value"]
    assert record["spec"]["hang_limit_ns"] == 90e9


def test_keep_makes_room_though_no_base_can_be_stored(scope, binaries, tmp_path, cluster):
    counter, url = Counter(scope, create(cluster, "kv", binaries / "ccr-kv")), tmp_path / "vault/kv"
    archiver = start_archiver(scope, cluster, tmp_path, "kv", "--to", url.parent, "--keep", "2s")
    await_base(archiver, 2)
    archiver.kill()
    small_files = "sh", "-c", 'trap "" XFSZ; exec prlimit --fsize=200000 "$@"', "-"
    words = cluster.control.command("archive", "kv", "--to", url.parent, "--keep", "2s")
    cramped = Process(scope, "cramped", [*small_files, *words], tmp_path)
    cramped.wait_for_output("cannot take a base")
    wait_for("the older base to go", lambda: len(list(url.glob("bases/*[!w]"))) == 1, 60)
    counter.stop()


def test_s3_takes_no_proxy_and_no_error_for_an_answer(scope, binaries):
    class Failing(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'<?xml version="1.0"?>\n<Error><Code>InternalError</Code></Error>')

    paths, server = [], scope.enter_context(http.server.HTTPServer(("127.0.0.1", 0), Failing))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    scope.callback(server.shutdown)
    address = f"http://127.0.0.1:{server.server_port}"
    variables = [f"{name}={address}" for name in ("AWS_ENDPOINT_URL", "http_proxy")]
    variables += ["AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b"]
    done = outcome(["env", "-i", *variables, binaries / "ccr", "replies", "s3://vault/kv"])
    assert done.returncode == 1 and "200 InternalError" in done.stderr
    assert len(paths) > 1 and all(path.startswith("/vault") for path in paths)  # a proxy gets whole URLs


def test_a_running_archiver_follows_forget(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    words = "kv", "--to", tmp_path / "vault"
    archiver = start_archiver(scope, cluster, tmp_path, *words)
    await_archive(cluster)
    expect(cluster, 0, "archive", *words, "--forget")
    await_archive(cluster)
    (tmp_path / "vault").rename(tmp_path / "lost")

    def has_ended():
        outcome(cluster.control.command("archive", *words, "--forget"))
        return not archiver.running()

    wait_for("it to end", has_ended, 60)
    assert archiver.kill() == 1


def test_an_archiver_of_all_that_fails_does_not_undo_forget(scope, binaries, tmp_path, cluster):
    create(cluster, "kv", binaries / "ccr-kv")
    vault = tmp_path / "vault"
    archiver = start_archiver(scope, cluster, tmp_path, "--all", "--to", vault)
    await_archive(cluster)
    archiver.wait_for_output("stored a base")
    vault.rename(tmp_path / "lost")

    def has_given_up():
        if "cannot archive kv" in archiver.output():
            return True
        if any(one["problem"] for one in cluster.control.status()["kv"]["archives"]):
            outcome(cluster.control.command("archive", "kv", "--to", vault, "--forget"))
        return False

    wait_for("it to give up", has_given_up, 60)
    record = json.loads(etcdctl(cluster, "get", "--print-value-only", "/ccr/workloads/kv"))["value"]
    assert not record.get("archives")
