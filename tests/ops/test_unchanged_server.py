"""A program with a main in a cluster. tests/posix has that program, and compares its calls with Linux's."""

import select
import socket
import struct
import subprocess

import pytest
from harness.local_cluster import GATEWAYS
from harness.processes import run
from harness.scope import Failure, wait_for
from operating import Client, create_server, notes, signal_host


def send_until_held_back(connection):
    sent = 0
    connection.settimeout(0.3)
    with pytest.raises(TimeoutError):
        while sent < 1 << 30:
            sent += connection.send(bytes(1 << 20))
    connection.settimeout(60)
    return sent


def await_down(control, words):
    def look():
        status = control.status()["app"]
        return status["state"] == "down" and words in status["reason"] and status

    status = wait_for(words, look, 60)
    assert "`ccr upgrade app --restart -- PROGRAM`" in status["reason"]
    return status


def test_its_life_in_a_cluster(scope, cluster, binaries, tmp_path):
    control, port, program = cluster.control, cluster.workload_ports[0], binaries / "ccr-posix-server"
    (tmp_path / "conf/empty").mkdir(parents=True)
    (tmp_path / "conf/prices").write_text("7")
    flags = ["--memory=128MiB", f"--port={port}:7000", "--primary=host1", "--file", f"{tmp_path}/conf/"]
    command = control.command("create", "app", *flags, "--", program)
    created = subprocess.run([str(word) for word in command], capture_output=True, text=True, check=True)
    assert "may call fork" in created.stderr

    client, other = Client(scope, port), Client(scope, port)
    assert client.ask("coroutines") == "waiting"
    assert notes(other, "refusals")[0].endswith("nullptr) = ENOSYS")
    for words in "inotify_init, which a guest lacks", "cannot start a program":
        wait_for(words, lambda: words in run(control.command("events", "app")))
    deaf, slow = (scope.enter_context(socket.create_connection((GATEWAYS[0], port), 60)) for _ in range(2))
    deaf.sendall(b"deaf\n")
    sent = send_until_held_back(deaf)
    slow.sendall(b"flood\n20000000\n")
    for connection in deaf, slow:
        connection.shutdown(socket.SHUT_WR)

    run(control.command("resize", "app", "--memory", "256MiB"))
    signal_host(cluster, control.wait_until_protected(120)["app"]["primary"])
    assert notes(client, "") == ["swapcontext(&outer, &inner) = 0"]
    assert notes(client, "hear") == [f"a reply, {sent} bytes, the end, a reply"]
    assert deaf.makefile("rb").read() == b"xxdone\n"
    assert slow.makefile("rb").read() == b"x" * 20_000_000 + b"done\n"
    control.wait_until_protected(120)
    control.verify("app")

    run(control.command("backup", "app", tmp_path / "backup"))
    run(control.command("create", "copy", "--port", f"{port + 1}:7000", "--from", tmp_path / "backup"))
    flags = ["--port", f"{port + 2}:7000", "--from", tmp_path / "backup"]
    run(control.command("create", "anew", *flags, "--force", "--", program))
    for one in other, Client(scope, port + 1), Client(scope, port + 2):
        assert notes(one, "lent_files") == ["'7'", 'rmdir("conf/empty") = 0']


def test_a_reset_passes_each_way(scope, cluster, binaries):
    other = Client(scope, port := create_server(cluster, "app", binaries / "ccr-posix-server"))
    cut_off, rude = (scope.enter_context(socket.create_connection((GATEWAYS[0], port), 60)) for _ in range(2))
    cut_off.sendall(b"reset\n")
    assert cut_off.recv(100) == b"a part"
    with pytest.raises(ConnectionResetError):
        cut_off.recv(100)

    rude.sendall(b"watch_without_reading\n")
    send_until_held_back(rude)
    rude.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    rude.close()
    seen = [f"events_without_reading = {select.POLLERR | select.POLLHUP}"]
    wait_for("the reset behind the shut window", lambda: notes(other, "events_without_reading") == seen)


