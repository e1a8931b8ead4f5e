"""Workloads that have an address, in a cluster with no gateway. The test is their client."""

import fcntl
import random
import re
import socket
import struct
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from fault_run.clients import PATIENCE_SECONDS
from fault_run.trial import PRIMARY
from harness.control import ROLES, Workload
from harness.network import Segment, ip_of
from harness.processes import Process, program, run
from harness.scope import Failure, wait_for
from harness.usage import children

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
    wait_for("another standby", lambda: protected(cluster)["standby"] != row["standby"], PATIENCE_SECONDS)
    with pytest.raises(Failure, match="checks failed"):
        ccr(cluster, "doctor", "--data", cluster.data)
    cluster.segment.set_carrier(standby, True)
    cluster.segment.set_carrier(cluster.network.nodes[protected(cluster)["primary"]], False)
    assert ask(connection, "add") == "new 4"


def test_a_workload_keeps_its_state_from_one_address_to_the_next(cluster, tmp_path):
    """Each move ends its connections, which the guest hears, and frees what it had."""
    cluster.add_gateway("gateway")
    second = Segment.address(1, ipv6=True)
    create(cluster, "ccr-upgradable-guest-1", "old", name="other", address=Segment.address(3))
    assert ask(connect(cluster, Segment.address(3)), "add") == "old 1"
    ccr(cluster, "set", "other", "--address", Segment.address(2))
    assert ask(connect(cluster, Segment.address(2)), "add") == "old 2"
    guest = program(cluster.binaries, "ccr-sessions-guest")
    cluster.control.create(Workload("app", PORT, "64MiB", [guest]), dict(zip(ROLES, cluster.hosts)))
    connection = connect(cluster, cluster.address("gateway"))
    assert ask(connection, "logon 0") == "1"
    refusals = {Segment.address(2): "belongs to the workload other", f"{Segment.CLIENT_ADDRESS}/16": "in use"}
    for address, reason in refusals.items():
        with pytest.raises(Failure, match=reason):
            ccr(cluster, "set", "app", "--address", address)
    assert ask(connection, "count") == "1"
    fleet = tmp_path / "fleet.toml"
    keys = dict(zip(ROLES, cluster.hosts), program=guest, port=PORT, memory="64MiB", address=ADDRESS)
    fleet.write_text("[workloads.app]\n" + "".join(f'{key} = "{value}"\n' for key, value in keys.items()))
    moves = {second: ["set", "app", "--address", second], ADDRESS: ["apply", fleet]}
    for address, words in moves.items():
        ccr(cluster, *words)
        with suppress(ConnectionResetError):
            assert connection.recv(1) == b""
        connection = connect(cluster, address)
        wait_for("the guest to hear", lambda: ask(connection, "count") == "0", PATIENCE_SECONDS)
        assert ask(connection, "logon 0") == "1"
    assert cluster.status()["app"]["clients"]["connections"] == 1
    create(cluster, "ccr-sessions-guest", name="third", address=second)
    cluster.control.create(Workload("fourth", PORT, "64MiB", [guest]))
    cluster.kill(protected(cluster)["primary"])
    assert ask(connection, "count") == "1"


