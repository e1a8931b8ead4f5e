"""Restarts and signals end a program with a main on a copy, and need --force if that may lose anything."""

import socket
import subprocess
from contextlib import suppress

import pytest
from harness.processes import run
from harness.scope import Failure
from operating import Client, create_server, expect, signal_host
from test_unchanged_server import await_down, create_lone_server, notes

SAVED_FILES = ["'7' 2 'end' 4294967299 256"]


def test_a_restart_ends_it_and_keeps_its_files(scope, cluster, binaries, tmp_path):
    control, program = cluster.control, binaries / "ccr-posix-server"
    client = Client(scope, port := create_server(cluster, "app", program))
    notes(client, "save_on_sigterm\n7")
    with pytest.raises(Failure, match="--restart"):
        run(control.command("upgrade", "app", "--", program))
    run(control.command("upgrade", "app", "--restart", "--check", "--", program))
    assert notes(client, "constructors")

    run(control.command("upgrade", "app", "--restart", "--", binaries / "ccr-posix-server-with-malloc"))
    assert client.hear() == ""
    assert notes(client := Client(scope, port), "saved_files") == SAVED_FILES
    run(control.command("cp", "app:shortcut/saved", tmp_path))
    assert (tmp_path / "saved").read_text() == "7"
    with pytest.raises(Failure, match="it is a folder, which holds saved"):
        run(control.command("cp", "app:data", "-"))

    notes(client, "ignore_sigterm")
    with pytest.raises(Failure, match="ccr signal app TERM --force"):
        run(control.command("upgrade", "app", "--restart", "--timeout", "5s", "--", program))
    assert notes(client, "constructors")
    run(control.command("signal", "app", "KILL", "--force"))
    await_down(control, "SIGKILL")
    with pytest.raises(Failure, match="as the new program started.*it is down"):
        run(control.command("upgrade", "app", "--restart", "--", program, "constructors"))
    with pytest.raises(Failure, match="SIGKILL.*may not have saved"):
        run(control.command("upgrade", "app", "--restart", "--", program))
    run(control.command("upgrade", "app", "--restart", "--force", "--", program))
    assert notes(Client(scope, port), "saved_files") == SAVED_FILES
    control.verify("app")


def create_threaded_server(cluster, binaries, *flags):
    port, program = cluster.workload_ports[0], binaries / "ccr-posix-server"
    flags = ["--memory", "128MiB", "--port", f"{port}:7000", *flags]
    run(cluster.control.command("create", "app", *flags, "--", program))
    cluster.control.wait_until_protected(120)
    restart = "upgrade", "app", "--restart"
    return port, lambda *more: run(cluster.control.command(*restart, *more, "--", program))


@pytest.mark.parametrize(
    "endings",
    [
        {"with_a_short_write": "of room", "without_a_call": "splice", "without_a_descriptor": "descriptor"},
        dict.fromkeys(
            ["with_a_crashed_child", "with_a_child_without_memory", "after_a_failed_save"], "missing"
        ),
    ],
    ids=["refusals", "setbacks"],
)
def test_a_restart_notices_a_save_that_the_program_let_fail(scope, cluster, binaries, endings):
    port, restart = create_threaded_server(cluster, binaries)
    client = Client(scope, port)
    for ending, words in endings.items():
        notes(client, f"end_{ending}")
        with pytest.raises(Failure, match=words):
            restart() if ending == "after_a_failed_save" else restart("--force")  # it excuses only the past


def test_a_restart_hurries_no_program_that_awaits_its_peer_or_is_ending(scope, cluster, binaries):
    peers_port = scope.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
    port, restart = create_threaded_server(cluster, binaries, "--connect", f"127.0.0.1:{peers_port}")
    notes(client := Client(scope, port), f"end_after_its_peers_receipt\n{peers_port}")
    with pytest.raises(Failure, match="turned to a peer"):
        restart()
    notes(client, "decline_sigterm")
    run(cluster.control.command("signal", "app", "TERM", "--force"))
    notes(client, "end_with_a_save")
    with pytest.raises(Failure, match="ending already"):
        restart()


def test_a_restart_keeps_the_last_output_of_a_slow_end_and_files_in_proc(scope, cluster, binaries):
    port, restart = create_threaded_server(cluster, binaries)
    notes(client := Client(scope, port), "write_in_proc")
    notes(client, "end_after_its_client")
    restart()
    assert [len(client.hear()), client.hear()] == [1 << 20, ""]
    assert run(cluster.control.command("cp", "app:proc/job", "-")) == "work"


