"""Racks as failure domains. Hosts are dealt out to a, b and c like cards, so a has host0, 3 and 6."""

import collections
import json
import socket

import pytest
from harness.control import Workload
from harness.counters import Counters
from harness.network import Segment, ip_of
from harness.processes import Process, program, run
from harness.scope import Failure, wait_for

PORT = 9000
PATIENCE = 90


def rack_of(host):
    return "abc"[int(host.removeprefix("host")) % 3]


def racks_of(hosts):
    return collections.Counter(map(rack_of, hosts))


def start(start_cluster, hosts=9, more=lambda index: [], gateways=(), **options):
    flags = {f"host{index}": [f"--rack={'abc'[index % 3]}", *more(index)] for index in range(hosts)}
    flags |= {f"gateway{index}": [f"--rack={racks}"] for index, racks in enumerate(gateways)}
    return start_cluster(hosts=hosts, flags=flags, **options)


def create(cluster, name="kv", port=PORT, **options):
    cluster.control.create(Workload(name, port, "64MiB", [program(cluster.binaries, "ccr-kv")]), options)


def count(cluster, *ports):
    return Counters(cluster.scope, [(cluster.address("gateway0"), port) for port in ports or [PORT]], 0.01)


def await_row(cluster, what, is_wanted, name="kv"):
    def look():
        row = cluster.status().get(name)
        return row if row and is_wanted(row) else None

    try:
        return wait_for(what, look, PATIENCE, interval=0.2)
    except Failure as failure:
        raise Failure(f"{failure}: {run(cluster.control.command('status'))}") from failure


def await_protected(cluster, what, is_wanted, name="kv"):
    await_row(cluster, what, lambda row: row["state"] == "protected" and is_wanted(row), name)


def start_with_memory_on(start_cluster, hosts, roomy):
    """Those have room for one guest, and the others for none."""
    sizes = [f"--memory={64 if index in roomy else 1}MiB" for index in range(hosts)]
    return start(start_cluster, hosts, lambda index: [sizes[index]], overcommit=False)


def ccr(cluster, *words):
    return run(cluster.control.command(*words), PATIENCE)


@pytest.mark.parametrize("by", ["create", "set"])
def test_a_workload_outlives_its_rack_and_returns_to_it(start_cluster, by):
    roles = "--roles=standby", "--roles=primary,witness"
    cluster = start(start_cluster, more=lambda index: [roles[index < 6]], move_back=True)
    create(cluster, primary="host0", **({"survive": "rack"} if by == "create" else {}))
    clients = count(cluster)
    if by == "set":
        assert cluster.status()["kv"]["survives"] == "host"
        ccr(cluster, "set", "kv", "--survive", "rack")
    row = await_row(cluster, "two outside", lambda row: set(racks_of(row["witnesses"])) == {"b", "c"})
    assert (row["survives"], row["settings"]["survive"]) == ("rack", "rack")

    cluster.die_silently("host0", "host3", "host6")
    clients.take_waits(PATIENCE)
    row = await_row(cluster, "its restore", lambda row: row["reason"].endswith("in a third rack has room"))
    assert row["state"] == "unprotected" and rack_of(row["primary"]) != "a"
    cluster.repair()
    await_protected(cluster, "its return", lambda row: (row["primary"], row["survives"]) == ("host0", "rack"))
    clients.take_waits(PATIENCE)
    cluster.control.verify("kv")


def listens(cluster, gateway, port):
    with socket.socket() as probe:
        return probe.connect_ex((cluster.address(gateway), port)) == 0


def test_a_gateway_serves_just_its_racks_also_through_the_loss_of_one(start_cluster):
    cluster = start(start_cluster, gateways=["a,b", "c"])
    ports = [PORT, PORT + 1, PORT + 2]
    for index, rack in enumerate("abc"):
        create(cluster, f"of-{rack}", ports[index], primary=f"host{index}", survive="rack")
    assert [listens(cluster, "gateway0", port) for port in ports] == [True, True, False]
    assert [listens(cluster, "gateway1", port) for port in ports] == [False, False, True]
    clients = count(cluster, *ports[:2])
    cluster.die_silently("host0", "host3", "host6")
    clients.take_waits(PATIENCE)
    assert not listens(cluster, "gateway1", PORT)
    shown = json.loads(ccr(cluster, "status", "--rack", "b", "--hosts", "--json"))
    assert [gateway["name"] for gateway in shown["gateways"]] == ["gateway0"]
    ccr(cluster, "delete", "of-c", "--yes")
    assert not listens(cluster, "gateway1", ports[2])


