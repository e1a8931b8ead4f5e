"""What a program with a main is given: its environment, its files and its time zones."""

import json
import re

from harness.processes import run
from operating import Client, cut_power, etcdctl, expect, fail_over, notes

SECRET = "hunter2 = 'é'"


def test_its_environment_and_files_outlast_everything(scope, cluster, binaries, tmp_path, monkeypatch):
    control, port, program = cluster.control, cluster.workload_ports[0], binaries / "ccr-posix-server"
    (tmp_path / "conf").mkdir()
    for name in "conf/limits", "conf/old", "key:1":
        (tmp_path / name).write_text(name)
    monkeypatch.setenv("PASSWORD", SECRET)
    flags = ["--env", "PASSWORD", "--env=TZ=America/New_York", "--env", "MODE=a,b", "--env", "EMPTY="]
    for file in "conf:/etc/desk", "key:1", "key:1:/etc/ssl/", "key:1:keys/desk.pem":
        flags += ["--file", f"{tmp_path}/{file}"]
    expect(cluster, 0, "create", "app", "--memory=128MiB", f"--port={port}:7000", *flags, "--", program)

    def look(client, *questions):
        return [notes(client, question)[0] for question in questions]

    def check(client):
        assert look(client, "variable\nPASSWORD", "variable\nMODE", "variable\nEMPTY") == [SECRET, "a,b", ""]
        assert look(client, "summer_noon", "show_file\n/etc/desk/limits") == ["08:00 EDT", "conf/limits"]
        for path in "/key:1", "/etc/ssl/key:1", "/keys/desk.pem":
            assert look(client, f"show_file\n{path}") == ["key:1"]

    check(client := Client(scope, port))
    fail_over(scope, cluster, tmp_path)
    check(client)
    cut_power(scope, cluster, tmp_path)
    check(client := Client(scope, port))
    notes(client, "set_zone\nAsia/Kolkata")
    assert look(client, "summer_noon") == ["17:30 IST"]
    notes(client, "write_file\njournal")

    expect(cluster, 0, "backup", "app", tmp_path / "backup")
    expect(cluster, 0, "create", "copy", "--port", f"{port + 1}:7000", "--from", tmp_path / "backup")
    assert look(Client(scope, port + 1), "variable\nPASSWORD", "summer_noon") == [SECRET, "17:30 IST"]
    expect(cluster, 0, "upgrade", "app", "--restart", "--", program)
    check(Client(scope, port))

    restart = ["upgrade", "app", "--restart", "--file"]
    assert "has made or changed" in expect(cluster, 1, *restart, f"{tmp_path}/conf:journal/a", "--", program)
    (tmp_path / "conf/old").unlink()
    flags = ["--unset-env=TZ", "--env=MODE=c", "--file=/usr/share/zoneinfo/Europe/Paris:/etc/localtime"]
    notes(Client(scope, port), "write_file\njournal")
    expect(cluster, 0, *restart, f"{tmp_path}/conf/:/etc/desk/", *flags, "--", program)
    questions = "variable\nPASSWORD", "variable\nMODE", "summer_noon", "show_file\n/etc/desk/old"
    assert look(Client(scope, port), *questions) == [SECRET, "c", "14:00 CEST", "missing"]
    for words in ["status", "--json"], ["events", "--json"]:
        assert "hunter2" not in json.dumps(json.loads(run(control.command(*words))))


def test_apply_knows_what_a_server_has_and_withdraws_the_rest(scope, cluster, binaries, tmp_path):
    port, program, fleet = cluster.workload_ports[0], binaries / "ccr-posix-server", tmp_path / "fleet.toml"
    for name in "key", "seed":
        (tmp_path / name).write_text(name)
    (tmp_path / "key").chmod(0o600)

    def apply(code, files, *flags):
        keys = f'program = "{program}"\nmemory = "64MiB"\nport = "{port}:7000"\nfile = {json.dumps(files)}'
        fleet.write_text(f"[workloads.app]\n{keys}\n")
        return expect(cluster, code, "apply", fleet, *flags)

    apply(0, ["key", "seed"])
    client = Client(scope, port)
    assert notes(client, "show_mode\nkey") == [str(0o600)]
    first_note = etcdctl(cluster, "get", "--prefix", "--print-value-only", "/ccr/files/")
    assert re.search('"hash":"[0-9a-f]{32}"', first_note)  # a signature, and no plain SHA-256
    expect(cluster, 1, "cp", tmp_path / "seed", "app:/no/such/file")
    assert "1 unchanged" in apply(0, ["key", "seed"])
    (tmp_path / "key").chmod(0o400)
    assert "file or env" in apply(1, ["key", "seed"])
    (tmp_path / "key").chmod(0o600)
    expect(cluster, 0, "cp", tmp_path / "seed", "app:copied")
    assert "not known what it was given" in apply(1, ["key", "seed"])
    notes(client, "rewrite_keeping_times\nseed")
    assert "has made or changed" in apply(1, ["key", "seed"], "--upgrade", "--restart")
    apply(0, [], "--upgrade", "--restart")
    client = Client(scope, port)
    found = [notes(client, f"show_file\n{name}")[0] for name in ("key", "seed", "copied")]
    assert found == ["missing", "its own", "seed"]
    assert "1 unchanged" in apply(0, [])


def test_a_restart_never_moves_its_local_time(scope, cluster, binaries):
    port, program = cluster.workload_ports[0], binaries / "ccr-posix-server"
    flags = ["--memory=64MiB", f"--port={port}:7000", "--env=TZ=America/New_York"]
    expect(cluster, 0, "create", "app", *flags, "--", program)
    notes(client := Client(scope, port), "write_file\njournal")
    said = expect(cluster, 1, "upgrade", "app", "--restart", "--env=TZDIR=/nowhere", "--", program)
    assert "lacks the time zone America/New_York" in said
    assert notes(client, "summer_noon") == ["08:00 EDT"]


def test_a_bad_flag_changes_nothing(cluster, binaries, tmp_path):
    (file := tmp_path / "limits").write_text("7")
    create = ["create", "app", "--memory=64MiB", f"--port={cluster.workload_ports[0]}"]
    for code, words, flags in [
        (1, "no time zone", ["--env=TZ=America/NewYork"]),
        (2, "A is given twice", ["--env=A=hunter2", "--env=A=hunter2"]),
        (2, "is not set here", ["--env=NO_SUCH_VARIABLE"]),
        (2, "name is empty", ["--env==hunter2"]),
        (1, "two files called etc/a", [f"--file={file}:/etc/a", f"--file={file}:etc//a/b"]),
        (1, "two files called etc", [f"--file={file}:/etc/a", f"--file={file}:etc"]),
        (1, "'..'", [f"--file={file}:../a"]),
        (1, "neither FROM nor FROM:TO", [f"--file={file}:"]),
    ]:
        said = expect(cluster, code, *create, *flags, "--", binaries / "ccr-posix-server")
        assert words in said and "hunter2" not in said
    assert "with a main" in expect(cluster, 1, *create, "--env=A=1", "--", binaries / "ccr-matcher")
    assert "ccr upgrade" in expect(cluster, 2, "set", "app", "--env=A=1")
    assert cluster.control.status() == {}