def test_an_exit_or_a_crash_loop_leaves_a_way_on(scope, cluster, binaries):
    control, program = cluster.control, binaries / "ccr-posix-server"
    client = Client(scope, port := create_server(cluster, "app", program))
    with pytest.raises(Failure, match="no handler"):
        run(control.command("signal", "app", "HUP"))
    assert [client.ask("exit"), client.hear()] == ["bye", ""]
    await_down(control, "exited with status 0")
    assert "needs no recovery, but its program has exited" in run(control.command("recover", "app"))
    run(control.command("switchover", "app"))
    await_down(control, "exited with status 0")
    assert run(control.command("cp", "app:farewell", "-")) == "written at exit"

    run(control.command("upgrade", "app", "--restart", "--", program))
    notes(Client(scope, port), "crash_later")
    await_down(control, "SIGABRT")
    with pytest.raises(Failure, match="is halted, and cannot save its memory.*--force"):
        run(control.command("upgrade", "app", "--restart", "--", program))
    run(control.command("upgrade", "app", "--restart", "--force", "--", program))
    assert run(control.command("cp", "app:/kept", "-")) == "before the crash"


def create_lone_server(cluster, binaries, *flags, case="lone_server"):
    port, program = cluster.workload_ports[0], [binaries / "ccr-posix-server", case]
    flags = ["--memory", "64MiB", "--port", f"{port}:7000", *flags]
    run(cluster.control.command("create", "app", *flags, "--", *program))
    cluster.control.wait_until_protected(120)

    def restart(*more):
        return run(cluster.control.command("upgrade", "app", "--restart", *more, "--", *program))

    return port, restart


def test_a_bad_request_or_a_full_heap_costs_it_no_memory(scope, cluster, binaries):
    control, (port, restart) = cluster.control, create_lone_server(cluster, binaries)
    client, culprit, unread = (Client(scope, port) for _ in range(3))
    assert [client.ask("put"), unread.ask("count")] == ["1", "1"]
    culprit.tell("bad")
    culprit.await_reset()

    assert [client.ask("later spin"), client.hear()] == ["1", "busy"]
    unread.tell("bad")
    signal = [str(word) for word in control.command("signal", "app", "USR1")]
    wait_for("a signal that the crash does not undo", lambda: subprocess.run(signal).returncode == 0, 60)
    unread.await_reset()

    client.tell("\n".join(["put"] * 40))
    assert [client.hear() for _ in range(40)][-1] == "41"
    client.tell("\n".join(["put"] * 30))
    wait_for("a full heap", lambda: "ccr resize app" in control.status()["app"]["reason"], 60)
    with pytest.raises(Failure, match="is halted.*ccr resize app"):
        restart("--memory", "128MiB")
    run(control.command("resize", "app", "--memory", "128MiB"))
    assert [client.hear() for _ in range(30)] == [str(count) for count in range(42, 72)]


def test_it_is_down_if_it_cannot_do_without_its_peer(scope, cluster, binaries):
    (unheard := scope.enter_context(socket.socket())).bind(("127.0.0.1", 0))
    port, peers_port = cluster.workload_ports[0], unheard.getsockname()[1]
    flags = ["--memory", "128MiB", "--port", f"{port}:7000", "--connect", f"127.0.0.1:{peers_port}"]
    run(cluster.control.command("create", "app", *flags, "--", binaries / "ccr-posix-server"))
    notes(client := Client(scope, port), f"dial_on_sigterm\n{peers_port}")
    with pytest.raises(Failure, match="turned to a peer"):
        run(cluster.control.command("upgrade", "app", "--restart", "--", binaries / "ccr-posix-server"))
    client.tell(f"dial_or_exit\n127.0.0.1\n{peers_port}")
    await_down(cluster.control, "exit(1)")