def test_a_restart_fails_unless_the_old_program_saves_and_the_new_one_loads(scope, cluster, binaries):
    port, restart = create_lone_server(cluster, binaries)
    client = Client(scope, port)
    for obstacle, words in ("fail", "exited with status 1"), ("unreadable", r"program started.*exit\(1\)"):
        client.ask(f"write {obstacle}")
        for flags in ["--check"], []:
            with pytest.raises(Failure, match=words):
                restart(*flags)
        client.ask(f"remove {obstacle}")
    assert [client.ask("put") for _ in range(40)][-1] == "40"
    for flags in ["--check"], []:
        with pytest.raises(Failure, match="larger --memory"):
            restart(*flags)
    assert client.ask("put") == "41"
    restart("--memory", "256MiB")
    assert [client.hear(), client.hear(), Client(scope, port).ask("count")] == ["bye", "", "41"]


def test_a_restart_awaits_a_load_that_comes_late(scope, cluster, binaries):
    program = binaries / "ccr-posix-server"
    client = Client(scope, create_server(cluster, "app", program, connect="127.0.0.1:9"))
    notes(client, "write_file\njournal")
    for case, words in [
        ("load_in_another_thread", "exit(3)"),
        ("load_after_a_sleep", "exit(3)"),
        ("load_after_a_timed_wait", "exit(3)"),
        ("replay_by_the_clock", "exit(3)"),
        ("replay_between_naps", "exit(3)"),
        ("replay_for_good", "may still be loading"),
        ("hold_a_dial", "wait for a peer"),
        ("load_after_a_long_sleep", "read none of the old program's files"),
        ("load_after_many_refusals", "cannot start a program"),
        ("load_after_a_dial", "read none of the old program's files"),
        ("replay_after_a_dial", "wait for a peer"),
        ("listen_and_replay_after_a_dial", "wait for a peer"),
    ]:
        assert words in expect(cluster, 1, "upgrade", "app", "--restart", "--", program, case)
    for case in "log_for_good", "give_a_peer_a_second":
        expect(cluster, 0, "upgrade", "app", "--restart", "--check", "--force", "--", program, case)
    assert notes(client, "replay") == ["'its own'"]


@pytest.mark.parametrize("dots", [0, 6 << 20])
def test_its_last_words_come_once_and_shift_no_later_reply(scope, cluster, binaries, dots):
    control, (port, restart) = cluster.control, create_lone_server(cluster, binaries)
    old = Client(scope, port)
    old.ask("write chatty" if dots else "count")
    restart()
    with suppress(ConnectionResetError):  # if the ending was slow
        assert [len(old.hear()), old.hear()] == [dots + len("bye"), ""]
    client = Client(scope, port)
    assert [client.ask("put") for _ in range(9)] == list("123456789")
    signal_host(cluster, control.wait_until_protected(120)["app"]["primary"])
    assert [client.ask("put") for _ in range(3)] == ["10", "11", "12"]


def test_a_restart_gives_a_new_process_id_and_drops_withdrawn_files(scope, cluster, binaries, tmp_path):
    names = ["kept", "withdrawn", "changed", "old/withdrawn"]
    (tmp_path / "tokens/old").mkdir(parents=True)
    for name in names:
        (tmp_path / "tokens" / name).write_text("lent")
    port, restart = create_lone_server(cluster, binaries, "--file", tmp_path / "tokens")
    client = Client(scope, port)
    ids = {client.ask("pid")}
    for name in "changed", "made":
        client.ask(f"write tokens/{name}")
    for name in names[1:]:
        (tmp_path / "tokens" / name).unlink()
    (tmp_path / "tokens/old").rmdir()
    for flags in [], ["--file", tmp_path / "tokens"]:
        assert client.ask("read tokens/withdrawn") == "'lent'"
        restart(*flags)
        ids.add((client := Client(scope, port)).ask("pid"))
    assert len(ids) == 3
    found = [client.ask(f"read tokens/{name}") for name in ["kept", "withdrawn", "old", "changed", "made"]]
    assert found == ["'lent'", "ENOENT", "ENOENT", "'own'", "'own'"]


def test_a_mapped_file_needs_no_more_room_in_a_restart(scope, cluster, binaries):
    port, restart = create_lone_server(cluster, binaries, case="lone_server_with_a_mapping")
    for starts in "23":
        restart()
        assert Client(scope, port).ask("read mapped") == f"'{starts * 100}'"


def warnings_of(command):
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, check=True).stderr


