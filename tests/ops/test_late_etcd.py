"""Daemons that start before etcd, as after a power cut, and those that are told of something that is none."""

import http.server
import os
import signal
import threading

from harness.etcd import client_urls, member_command
from harness.local_cluster import free_ports
from harness.processes import Process, program

PATIENCE_SECONDS = 60


def test_daemons_outwait_etcd_but_not_a_wrong_address(scope, binaries, tmp_path):
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_bytes(os.urandom(32))
    etcd_port, _, host_port = free_ports(scope, 3)
    (url,) = client_urls(["127.0.0.1"], etcd_port)

    def start(name, etcd, *words):
        common = [f"--name={name}", f"--etcd={etcd}", f"--secret-file={secret}"]
        return Process(scope, name, [program(binaries, "ccr"), *words, *common], tmp_path)

    as_gateway = "gateway", "--bind=127.0.0.1"
    host = start("host", url, "host", f"--listen=127.0.0.1:{host_port}", f"--data={tmp_path}/data")
    gateway, stopped = start("gateway", url, *as_gateway), start("stopped", url, *as_gateway)
    for daemon in host, gateway, stopped:
        daemon.wait_for_output("waiting for etcd: cannot reach etcd at")

    class NoEtcd(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(404)

    web = scope.enter_context(http.server.HTTPServer(("127.0.0.1", 0), NoEtcd))
    threading.Thread(target=web.serve_forever, daemon=True).start()
    scope.callback(web.shutdown)
    misled = start("misled", f"http://127.0.0.1:{web.server_port}", *as_gateway)
    assert misled.wait(PATIENCE_SECONDS) == 1  # by then the others have waited for longer
    assert "not etcd's v3 API" in misled.output()

    stopped.signal(signal.SIGTERM)
    assert stopped.wait(PATIENCE_SECONDS) == 0

    Process(scope, "etcd", member_command(["127.0.0.1"], etcd_port, 0, tmp_path), tmp_path)
    host.wait_for_output("host host is listening")
    gateway.wait_for_output("gateway gateway serves")
