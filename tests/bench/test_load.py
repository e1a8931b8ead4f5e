"""ccr-load against a real matcher, through a relay that damages the stream in chosen ways."""

import re
import socket
import socketserver
import subprocess
import threading
from contextlib import suppress

import pytest
from harness.load import Load
from harness.local_cluster import free_ports
from harness.processes import Process, program

MESSAGE = re.compile(rb"8=FIX.*?\x0110=\d{3}\x01", re.DOTALL)
SMALL = ["--rate", 2000, "--sessions", 4, "--warm-up", 0, "--seconds", 1]


@pytest.fixture
def port(scope, binaries, tmp_path):
    (port,) = free_ports(scope, 1)
    command = [program(binaries, "ccr-matcher-floor"), "--listen", f"127.0.0.1:{port}", "--open"]
    Process(scope, "matcher", command, tmp_path).wait_for_listener("127.0.0.1", port)
    return port


@pytest.fixture
def trade(scope, binaries, port, tmp_path_factory):
    def run(gateways, *options):
        command = [program(binaries, "ccr-load"), *SMALL, *options]
        load = Load(scope, command, gateways, [port], tmp_path_factory.mktemp("load"))
        results = load.results()
        assert load.process.kill() == (0 if results["ok"] else 1)
        return results

    return run


def start_relay(scope, port, change):
    """Listens on 127.0.0.2. `change` turns each reply into bytes, or into None to cut the connection."""

    def forward_requests(client, server):
        with suppress(OSError):
            while data := client.recv(65536):
                server.sendall(data)
            server.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", port)) as server, suppress(OSError):
                threading.Thread(target=forward_requests, args=(self.request, server), daemon=True).start()
                pending = b""
                while data := server.recv(65536):
                    pending += data
                    while found := MESSAGE.match(pending):
                        pending = pending.removeprefix(found[0])
                        if (changed := change(found[0])) is None:
                            return server.shutdown(socket.SHUT_RDWR)
                        self.request.sendall(changed)

    class Relay(socketserver.ThreadingTCPServer):
        allow_reuse_address = True  # the port is known to be free only on 127.0.0.1

    relay = scope.enter_context(Relay(("127.0.0.2", port), Handler))
    relay.daemon_threads = True
    threading.Thread(target=relay.serve_forever, args=(0.02,)).start()
    scope.callback(relay.shutdown)


def once(marker, change):
    """Changes the first reply that has the marker."""
    unused = threading.Lock()
    return lambda reply: change(reply) if marker in reply and unused.acquire(blocking=False) else reply


def with_checksum(reply):
    body = reply[:-7]
    return b"%s10=%03d\x01" % (body, sum(body) % 256)


def test_right_answers_pass_and_leave_the_book_fit_for_another_run(trade):
    for seed in (1, 2):
        results = trade(["127.0.0.1"], "--seed", seed)
        pooled = results["pooled"]
        assert results["errors"] == []
        assert pooled["offered_rate"] == pytest.approx(2000, rel=0.1)
        assert pooled["latency"]["count"] == sum(pooled["requests"].values())
        assert pooled["fills"] > 0 and pooled["swept_orders"] > 0


def test_a_closed_loop_passes(trade):
    results = trade(["127.0.0.1"], "--closed-loop", 16)
    assert results["ok"] and results["pooled"]["achieved_rate"] > 0


@pytest.mark.parametrize(
    "marker, change, complaint",
    [
        (b"150=4", lambda reply: b"", "MsgSeqNum"),
        (b"150=4", lambda reply: reply * 2, "MsgSeqNum"),
        (b"150=0", lambda reply: reply.replace(b"14=0", b"14=1"), "checksum"),
        (b"150=0", lambda reply: with_checksum(reply.replace(b"\x0114=0", b"\x0114=1")), "CumQty"),
        (b"150=I", lambda reply: with_checksum(re.sub(rb"\x0139=.", b"\x0139=8", reply)), "OrdStatus"),
        (b"150=F", lambda reply: None, "lost its connection"),
    ],
    ids=["lost", "doubled", "garbled", "wrong quantity", "forgotten by the end", "cut"],
)
def test_one_damaged_reply_fails_the_run(scope, port, trade, marker, change, complaint):
    start_relay(scope, port, once(marker, change))
    (error,) = trade(["127.0.0.2"])["errors"]
    assert complaint in error


def test_silence_fails_the_run(scope, port, trade):
    start_relay(scope, port, lambda reply: reply if b"35=A" in reply else b"")
    (error,) = trade(["127.0.0.2"], "--timeout", 2)["errors"]
    assert "no answer to" in error


def test_a_stall_counts_against_every_request_that_was_due_in_it(scope, port, trade):
    start_relay(scope, port, once(b"150=0", lambda reply: threading.Event().wait(0.5) or reply))
    results = trade(["127.0.0.2"])
    assert results["ok"] and results["longest_wait_ms"] >= 500
    assert results["pooled"]["latency"]["p99_ms"] >= 400


def test_a_reconnect_recovers_what_was_lost_on_the_way(scope, port, trade):
    start_relay(scope, port, lambda reply: None if b"150=5" in reply else reply)
    results = trade(["127.0.0.2", "127.0.0.1"], "--reconnect")
    assert results["errors"] == []
    assert results["pooled"]["reconnects"] == 2


def test_a_refused_connection_is_one_line(scope, binaries):
    command = [program(binaries, "ccr-load"), "--ports", str(free_ports(scope, 1)[0])]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 1
    assert re.fullmatch(r"ccr-load: port \d+: .*Connection refused\n", done.stderr)