def test_no_file_and_an_earlier_setback_each_need_force(scope, cluster, binaries):
    control, (port, restart) = cluster.control, create_threaded_server(cluster, binaries)
    forced = control.command("upgrade", "app", "--restart", "--force", "--", binaries / "ccr-posix-server")
    for cases, words in ([], "written no file"), (["lose_a_child", "write_in_proc"], "may be missing"):
        client = Client(scope, port)
        for case in cases:
            notes(client, case)
        for attempt in restart, lambda: run(control.command("signal", "app", "TERM")):
            with pytest.raises(Failure, match=f"{words}.*--force"):
                attempt()
        assert notes(client, "constructors")
        assert words in warnings_of(forced)
        assert client.hear() == ""


def test_a_load_that_was_refused_memory_needs_force_and_is_a_setback(scope, cluster, binaries):
    port, restart = create_lone_server(cluster, binaries)
    client = Client(scope, port)
    assert [client.ask("put"), client.ask("write greedy")] == ["1", "1"]
    for flags in ["--check"], []:
        with pytest.raises(Failure, match="loaded only a part"):
            restart(*flags)
    assert client.ask("put") == "2"
    restart("--force")
    assert Client(scope, port).ask("remove greedy") == "2"
    with pytest.raises(Failure, match="may be missing"):
        restart()


def test_a_given_file_replaces_the_programs_own_only_by_force(scope, cluster, binaries, tmp_path):
    (given := tmp_path / "etc").mkdir()
    for name in "seed", "settings":
        (given / name).write_text("lent")
    port, restart = create_lone_server(cluster, binaries, "--file", given)
    client = Client(scope, port)
    for name in "etc/seed", "etc/made", "var/made":
        client.ask(f"write {name}")

    def refuses(flag, name):
        with pytest.raises(Failure, match=f"made or changed, such as /{name}.*--force"):
            restart("--file", flag)

    refuses(given, "etc/seed")
    (given / "seed").write_text("own")
    (given / "made").mkdir()
    refuses(given, "etc/made/")
    (given / "made").rmdir()
    (tmp_path / "var").write_text("lent")
    refuses(tmp_path / "var", "var")
    for name in "settings", "passwd":
        (given / name).write_text("new")
    restart("--file", given)
    assert Client(scope, port).ask("read etc/settings") == "'new'"
    restart("--force", "--file", tmp_path / "var")
    assert Client(scope, port).ask("read var") == "'lent'"


def test_a_signal_ends_it_only_if_its_copy_saves(scope, cluster, binaries):
    control, (port, restart) = cluster.control, create_threaded_server(cluster, binaries)
    notes(client := Client(scope, port), "end_late_with_a_child_without_memory")
    for signal, words in ("TERM", "child.*has failed"), ("INT", "no handler"), ("KILL", "needs --force"):
        with pytest.raises(Failure, match=words):
            run(control.command("signal", "app", signal))
    notes(client, "save_on_sigterm\n7")
    assert "is ended by SIGTERM" in run(control.command("signal", "app", "TERM"))
    assert client.hear() == ""
    signal_host(cluster, await_down(control, "status 0")["primary"])
    await_down(control, "status 0")
    with pytest.raises(Failure, match="has ended"):
        run(control.command("signal", "app", "TERM"))
    restart()
    assert notes(Client(scope, port), "saved_files") == SAVED_FILES


def test_a_new_program_gets_what_a_backups_program_saves(scope, cluster, binaries, tmp_path):
    control, (port, _) = cluster.control, create_lone_server(cluster, binaries)
    client = Client(scope, port)

    def restore(name, new_port, *flags):
        run(control.command("backup", "app", tmp_path / name))
        flags = ["--port", f"{new_port}:7000", "--from", tmp_path / name, *flags]
        run(control.command("create", name, *flags, "--", binaries / "ccr-posix-server", "lone_server"))
        return Client(scope, new_port).ask("count")

    assert client.ask("put") == restore("saved", port + 1) == "1"
    for obstacle, words in ("greedy", "loaded only a part"), ("fail", "exited with status 1"):
        client.ask(f"write {obstacle}")
        with pytest.raises(Failure, match=f"{words}.*--force"):
            restore(obstacle, port + 2)
    assert restore("forced", port + 2, "--force") == "0"
    flags = [f"--port={port + 3}:7000", "--from", tmp_path / "forced", "--force"]
    program = binaries / "ccr-posix-server", "load_after_many_refusals"
    assert "loaded only a part" in expect(cluster, 0, "create", "late", *flags, "--", *program)