def test_an_address_moves_to_another_rack_and_back_with_its_connections(start_cluster):
    roles = "--roles=standby", "--roles=primary,witness"
    cluster = start(start_cluster, more=lambda index: [roles[index < 6]], by_address=True, move_back=True)
    address = Segment.address(0)
    create(cluster, primary="host0", survive="rack", address=address)
    clients = Counters(cluster.scope, [(ip_of(address), PORT)], 0.01)
    cluster.die_silently("host0", "host3", "host6")
    clients.take_waits(PATIENCE)
    assert rack_of(await_row(cluster, "its restore", lambda row: row["state"] != "down")["primary"]) != "a"
    cluster.repair()
    await_protected(cluster, "its return", lambda row: (row["primary"], row["survives"]) == ("host0", "rack"))
    clients.take_waits(PATIENCE)
    cluster.control.verify("kv")


def test_an_upgrade_keeps_a_witness_outside(start_cluster):
    cluster = start(start_cluster)
    create(cluster, primary="host0", survive="rack")
    clients = count(cluster)
    ccr(cluster, "resize", "kv", "--memory", "128MiB")
    assert set(racks_of(cluster.status()["kv"]["witnesses"])) == {"b", "c"}
    ccr(cluster, "set", "kv", "--survive", "host")
    await_row(cluster, "a home witness", lambda row: "host0" in row["witnesses"])
    clients.take_waits(PATIENCE)


def test_a_restore_survives_a_rack_unless_it_is_told_otherwise(start_cluster, tmp_path):
    """Bug 10301. The archive's base is from before the setting."""
    cluster = start(start_cluster, hosts=6)
    create(cluster)
    archive = cluster.control.command("archive", "kv", "--to", tmp_path)
    archiver = Process(cluster.scope, "archiver", archive, tmp_path)
    await_row(cluster, "a base", lambda row: any(tmp_path.glob("kv/bases/*")))
    ccr(cluster, "set", "kv", "--survive", "rack")
    ccr(cluster, "archive", "kv", "--to", tmp_path, "--hand-over")
    archiver.kill()
    for name, port, flags in ("rack", PORT + 1, []), ("host", PORT + 2, ["--survive=host"]):
        ccr(cluster, "create", name, f"--port={port}", "--from", tmp_path / "kv", *flags)
        assert cluster.status()[name]["settings"]["survive"] == name


def test_notaries_spread_once_there_are_three_racks(start_cluster):
    cluster = start(start_cluster)
    absent = [host for host in cluster.hosts if rack_of(host) == "c"]
    for host in absent:
        cluster.stop(host)
    with pytest.raises(Failure, match="needs three racks.*3 in rack a and 3 in rack b"):
        create(cluster, survive="rack")
    create(cluster, primary="host0")
    assert racks_of(cluster.status()["kv"]["notaries"]) == {"a": 3, "b": 2}
    cluster.repair()
    await_row(cluster, "the notaries to spread", lambda row: max(racks_of(row["notaries"]).values()) == 2)


def test_a_racks_own_workload_evicts_the_borrower_of_its_spare(start_cluster):
    cluster = start_with_memory_on(start_cluster, 9, [0, 3, 1, 4, 7])
    create(cluster, "of-a", PORT, primary="host0", standby="host3", witness="host6")
    create(cluster, "of-b", PORT + 1, primary="host1", standby="host4", witness="host2")
    clients = count(cluster, PORT, PORT + 1)
    cluster.kill("host3")
    await_protected(cluster, "the loan", lambda row: row["standby"] == "host7", "of-a")
    cluster.kill("host1")
    await_protected(cluster, "the eviction", lambda row: row["standby"] == "host7", "of-b")
    assert cluster.status()["of-a"]["state"] == "unprotected"
    clients.take_waits(PATIENCE)


@pytest.mark.parametrize("host", ["host0", "host3"])
def test_a_drain_with_no_spare_says_what_it_lacks_or_goes_on_unprotected(start_cluster, host):
    cluster = start_with_memory_on(start_cluster, 6, [0, 3])
    create(cluster, primary="host0", standby="host3", witness="host1")
    clients = count(cluster)
    with pytest.raises(Failure, match="add a standby host with 64 ?MiB of memory free.*--unprotected"):
        ccr(cluster, "drain", host)
    ccr(cluster, "drain", host, "--unprotected")
    row = json.loads(ccr(cluster, "status", "--rack", "a", "--json"))["workloads"][0]
    assert row["state"] == "unprotected" and len(row["witnesses"]) == 2
    assert host not in [row["primary"], row["standby"], *row["witnesses"], *row["notaries"]]
    cluster.stop(host)
    clients.take_waits(PATIENCE)