def test_a_host_needs_only_the_units_capabilities_and_names_one_that_it_lacks(cluster):
    def restart_with(*capabilities):
        for name, words in commands.items():
            granted = ",".join(["-all", *(f"+{each}" for each in capabilities)])
            limit = [f"--{kind}={granted}" for kind in ("bounding-set", "inh-caps", "ambient-caps")]
            at = next(index for index, word in enumerate(words) if word.endswith("/ccr"))
            host = cluster.processes[name]
            starts = host.output().count("is listening on")
            host.command = [*words[:at], "setpriv", *limit, *words[at:]]
            host.restart()
            wait_for(name, lambda: host.output().count("is listening on") > starts)

    def is_refused(reason):
        with pytest.raises(Failure) as refusal:
            cluster.control.create(low_port, dict(zip(ROLES, cluster.hosts), address=ADDRESS))
        return reason in str(refusal.value)

    commands = {name: cluster.processes[name].command for name in cluster.hosts}
    low_port = Workload("low", 443, "64MiB", [program(cluster.binaries, "ccr-sessions-guest")])
    restart_with("net_admin", "net_raw")
    wait_for("a refusal", lambda: is_refused("needs CAP_BPF"), PATIENCE_SECONDS)
    doctor = subprocess.run(cluster.control.command("doctor"), capture_output=True, text=True)
    assert "host0: serving an address needs CAP_BPF" in doctor.stdout
    restart_with("net_admin", "net_raw", "bpf")
    wait_for("a refusal", lambda: is_refused("needs CAP_NET_BIND_SERVICE"), PATIENCE_SECONDS)
    create(cluster, "ccr-sessions-guest")
    assert ask(connect(cluster), "count") == "0"
    with pytest.raises(Failure, match="needs CAP_NET_BIND_SERVICE"):
        ccr(cluster, "set", "app", "--port", 443)
    (guest,) = children(cluster.processes[PRIMARY].pid)
    sets = re.findall(r"Cap(?:Inh|Prm|Eff|Amb):\s(\w+)", Path(f"/proc/{guest}/status").read_text())
    assert [int(each, 16) for each in sets] == [0] * 4


def test_a_halted_workload_keeps_its_clients_at_a_shut_window(cluster):
    """A TCP gives up on a peer that is silent, but not on one that says so."""

    def peers_window():
        return struct.unpack_from("I", waiting.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 232), 228)[0]

    create(cluster, "ccr-chain-guest")
    waiting = connect(cluster)
    assert ask(waiting, "1 0 step 0")
    connect(cluster).sendall(b"2 0 crash-in-timer 0\n")
    wait_for("a halt", lambda: "timer" in cluster.status()["app"]["reason"], PATIENCE_SECONDS)
    waiting.sendall(b"3 0 step 0\n")
    wait_for("a shut window", lambda: peers_window() == 0)
    ccr(cluster, "recover", "app", "--cancel-timer")
    assert waiting.makefile().readline().split()[0] == "3"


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


def roll_all_back(cluster, meanwhile):
    protected(cluster)
    folders = {name: cluster.folder(name) for name in [*cluster.hosts, *cluster.notaries]}
    folders |= {name: cluster.data / name for name in cluster.etcd}
    cluster.freeze(*folders)
    for name, folder in folders.items():
        run(["cp", "-a", "--sparse=always", folder, cluster.data / f"{name}.backup"])
    cluster.repair()
    result = meanwhile()
    cluster.cut_power(*folders)
    for name, folder in folders.items():
        cluster.wipe(name)
        run(["mv", cluster.data / f"{name}.backup", folder])
    cluster.repair()
    return result


def test_clients_expose_disks_that_have_all_gone_back(cluster):
    """One has connected since, and one has sent input since. Only one that has had output is proof."""

    def is_acknowledged(client):
        return fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4)

    def connect_and_send():
        sender.sendall(b"INCR ")
        late = connect(cluster)
        wait_for("an acknowledgement", lambda: is_acknowledged(sender))
        return late

    def name_of(client):
        return "the client at {}:{}".format(*client.getsockname())

    create(cluster, "ccr-kv")
    sender, reader = connect(cluster), connect(cluster)
    assert [ask(each, "INCR n") for each in (sender, reader)] == [":1", ":2"]
    late = roll_all_back(cluster, connect_and_send)
    for client in sender, late:
        with pytest.raises(ConnectionResetError):
            ask(client, "n")
    assert ask(reader, "INCR n") == ":3"
    for client in sender, late:
        wait_for("its event", lambda: name_of(client) in ccr(cluster, "events", "app"))

    roll_all_back(cluster, lambda: ask(reader, "INCR n"))
    wait_for("a halt", lambda: name_of(reader) in cluster.status()["app"]["reason"], PATIENCE_SECONDS)


