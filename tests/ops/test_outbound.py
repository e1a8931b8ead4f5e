"""--connect and several ports, with a callback guest and with a program that has a main."""

import socket

import pytest
from harness.processes import Process, run
from harness.scope import Failure, wait_for
from operating import Client, signal_host


class Bank:
    """What the guest dials. It counts on each connection being made once."""

    def __init__(self, scope):
        self._scope, self._listener = scope, scope.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._listener.settimeout(60)
        self.port = self._listener.getsockname()[1]

    def accept(self):
        self.connection = self._scope.enter_context(self._listener.accept()[0])
        self.connection.settimeout(60)
        self.lines = self._scope.enter_context(self.connection.makefile("rb"))

    def trade(self, client, *listeners):
        for number in range(20):
            client.tell(f"order {number}")
            assert self.lines.readline() == b"order %d\r\n" % number
            self.connection.sendall(b"fill %d\n" % number)
            assert {one.hear() for one in (client, *listeners)} == {f"fill {number}"}

    def is_dialled_again(self):
        self._listener.settimeout(0)
        try:
            return self._listener.accept()
        except BlockingIOError:
            return None
        finally:
            self._listener.settimeout(60)


def outlive_faults(scope, cluster, folder, check):
    control = cluster.control
    signal_host(cluster, control.wait_until_protected(120)["app"]["primary"])
    check()
    for name in "gateway1", "gateway2":
        successor = Process(scope, f"{name}-next", [*cluster.process(name)["argv"], "--take-over"], folder)
        successor.wait_for_output("serves on")
        check()
    control.wait_until_protected(120)
    control.verify("app")


def test_a_callback_guest_dials_as_it_starts(scope, cluster, binaries, tmp_path):
    control, (first, second, third), bank = cluster.control, cluster.workload_ports[:3], Bank(scope)
    address, guest, unlisted = f"localhost:{bank.port}", binaries / "ccr-relay-guest", Bank(scope)
    flags = ["--memory", "64MiB", "--port", first, "--port", second, "--connect", address]
    run(control.command("create", "app", *flags, "--", guest, address))
    with pytest.raises(Failure, match=f"port {second} belongs to the workload app"):
        run(control.command("create", "b", *flags[:2], "--port", third, "--port", second, "--", "ccr-kv"))
    bank.accept()
    assert bank.lines.readline() == b"hello\n"
    client, listener = Client(scope, first), Client(scope, second)
    diary = f"open(127.0.0.1:{bank.port})"
    wait_for("the dial", lambda: listener.ask("?") == f"{second} {diary}")
    run(control.command("upgrade", "app", "--", guest, address))
    outlive_faults(scope, cluster, tmp_path, lambda: bank.trade(client, listener))

    client.tell(f"!127.0.0.1:{unlisted.port}")
    wait_for("the refusal", lambda: listener.ask("?") == f"{second} {diary} close()")
    run(control.command("backup", "app", tmp_path / "backup"))
    run(control.command("create", "copy", "--port", third, "--from", tmp_path / "backup"))
    copy = Client(scope, third)
    wait_for("the copy's refusal", lambda: copy.ask("?").endswith(f"close(127.0.0.1:{bank.port}) close()"))
    assert not bank.is_dialled_again() and not unlisted.is_dialled_again()
    bank.connection.shutdown(socket.SHUT_RDWR)
    bank.accept()
    bank.trade(client, listener)

    run(control.command("delete", "app", "--yes"))
    run(control.command("create", "b", *flags[:2], "--port", second, "--", "ccr-kv"))


def test_a_program_with_a_main_is_a_proxy(scope, cluster, binaries, tmp_path):
    (first, second), bank = cluster.workload_ports[:2], Bank(scope)
    flags = ["--port", f"{first}:7000", "--port", f"{second}:7001", "--connect", f"127.0.0.1:{bank.port}"]
    program = binaries / "ccr-posix-server"
    run(cluster.control.command("create", "app", "--memory", "128MiB", *flags, "--", program))
    client = Client(scope, first)
    assert [client.ask("second_port")[-3:], client.hear()] == ["= 0", "done"]
    client.tell(f"proxy\nlocalhost\n{bank.port}")
    bank.accept()
    outlive_faults(scope, cluster, tmp_path, lambda: bank.trade(client))
    assert not bank.is_dialled_again()
    bank.connection.shutdown(socket.SHUT_WR)
    assert client.hear() == ""
    client.tell("after its end")
    assert bank.lines.readline() == b"after its end\r\n"
    with socket.create_connection(("127.0.0.1", second), 60) as other:
        assert other.recv(100) == b"second"


def test_after_a_failed_dial_another_gateway_tries(scope, cluster, binaries, tmp_path):
    shut = scope.enter_context(socket.socket())
    shut.bind(("127.0.0.1", 0))
    port, target = cluster.workload_ports[0], shut.getsockname()[1]
    flags = ["--memory", "128MiB", "--port", f"{port}:7000", "--connect", f"127.0.0.1:{target}"]
    run(cluster.control.command("create", "app", *flags, "--", binaries / "ccr-posix-server"))
    client = Client(scope, port)
    logs = [tmp_path / f"cluster/gateway{number}.log" for number in (1, 2)]

    def both_have_tried():
        assert client.ask(f"proxy\nlocalhost\n{target}").endswith("ECONNREFUSED") and client.hear() == "done"
        return all("cannot dial" in log.read_text() for log in logs)

    wait_for("a dial by each gateway", both_have_tried)
