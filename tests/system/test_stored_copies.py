"""What is read from a disk is not trusted: files that rot under a running host, and disks that go back."""

import os
import re
import shutil
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest
from fault_run.damage import copy_live
from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload
from harness.processes import run
from harness.scope import Failure, wait_for

FIRST_PORT = 9000
FIRST_BATCH = 4096
PAYLOAD = 30  # just past a frame's header
NOTICED_ROLLBACK_SECONDS = 0.2


class Counter:
    """A key-value workload, and the last count that its client was told."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.port = FIRST_PORT + len(cluster.status())
        known = self.witness_folders()
        workload = Workload(name, self.port, "64MiB", [cluster.binaries / "ccr-kv"])
        cluster.control.create(workload, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
        (self.folder,) = self.witness_folders() - known
        self.told = 0
        self.count_for(0.05)

    def witness_folders(self):
        return set(self.cluster.folder(WITNESS).glob("witness/*"))

    def count_for(self, seconds):
        """Returns the first count."""
        address = (self.cluster.address("gateway0"), self.port)
        counts = []
        with socket.create_connection(address, timeout=60) as link, link.makefile("rb") as replies:
            end = time.monotonic() + seconds
            while not counts or time.monotonic() < end:
                link.sendall(b"INCR n\r\n")
                counts.append(int(replies.readline().removeprefix(b":")))
                time.sleep(0.002)
        self.told = counts[-1]
        return counts[0]

    def count_once_served(self):
        def look():
            with suppress(ConnectionError):
                return self.count_for(0)
            return None

        return wait_for("a reply", look)

    def wait_for_status(self, what, is_wanted):
        def look():
            row = self.cluster.status().get(self.name)
            return row if row and is_wanted(row) else None

        return wait_for(what, look)

    def bridge_on(self, host):
        def look():
            manifests = self.cluster.folder(host).glob("bridges/*/manifest")
            name = f'"{self.name}"'.encode()
            return next((path.parent for path in manifests if name in path.read_bytes()), None)

        return wait_for(f"a bridge on {host}", look)

    def witnesses_recorded(self):
        return self.cluster.processes[PRIMARY].output().count(f"{self.name}: witness {WITNESS} is in sync")


def flip(path, offset):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def wait_for_new_witnesses(counters):
    def look():
        for counter in counters:
            is_kept = (counter.folder / "manifest").exists()
            assert is_kept or counter.witnesses_recorded() > 1, f"{counter.name} was deleted too early"
        return all(counter.witnesses_recorded() > 1 for counter in counters)

    wait_for("new witnesses", look, interval=0.005)


def assert_a_power_cut_loses_nothing(cluster, counters):
    cluster.kill(*cluster.hosts)
    cluster.repair()
    for counter in counters:
        told = counter.told
        assert counter.count_once_served() == told + 1


def test_the_scrub_replaces_damaged_witnesses(start_cluster):
    cluster = start_cluster(hosts=3)
    harm = {
        "image": lambda folder: flip(folder / "image", PAYLOAD),
        "log": lambda folder: flip(folder / "log-00000000", FIRST_BATCH + PAYLOAD),
        "manifest": lambda folder: flip(folder / "manifest", PAYLOAD),
        "record": lambda folder: flip(folder / "record", PAYLOAD),
        "unlinked": lambda folder: (folder / "image").unlink(),
    }
    sound = Counter(cluster, "sound")
    damaged = [Counter(cluster, name) for name in harm]
    for counter in damaged:
        harm[counter.name](counter.folder)
    wait_for_new_witnesses(damaged)
    for counter in damaged:
        cluster.processes[PRIMARY].wait_for_output(f"{counter.name}: dropped witness .*{counter.folder}/", 1)
    assert sound.witnesses_recorded() == 1
    assert_a_power_cut_loses_nothing(cluster, [sound, *damaged])


@pytest.mark.parametrize("file", ["image", "manifest"])
def test_verify_reports_damage_and_replaces_the_copy(start_cluster, file):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    flip(counter.folder / file, PAYLOAD)
    with pytest.raises(Failure, match=f"{counter.folder}/{file}"):
        run(cluster.control.command("verify", "app"))
    wait_for_new_witnesses([counter])
    cluster.control.verify("app")


def flip_and_verify(cluster, *hosts):
    for distance, host in enumerate(hosts, 1):
        for descriptor in Path(f"/proc/{cluster.processes[host].pid}/fd").iterdir():
            with suppress(FileNotFoundError):  # sockets come and go
                if "ccr-image" in os.readlink(descriptor):
                    flip(descriptor, descriptor.stat().st_size - distance)
                    break
    with pytest.raises(Failure, match="differ"):
        run(cluster.control.command("verify", "app"))


def test_verify_replaces_a_replica_that_differs_from_the_other_two(start_cluster):
    cluster = start_cluster(hosts=3)
    Counter(cluster, "app")
    flip_and_verify(cluster, STANDBY)
    cluster.processes[PRIMARY].wait_for_output(f"dropped standby {STANDBY}: its copy differs", 20)
    cluster.control.wait_until_protected()
    cluster.control.verify("app")


@pytest.mark.parametrize("trusted", ["primary", "replicas"])
def test_a_primary_that_differs_is_unprotected_until_an_operator_chooses(start_cluster, trusted):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    flip_and_verify(cluster, PRIMARY)
    row = cluster.status()["app"]
    assert row["state"] == "unprotected" and "copies differ" in row["reason"]
    if trusted == "replicas":
        run(cluster.control.command("switchover", "app"))
    else:
        cluster.kill(STANDBY)
        counter.wait_for_status("the standby's loss", lambda row: not row["standby"])
        cluster.repair()
        counter.wait_for_status("a new standby", lambda row: "copies differ" in row["reason"])
        with pytest.raises(Failure, match="differ"):
            run(cluster.control.command("verify", "app"))
        wait_for_new_witnesses([counter])
    row = counter.wait_for_status("protection", lambda row: row["state"] == "protected")
    assert row["primary"] == (PRIMARY if trusted == "primary" else STANDBY)
    cluster.control.verify("app")
    told = counter.told
    assert counter.count_for(0) == told + 1


def test_three_copies_that_differ_stay_unprotected_through_a_failover(start_cluster):
    cluster = start_cluster(hosts=4)
    counter = Counter(cluster, "app")
    flip_and_verify(cluster, PRIMARY, STANDBY)
    cluster.kill(PRIMARY)
    row = counter.wait_for_status("a new standby", lambda row: row["primary"] == STANDBY and row["in_sync"])
    assert row["state"] == "unprotected" and "copies differ" in row["reason"]
    with pytest.raises(Failure, match="differ"):
        run(cluster.control.command("verify", "app"))
    counter.wait_for_status("protection", lambda row: row["state"] == "protected")
    cluster.control.verify("app")


def flip_value_on_primary(counter):
    """Stores a value on pages that nothing writes again, and has a running check find it changed."""
    value = os.urandom(16).hex().encode()
    padding = b"." * 8192
    with socket.create_connection((counter.cluster.address("gateway0"), counter.port), 60) as link:
        link.sendall(b"SET v " + padding + value + padding + b"\r\n")
        assert link.makefile("rb").readline() == b"+OK\r\n"
    primary = counter.cluster.processes[PRIMARY]
    for descriptor in Path(f"/proc/{primary.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "ccr-image" in os.readlink(descriptor):
                for found in re.finditer(value, descriptor.read_bytes()):
                    flip(descriptor, found.start())
                break

    def has_failed():
        counter.count_for(0.2)  # checks come only with epochs
        return "differs from the primary" in primary.output()

    wait_for("a failed check", has_failed, 120)


def test_a_witness_that_shares_a_failed_check_is_replaced_too(start_cluster):
    cluster = start_cluster(hosts=4)
    counter = Counter(cluster, "app")
    flip_value_on_primary(counter)
    wait_for("the old witness to go", lambda: not counter.folder.exists())
    cluster.control.wait_until_protected()
    cluster.control.verify("app")


def test_the_scrub_replaces_a_damaged_bridge(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    cluster.kill(WITNESS)
    counter.count_for(0.1)
    (bridge,) = cluster.folder(PRIMARY).glob("bridges/*")
    flip(bridge / "log-00000000", FIRST_BATCH + PAYLOAD)
    cluster.processes[PRIMARY].wait_for_output(f"{bridge}/log-00000000 is damaged", 20)
    cluster.processes[PRIMARY].wait_for_output(f"app: witness ({PRIMARY}|{STANDBY}) is in sync", 20)
    counter.count_for(0)
    assert_a_power_cut_loses_nothing(cluster, [counter])


def roll_back_unseen(cluster, counter):
    """Undoes replies that etcd has not heard of, and leaves every node killed."""
    cluster.kill(*cluster.etcd)
    backup = copy_live(counter.folder, cluster.data / "backup")
    counter.count_for(NOTICED_ROLLBACK_SECONDS)
    cluster.cut_power(*cluster.hosts, *cluster.gateways)
    shutil.rmtree(counter.folder)
    shutil.copytree(backup, counter.folder)


def assert_halts_until_forced(cluster, counter):
    row = counter.wait_for_status("a refusal", lambda row: "rolled back" in row["reason"])
    assert row["state"] == "down" and "etcd has seen" in row["reason"], "it must halt before any reply"
    with pytest.raises(Failure, match="lacks replies"):
        run(cluster.control.command("backup", "app", cluster.data / "app.ccr"))
    run(cluster.control.command("recover", "app", "--force", "--yes"))
    counter.wait_for_status("protection", lambda row: row["state"] == "protected")


@pytest.mark.parametrize("wiped", [PRIMARY, STANDBY], ids=["primary", "standby"])
def test_any_other_disk_exposes_a_rollback(start_cluster, wiped):
    cluster = start_cluster(hosts=3, disks=True)
    counter = Counter(cluster, "app")
    roll_back_unseen(cluster, counter)
    cluster.wipe(wiped)
    cluster.repair()
    assert_halts_until_forced(cluster, counter)


def roll_back_while_the_only_other_disk_is_away(cluster):
    counter = Counter(cluster, "app")
    roll_back_unseen(cluster, counter)
    cluster.wipe(STANDBY)
    cluster.repair(*cluster.processes.keys() - {PRIMARY})
    row = counter.wait_for_status("the wait", lambda row: f"waits for {PRIMARY} or" in row["reason"])
    assert row["state"] == "down"
    return counter


def test_a_witness_that_restarted_waits_for_a_disk_that_knows(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = roll_back_while_the_only_other_disk_is_away(cluster)
    cluster.repair()
    assert_halts_until_forced(cluster, counter)


def test_a_renamed_host_does_not_vouch_for_its_own_bridge(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    cluster.kill(WITNESS)
    counter.wait_for_status("a bridge", lambda row: "a bridge on the primary's disk" in row["reason"])
    counter.count_for(0.1)
    cluster.freeze(PRIMARY, STANDBY)
    cluster.kill(PRIMARY, STANDBY, *cluster.gateways)
    cluster.processes[PRIMARY].set_flag("--name", "renamed")
    cluster.repair(*cluster.processes.keys() - {STANDBY})
    counter.wait_for_status("the wait", lambda row: "to show that its disk is up to date" in row["reason"])
    time.sleep(8)  # a handback would begin once no objection has come
    assert "handing the bridge back" not in cluster.processes[PRIMARY].output()
    cluster.repair()
    told = counter.told
    assert counter.count_once_served() == told + 1


def test_a_disk_that_returns_late_still_exposes_a_rollback(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = roll_back_while_the_only_other_disk_is_away(cluster)
    run(cluster.control.command("recover", "app"))
    told = counter.told
    assert counter.count_once_served() <= told
    while counter.told <= 2 * told:  # so that no floor can tell
        counter.count_for(0.1)
    cluster.repair()
    counter.wait_for_status("a refusal", lambda row: "rolled back" in row["reason"])


def test_a_stale_bridge_shuts_out_neither_its_original_nor_its_mirror(start_cluster):
    cluster = start_cluster(hosts=3)
    counters = early, mirrored, late = [Counter(cluster, name) for name in ("early", "mirrored", "late")]
    cluster.kill(WITNESS)
    for counter in counters:
        counter.wait_for_status("a bridge", lambda row: "a bridge on the primary's disk" in row["reason"])
    bridges = {counter.name: counter.bridge_on(PRIMARY) for counter in counters}
    mirrors = [counter.bridge_on(STANDBY) for counter in counters]
    for counter in counters:
        copy_live(bridges[counter.name], cluster.data / "stale" / counter.name)
        counter.count_for(2 * NOTICED_ROLLBACK_SECONDS)
    cluster.freeze(PRIMARY, STANDBY)
    cluster.kill(PRIMARY, STANDBY)
    for name, bridge in bridges.items():
        bridge.rename(cluster.data / name)
        (cluster.data / "stale" / name).rename(bridge)
    for mirror in mirrors[0], mirrors[2]:
        shutil.rmtree(mirror)
    cluster.repair()
    for counter in counters:
        counter.wait_for_status("a refusal", lambda row: "rolled back" in row["reason"])

    def put_back(counter):
        cluster.kill(PRIMARY)
        shutil.rmtree(bridges[counter.name], ignore_errors=True)
        (cluster.data / counter.name).rename(bridges[counter.name])
        cluster.repair()

    put_back(early)
    run(cluster.control.command("recover", "--all", "--force", "--yes"))
    for counter in early, mirrored:
        told = counter.told
        assert counter.count_once_served() == told + 1
    wait_for("the mirror to go", lambda: not mirrors[1].exists())

    late.wait_for_status("protection", lambda row: row["state"] == "protected")
    put_back(late)
    late.wait_for_status(
        "the original to be set aside",
        lambda row: row["state"] == "protected" and "later replies" in str(row.get("unusable")))
    assert (bridges["late"] / "manifest").exists()
