"""Workloads that have an address, in a cluster with no gateway. The test is their client."""

import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fault_run.clients import PATIENCE_SECONDS
from fault_run.trial import PRIMARY
from harness.control import ROLES, Workload
from harness.network import Segment, ip_of
from harness.processes import program, run
from harness.scope import Failure, wait_for

PORT = 9000
ADDRESS = Segment.address(0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(by_address=True, hosts=4, disks=True)


def create(cluster, guest, *arguments, name="app", address=ADDRESS, **flags):
    workload = Workload(name, PORT, "64MiB", [program(cluster.binaries, guest), *arguments])
    cluster.control.create(workload, dict(zip(ROLES, cluster.hosts), address=address, **flags))


def connect(cluster, address=ADDRESS):
    return cluster.scope.enter_context(socket.create_connection((ip_of(address), PORT), PATIENCE_SECONDS))


def receive(connection, size):
    data = bytearray()
    while len(data) < size and (more := connection.recv(size - len(data))):
        data += more
    return data


def ask(connection, line):
    connection.sendall(line.encode() + b"\r\n")
    return connection.makefile().readline().strip()


def ccr(cluster, *words):
    return run(cluster.control.command(*words), PATIENCE_SECONDS)


def protected(cluster):
    return cluster.control.wait_until_protected(PATIENCE_SECONDS)["app"]


def test_no_client_loses_its_connection_or_a_byte(start_trial, finish):
    trial = start_trial(by_address=True, hosts=4)
    cluster = trial.cluster
    for fault in (cluster.kill, cluster.die_silently, cluster.freeze, cluster.isolate):
        fault(trial.wait_until_protected()["chain"]["primary"])
        trial.serve_for()
        cluster.repair()
    for name in trial.wait_until_protected():
        ccr(cluster, "switchover", name)
    assert trial.client(exchanges=[]).ask("crash") is None
    finish(trial)
    assert trial.lost_connections() == 0


def test_a_main_goes_on_with_full_windows_each_way(cluster):
    """The client reads only between faults, so parked input and a slow peer's output pass through them."""
    address = Segment.address(0, ipv6=True)
    create(cluster, "ccr-echo-server", address=address)
    connection = connect(cluster, address)
    part = 3 << 20
    faults = [
        lambda: cluster.die_silently(PRIMARY),
        lambda: ccr(cluster, "switchover", "app"),
        lambda: cluster.lose_power(),
    ]
    data = random.Random(1).randbytes(part * (len(faults) + 8))

    def send():
        connection.sendall(data)
        connection.shutdown(socket.SHUT_WR)

    sender = ThreadPoolExecutor().submit(send)
    echoed = bytearray()
    for fault in faults:
        echoed += receive(connection, part)
        ccr(cluster, "verify", "app")
        fault()
        cluster.repair()
        wait_for("protection", lambda: cluster.status().get("app", {}).get("state") == "protected", 90)
    echoed += receive(connection, len(data))
    sender.result()
    is_whole = echoed == data + b"bye"
    assert is_whole, f"got {len(echoed)} bytes for {len(data)}"


def test_a_connection_outlasts_an_upgrade_a_resize_and_a_dead_link(cluster):
    create(cluster, "ccr-upgradable-guest-1", "old")
    connection = connect(cluster)
    assert ask(connection, "add") == "old 1"
    ccr(cluster, "upgrade", "app", "--", program(cluster.binaries, "ccr-upgradable-guest-70000"), "new")
    assert ask(connection, "add") == "new 2"
    ccr(cluster, "resize", "app", "--memory", "128MiB")
    assert ask(connection, "add") == "new 3"
    row = protected(cluster)
    standby = cluster.network.nodes[row["standby"]]
    cluster.segment.set_carrier(standby, False)
    wait_for("the standby's word", lambda: "cannot serve the address" in cluster.status()["app"]["reason"])
    cluster.segment.set_carrier(standby, True)
    cluster.segment.set_carrier(cluster.network.nodes[protected(cluster)["primary"]], False)
    assert ask(connection, "add") == "new 4"


def test_a_dialled_connection_survives(cluster):
    listener = cluster.scope.enter_context(socket.create_server((Segment.CLIENT_ADDRESS, 0)))
    listener.settimeout(PATIENCE_SECONDS)
    destination = f"{Segment.CLIENT_ADDRESS}:{listener.getsockname()[1]}"
    create(cluster, "ccr-relay-guest", destination, connect=destination)
    upstream, (caller, _) = listener.accept()
    cluster.scope.enter_context(upstream).settimeout(PATIENCE_SECONDS)
    assert caller == ip_of(ADDRESS) and receive(upstream, 6) == b"hello\n"
    client = connect(cluster)
    cluster.die_silently(PRIMARY)
    client.sendall(b"up")
    assert receive(upstream, 2) == b"up"
    upstream.sendall(b"down")
    assert receive(client, 4) == b"down"


def test_a_dial_outlasts_a_lost_ack_to_a_listener_with_syn_cookies(cluster):
    Path("/proc/sys/net/ipv4/tcp_syncookies").write_text("2")  # in this test's namespace
    listener = cluster.scope.enter_context(socket.create_server((Segment.CLIENT_ADDRESS, 0)))
    listener.settimeout(PATIENCE_SECONDS)
    port = listener.getsockname()[1]
    first_ack = f"tcp dport {port} tcp flags == ack numgen inc mod 1000000 == 0 drop;"
    run(["nft", f"table ip lost {{ chain input {{ type filter hook input priority 0; {first_ack} }}; }}"])
    destination = f"{Segment.CLIENT_ADDRESS}:{port}"
    create(cluster, "ccr-relay-guest", destination, connect=destination)
    upstream = cluster.scope.enter_context(listener.accept()[0])
    upstream.settimeout(PATIENCE_SECONDS)
    assert receive(upstream, 6) == b"hello\n"


def test_after_an_outage_the_guest_first_hears_who_has_left(cluster):
    """The first client's request waits behind that. The last one's machine is gone too."""
    create(cluster, "ccr-sessions-guest")
    staying, leaving, resetting, vanishing = clients = [connect(cluster) for _ in range(4)]
    assert [ask(each, "logon 0") for each in clients] == ["1", "2", "3", "4"]
    cluster.lose_power()
    staying.sendall(b"count\n")
    leaving.close()
    resetting.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    resetting.close()
    drop = f"type filter hook input priority 0; tcp dport {vanishing.getsockname()[1]} drop;"
    run(["nft", f"table ip vanished {{ chain input {{ {drop} }}; }}"])
    cluster.repair()
    assert receive(staying, 2) == b"1\n"


def test_a_forced_recovery_resets_its_clients(cluster):
    create(cluster, "ccr-sessions-guest")
    old = connect(cluster)
    assert ask(old, "logon 0") == "1"
    stale = protected(cluster)["witness"]
    cluster.kill(stale)
    wait_for("another witness", lambda: protected(cluster)["witness"] != stale, PATIENCE_SECONDS)
    others = [host for host in cluster.hosts if host != stale]
    cluster.cut_power(*others)
    for host in others:
        cluster.wipe(host)
    starts = {host: cluster.processes[host].output().count("is listening on") for host in cluster.hosts}
    cluster.repair()
    for host, before in starts.items():
        wait_for(host, lambda: cluster.processes[host].output().count("is listening on") > before)
    ccr(cluster, "recover", "app", "--force", "--yes")
    assert ask(connect(cluster), "count") == "0"
    with pytest.raises(ConnectionResetError):
        old.recv(1)


def test_an_address_is_one_workloads_and_its_ports_are_its_own(cluster, tmp_path):
    create(cluster, "ccr-sessions-guest")
    create(cluster, "ccr-sessions-guest", name="other", address=Segment.address(1))
    assert ask(connect(cluster), "logon 0") == "1"
    other = connect(cluster, Segment.address(1))
    assert ask(other, "count") == "0"
    refusals = {
        ADDRESS: "belongs to the workload app",
        f"{Segment.CLIENT_ADDRESS}/16": "is in use",
        "10.93.0.7/24": "no --client-device in the subnet",
    }
    for address, reason in refusals.items():
        with pytest.raises(Failure, match=reason):
            create(cluster, "ccr-sessions-guest", name="third", address=address)
    ccr(cluster, "delete", "other", "--yes")
    with pytest.raises(ConnectionResetError):
        other.recv(1)
    ccr(cluster, "backup", "app", tmp_path / "backup")
    ccr(cluster, "create", "copy", "--port", PORT, "--from", tmp_path / "backup")
    assert cluster.status()["copy"]["address"] is None and cluster.status()["app"]["address"] == ADDRESS