def test_a_successor_inherits_the_doubt_of_a_restore(cluster):
    def ask_and_go_away():
        assert ask(client, "INCR n") == ":2"
        rule = f"tcp sport {PORT} drop"
        run(["nft", f"table inet away {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"])

    def reason():
        return cluster.status().get("app", {}).get("reason", "")

    create(cluster, "ccr-kv")
    client = connect(cluster)
    assert ask(client, "INCR n") == ":1"
    roll_all_back(cluster, ask_and_go_away)
    wait_for("a restore", lambda: "waits for the client" in reason(), PATIENCE_SECONDS)
    cluster.kill(cluster.status()["app"]["primary"])
    run(["nft", "delete table inet away"])
    wait_for("a halt", lambda: "rolled back" in reason(), PATIENCE_SECONDS)


def create_restless(cluster):
    """Returns its status, a client, and the MACs of its primary and standby."""
    create(cluster, "ccr-tally-guest")
    connection = connect(cluster)
    ask(connection, "timer sound")
    wait_for("its timer", lambda: ask(connection, "ticks") != "0")
    status = protected(cluster)
    nodes = [cluster.network.nodes[status[role]] for role in ("primary", "standby")]
    return status, connection, *(one.run(f"ip -brief link show {Segment.DEVICE}").split()[2] for one in nodes)


def await_neighbour(mac):
    wait_for("a claim", lambda: mac in run(["ip", "neighbour", "show", ip_of(ADDRESS)]), PATIENCE_SECONDS)


def test_a_standby_catches_packets_before_its_takeover_is_sealed(cluster):
    status, connection, _, standby = create_restless(cluster)
    cluster.freeze(*set(status["notaries"]) - {status[role] for role in ROLES})
    cluster.die_silently(status["primary"])
    await_neighbour(standby)
    cluster.repair()
    assert ask(connection, "add") == "1"


def test_a_primary_claims_its_address_again_after_a_silence(cluster):
    """A standby may have caught its packets meanwhile, unheard."""
    status, connection, primary, standby = create_restless(cluster)
    time.sleep(1.5)  # its first announcements end
    cluster.freeze(*cluster.etcd, status["primary"])
    run(["ip", "neighbour", "replace", ip_of(ADDRESS), "dev", "segment", "lladdr", standby, "nud", "stale"])
    time.sleep(0.2)
    cluster.repair(status["primary"])
    await_neighbour(primary)
    assert ask(connection, "add") == "1"


def test_ports_change_and_clients_stay(cluster):
    def reach(port):
        return cluster.scope.enter_context(socket.create_connection((ip_of(ADDRESS), port), PATIENCE_SECONDS))

    create(cluster, "ccr-sessions-guest")
    old = reach(PORT)
    assert ask(old, "logon 0") == "1"
    ccr(cluster, "set", "app", "--port", PORT + 1)
    for _ in range(2):
        assert ask(reach(PORT + 1), "count") == ask(old, "count") == "1"
        with pytest.raises(ConnectionRefusedError):
            reach(PORT)
        cluster.kill(protected(cluster)["primary"])
        cluster.repair()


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


def test_a_copy_starts_from_an_image_that_is_later_than_a_connection(cluster, tmp_path):
    """Bug 2701. The log then changes a connection of which a base's description says nothing."""
    create(cluster, "ccr-kv")
    connection, vault = connect(cluster), tmp_path / "vault"
    assert ask(connection, "INCR n") == ":1"
    ccr(cluster, "resize", "app", "--memory", "128MiB")  # which fills new witnesses
    archive = cluster.control.command("archive", "app", "--to", vault)
    archiver = Process(cluster.scope, "archiver", archive, tmp_path)
    archiver.wait_for_output("stored a base")
    assert ask(connection, "INCR n") == ":2"
    archiver.kill()
    run([*archive, "--hand-over"])
    ccr(cluster, "create", "copy", "--address", Segment.address(1), "--port", PORT, "--from", vault / "app")
    assert ask(connect(cluster, Segment.address(1)), "INCR n") == ":3"
