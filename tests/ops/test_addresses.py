"""What a guest learns of its clients, and what its author learns when it does not start."""

import socket
import subprocess

import pytest
from harness.local_cluster import GATEWAYS
from harness.processes import Process, run
from harness.scope import wait_for
from operating import create, signal_host


class Caller:
    def __init__(self, scope, port, source, host=GATEWAYS[0]):
        self._socket = scope.enter_context(socket.create_connection((host, port), 30, (source, 0)))
        self.address = "%s:%d" % self._socket.getsockname()
        self.close = self._socket.close

    def ask(self, request):
        self._socket.sendall(request.encode())
        return self._socket.recv(100).decode().strip()


def test_addresses_outlast_a_failover_a_handover_and_an_upgrade(scope, cluster, binaries, tmp_path):
    port = create(cluster, "app", binaries / "ccr-hoard-guest", primary="host1")
    callers = [Caller(scope, port, f"127.0.1.{number}") for number in range(1, 201)]

    def check():
        for caller in callers[::3]:
            caller.close()
            wait_for("its close", lambda: callers[1].ask("closed") == caller.address)
        del callers[::3]
        callers.extend(Caller(scope, port, f"127.0.2.{number}") for number in range(1, 21))
        assert [caller.ask("peer") for caller in callers] == [caller.address for caller in callers]
        assert callers[0].ask("opened") == callers[-1].address
        assert callers[0].ask("stranger") == ""

    check()
    signal_host(cluster, "host1")
    check()
    successor = Process(scope, "successor", [*cluster.process("gateway1")["argv"], "--take-over"], tmp_path)
    successor.wait_for_output("serves on")
    check()
    cluster.control.wait_until_protected(30)
    run(cluster.control.command("upgrade", "app", "--", binaries / "ccr-hoard-guest"))
    check()
    cluster.control.verify("app")


def test_only_a_listed_load_balancer_can_name_a_client(scope, cluster, binaries, tmp_path):
    port = create(cluster, "app", binaries / "ccr-hoard-guest", primary="host1")
    gateway = [*cluster.process("gateway1")["argv"], "--take-over", "--proxy-from"]
    mistaken = subprocess.run([*gateway, "127.0.4.1/24"], capture_output=True, text=True, timeout=60)
    assert mistaken.returncode == 2 and "--proxy-from: '127.0.4.1/24' is not" in mistaken.stderr
    successor = Process(scope, "successor", [*gateway, "::1, 127.0.4.0/24"], tmp_path)
    successor.wait_for_output("serves on")

    fronts = {"127.0.3.1": "send-proxy", "127.0.3.2": "send-proxy-v2 proxy-v2-options crc32c"}
    lines = ["global", "maxconn 100", "nbthread 1"]
    for front, option in fronts.items():
        lines += [f"listen {front}", "mode tcp", f"bind {front}:{port}"]
        lines += [f"server gateway {GATEWAYS[0]}:{port} source 127.0.4.1 {option}"]
    (tmp_path / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    balancer = Process(scope, "haproxy", ["/usr/sbin/haproxy", "-f", tmp_path / "haproxy.cfg"], tmp_path)

    def listens(front):
        with socket.socket() as probe:
            return probe.connect_ex((front, port)) == 0

    wait_for(balancer.name, lambda: all(map(listens, fronts)))
    callers = [Caller(scope, port, "127.0.1.7", host) for host in [*fronts, GATEWAYS[0]]]
    for caller in callers:
        assert caller.ask("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n") == "0"  # the guest's answer to any input
        assert caller.ask("peer") == caller.address
    signal_host(cluster, "host1")
    assert [caller.ask("peer") for caller in callers] == [caller.address for caller in callers]

    with pytest.raises(ConnectionResetError):
        Caller(scope, port, "127.0.4.2").ask("peer")
    successor.wait_for_output("has not begun with a PROXY header")


def test_create_shows_why_a_guest_did_not_start(cluster, binaries):
    flags = ["--memory", "64MiB", "--port", cluster.workload_ports[0]]
    words = cluster.control.command("create", "app", *flags, "--", binaries / "ccr-hoard-guest", "prices.csv")
    created = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=60)
    assert created.returncode == 1
    first, second, gap, *output, verdict = created.stderr.splitlines()
    for line, call in ((first, "access"), (second, "openat")):
        assert line.startswith(f"app: guest: ccr: refused the system call {call}") and "prices.csv" in line
    assert gap == "app: guest: ..."
    last = [f"looking for prices, try {line}" for line in range(4963, 5001)] + ["no prices", "giving up"]
    assert output == [f"app: guest: {line}" for line in last]
    assert "did not start: the guest called exit(3): giving up" in verdict
    assert cluster.control.status() == {}
