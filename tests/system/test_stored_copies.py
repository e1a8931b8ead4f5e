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
from harness.processes import Process, run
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
        workload = Workload(name, self.port, "64MiB", [cluster.binaries / "ccr-kv"])
        cluster.control.create(workload, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
        self.first_folders = self.witness_folders()
        self.folder = self.first_folders[WITNESS]
        self.told = 0
        self.count_for(0.05)

    def witness_folders(self):
        """Of those in sync, by host."""
        return {
            each["host"]: self.cluster.folder(each["host"]) / "witness" / f"{each['id']:016x}"
            for each in self.cluster.record(self.name)["replicas"]
            if each["role"] == "witness"
        }

    def has_new_witness(self):
        return bool(set(self.witness_folders().values()) - set(self.first_folders.values()))

    def is_replaced(self):
        folders = self.witness_folders()
        return len(folders) == 2 and self.folder not in folders.values()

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


def flip(path, offset):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def wait_for_new_witnesses(counters, is_mended=lambda counter: False):
    def look():
        for counter in counters:
            is_kept = (counter.folder / "manifest").exists()
            recorded = counter.witness_folders().values()
            assert is_kept or (recorded and counter.folder not in recorded), f"{counter.name} went too early"
        return all(counter.is_replaced() or is_mended(counter) for counter in counters)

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
        if counter.name == "record":
            spoilt_record = (counter.folder / "record").read_bytes()

    def has_opened_again(counter):
        """A damaged record loses no entry, so that witness lags, and may open again before it is replaced."""
        if counter.name == "record" and "record: reopened witness" in cluster.processes[WITNESS].output():
            with suppress(FileNotFoundError, KeyError):
                is_rewritten = (counter.folder / "record").read_bytes() != spoilt_record
                return is_rewritten and cluster.status()["record"]["state"] == "protected"
        return False

    wait_for_new_witnesses(damaged, has_opened_again)
    for counter in damaged:
        event = f"witness {WITNESS} lags" if counter.name == "record" else "dropped witness"
        cluster.processes[PRIMARY].wait_for_output(f"{counter.name}: {event}.*{counter.folder}/", 1)
    assert not sound.is_replaced()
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


def side_with_the_primary(counter):
    cluster = counter.cluster
    cluster.kill(STANDBY)
    counter.wait_for_status("the standby's loss", lambda row: not row["standby"])
    cluster.repair()
    counter.wait_for_status("a new standby", lambda row: "copies differ" in row["reason"])
    with pytest.raises(Failure, match="differ"):
        run(cluster.control.command("verify", "app"))
    wait_for_new_witnesses([counter])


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
        side_with_the_primary(counter)
    row = counter.wait_for_status("protection", lambda row: row["state"] == "protected")
    assert row["primary"] == (PRIMARY if trusted == "primary" else STANDBY)
    cluster.control.verify("app")
    told = counter.told
    assert counter.count_for(0) == told + 1


def test_a_reload_of_the_standbys_host_does_not_choose(scope, start_cluster, tmp_path):
    cluster = start_cluster(hosts=3)
    Counter(cluster, "app")
    flip_and_verify(cluster, PRIMARY)
    successor = Process(scope, "successor", [*cluster.processes[STANDBY].command, "--take-over"], tmp_path)
    assert successor.wait(60) == 1
    assert "choose first" in successor.output()
    run(cluster.control.command("switchover", "app"))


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


class Value:
    """It lies on pages that nothing writes again."""

    def __init__(self, counter):
        self._counter, self._mark = counter, os.urandom(16).hex().encode()
        self._whole = b"." * 8192 + self._mark + b"." * 8192
        assert self._ask(b"SET v " + self._whole, 1) == b"+OK"

    def _ask(self, request, lines):
        address = (self._counter.cluster.address("gateway0"), self._counter.port)
        with socket.create_connection(address, 60) as link, link.makefile("rb") as replies:
            link.sendall(request + b"\r\n")
            return [replies.readline() for _ in range(lines)][-1].strip()

    def is_sound(self):
        return self._ask(b"GET v", 2) == self._whole

    def flip_on(self, host):
        cluster = self._counter.cluster
        cluster.control.verify(self._counter.name)  # so the standby has applied it
        for descriptor in Path(f"/proc/{cluster.processes[host].pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if "ccr-image" in os.readlink(descriptor):
                    for found in re.finditer(self._mark, descriptor.read_bytes()):
                        flip(descriptor, found.start())
                    break

        def has_failed():
            self._counter.count_for(0.2)  # checks come only with epochs
            return re.search("differs from the primary|copies differ", cluster.processes[PRIMARY].output())

        wait_for("a failed check", has_failed, 120)


def test_a_standby_that_alone_fails_a_check_is_replaced(start_cluster):
    cluster = start_cluster(hosts=3)
    value = Value(Counter(cluster, "app"))
    value.flip_on(STANDBY)
    cluster.control.wait_until_protected()
    cluster.control.verify("app")
    assert value.is_sound()


@pytest.mark.parametrize("trusted", ["primary", "replicas"])
def test_replicas_that_share_a_failed_check_stay_until_an_operator_chooses(start_cluster, trusted):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    value = Value(counter)
    paths = [folder / "manifest" for folder in counter.first_folders.values()]
    manifests = {path: path.read_bytes() for path in paths}
    value.flip_on(PRIMARY)
    wait_for("merges", lambda: all(path.read_bytes() != old for path, old in manifests.items()))
    counter.wait_for_status("a dispute", lambda row: "copies differ" in row["reason"])
    assert not counter.has_new_witness()
    if trusted == "replicas":
        run(cluster.control.command("switchover", "app"))
    else:
        side_with_the_primary(counter)
    cluster.control.wait_until_protected()
    cluster.control.verify("app")
    assert_a_power_cut_loses_nothing(cluster, [counter])
    assert value.is_sound() == (trusted == "replicas")


def test_the_scrub_replaces_a_damaged_home_witness(start_cluster):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    counter.folder = counter.witness_folders()[PRIMARY]
    cluster.kill(WITNESS)
    counter.count_for(0.1)
    flip(counter.folder / "log-00000000", FIRST_BATCH + PAYLOAD)
    cluster.processes[PRIMARY].wait_for_output(f"{counter.folder}/log-00000000 is damaged", 20)

    def look():
        is_kept = (counter.folder / "manifest").exists()
        assert (is_replaced := counter.has_new_witness()) or is_kept, "the last disk went too early"
        return is_replaced

    wait_for("a sound witness", look, interval=0.005)
    counter.count_for(0)
    assert_a_power_cut_loses_nothing(cluster, [counter])


def roll_back_unseen(cluster, counter, *hosts):
    """Undoes replies that etcd has not heard of in those witnesses, and leaves every node killed."""
    folders = counter.witness_folders()
    cluster.kill(*cluster.etcd)
    backups = {host: copy_live(folders[host], cluster.data / "backup" / host) for host in hosts}
    counter.count_for(NOTICED_ROLLBACK_SECONDS)
    cluster.cut_power(*cluster.hosts, *cluster.notaries, *cluster.gateways)
    for host, backup in backups.items():
        shutil.rmtree(folders[host])
        shutil.copytree(backup, folders[host])


@pytest.mark.parametrize("wiped", [PRIMARY, STANDBY], ids=["primary", "standby"])
def test_the_other_disks_expose_a_rollback_of_every_witness(start_cluster, wiped):
    cluster = start_cluster(hosts=3, disks=True)
    counter = Counter(cluster, "app")
    roll_back_unseen(cluster, counter, PRIMARY, WITNESS)
    cluster.wipe(wiped)
    cluster.repair()
    row = counter.wait_for_status("a refusal", lambda row: "rolled back" in row["reason"])
    assert row["state"] == "down" and "notar" in row["reason"], "it must halt before any reply"
    with pytest.raises(Failure, match="lacks replies"):
        run(cluster.control.command("backup", "app", cluster.data / "app.ccr"))
    run(cluster.control.command("recover", "app", "--force", "--yes"))
    counter.wait_for_status("protection", lambda row: row["state"] == "protected")


@pytest.mark.parametrize(("stale", "late"), [(WITNESS, PRIMARY), (PRIMARY, WITNESS)], ids=["far", "home"])
def test_a_rolled_back_witness_waits_for_the_other_and_nothing_is_lost(start_cluster, stale, late):
    cluster = start_cluster(hosts=3)
    counter = Counter(cluster, "app")
    roll_back_unseen(cluster, counter, stale)
    cluster.repair(*cluster.processes.keys() - {late})
    row = counter.wait_for_status("the wait", lambda row: f"waits for {late}, since a wit" in row["reason"])
    assert row["state"] == "down"
    with pytest.raises(Failure, match=late):
        run(cluster.control.command("recover", "app"))
    cluster.repair()
    told = counter.told
    assert counter.count_once_served() == told + 1
