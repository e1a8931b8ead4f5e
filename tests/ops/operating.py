"""What several of these tests do to a cluster."""

import ctypes
import hmac
import json
import os
import signal
import socket
import subprocess
import urllib.error
import urllib.request
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from harness.control import Workload
from harness.counting import Counting
from harness.local_cluster import GATEWAYS
from harness.processes import Process, run, signal_group
from harness.scope import wait_for

ROOT = Path(__file__).resolve().parents[2]
NICE = ("nice", "-n", "19")  # for long builds, since the clusters of other tests run meanwhile


class Client:
    """One connection, which speaks in lines and never reconnects."""

    def __init__(self, scope, port):
        self.connection = scope.enter_context(socket.create_connection((GATEWAYS[0], port), timeout=60))
        self._stream = scope.enter_context(self.connection.makefile("rwb"))

    def ask(self, line):
        self.tell(line)
        return self.hear()

    def tell(self, line):
        self._stream.write(line.encode() + b"\r\n")
        self._stream.flush()

    def hear(self, may_end=True):
        line = self._stream.readline()
        assert line or may_end, "the connection was closed"
        return line.decode().strip()

    def await_reset(self, *lines):
        """Says those first."""
        with pytest.raises(ConnectionResetError):
            for line in lines:
                self.tell(line)
            self.hear()


def notes(client, line=None):
    """Of a case of tests/posix/program."""
    if line is not None:
        client.tell(line)
    return list(iter(lambda: client.hear(may_end=False), "done"))


def create(cluster, name, program, inner=None, **options):
    """Returns its port."""
    port = cluster.workload_ports[len(cluster.control.status())]
    cluster.control.create(Workload(name, f"{port}:{inner}" if inner else port, "64MiB", [program]), options)
    return port


def create_server(cluster, name, program, **options):
    """For a program with a main. Those of these tests listen on port 7000."""
    return create(cluster, name, program, 7000, **options)


def expect(cluster, code, *words):
    """Runs a ccr command that must exit with that code, and returns both its outputs."""
    command = list(map(str, cluster.control.command(*words)))
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=150)
    assert done.returncode == code, done.stdout
    return done.stdout


def etcdctl(cluster, *words):
    return run(["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", cluster.control.etcd, *words])


def put_first_record(cluster, record, has_proof=True):
    """Writes it to etcd as a new workload's, which no notary has seen. A host would add the proof."""
    record.update(version=1, term=1, replicas=[], lagging=[], sealers=record["notaries"], floor={})
    stored = {"format": 2, "order": f"{record['spec']['id']:016x}-{0:020}-{1:020}", "value": record}
    text = json.dumps(stored, separators=(",", ":"))
    key = hmac.digest(Path(cluster.control.secret_file).read_bytes(), b"ccr datagram key", "sha256")
    proof = hmac.digest(key, f"ccr record {text[:-1]}".encode(), "sha256")[:16].hex()
    value = f'{text[:-1]},"proof":"{proof}"}}' if has_proof else text
    etcdctl(cluster, "put", f"/ccr/workloads/{record['spec']['name']}", value)


@contextmanager
def checked_load(scope, ports):
    """Clients count on each ccr-kv meanwhile. None may be dropped, or get a wrong reply."""
    loads = [Counting(scope, [(gateway, port) for gateway in GATEWAYS], 200) for port in ports]
    yield
    for load in loads:
        traffic = load.finish()
        assert traffic.replies and (traffic.dropped, traffic.wrong) == (0, 0)


def signal_host(cluster, name, number=signal.SIGKILL):
    signal_group(cluster.process(name)["pid"], number)


def kill_hosts(scope, cluster, folder, *names):
    """At one moment, and starts them again. Returns once each workload is protected in a later term."""
    before = cluster.control.wait_until_protected(120)
    again = vars(cluster).setdefault("started_again", {})
    for number in signal.SIGSTOP, signal.SIGKILL:
        for name in names:
            signal_group(again[name].pid if name in again else cluster.process(name)["pid"], number)

    def have_ended():
        groups = {again[name].pid if name in again else cluster.process(name)["pid"] for name in names}
        return not any(Path(f"/proc/{group}/fd/2").exists() for group in groups)

    wait_for("their end", have_ended)
    for name in names:
        again[name] = Process(scope, f"{name}-{uuid.uuid4().hex}", cluster.process(name)["argv"], folder)

    def have_moved():
        now = cluster.control.wait_until_protected(120)
        return all(now[name]["term"] > old["term"] for name, old in before.items() if old["primary"] in names)

    wait_for("a later term", have_moved, 120)


def fail_over(scope, cluster, folder, workload="app"):
    kill_hosts(scope, cluster, folder, cluster.control.wait_until_protected(120)[workload]["primary"])


def cut_power(scope, cluster, folder):
    kill_hosts(scope, cluster, folder, "host1", "host2", "host3", "host4")


@contextmanager
def frozen_threads(pid, name):
    """Stops one copy's threads, as a hung disk would."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    frozen = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # threads come and go
            thread = int(task.name)
            if (task / "comm").read_text().strip() == name and ptrace(seize, thread, None, None) == 0:
                ptrace(interrupt, thread, None, None)
                os.waitpid(thread, any_thread)
                frozen.append(thread)
    assert frozen
    try:
        yield
    finally:
        for thread in frozen:
            ptrace(detach, thread, None, None)


def metrics_address(cluster, name):
    words = cluster.process(name)["argv"]
    return words[words.index("--metrics") + 1]


def fetch(address, path):
    """The status and the body. Nothing listening counts as status 0."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{address}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except urllib.error.URLError as error:
        return 0, str(error)
