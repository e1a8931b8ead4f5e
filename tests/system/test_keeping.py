"""ccr deletes nothing that it cannot replace, and runs no damaged program."""

import os
import random
import shutil
import signal
import socket
import struct
import time
from contextlib import suppress

import pytest
from fault_run.damage import flip
from fault_run.trial import NO_THIRD_DISK, PRIMARY, STANDBY, WITNESS
from harness.control import ROLES, Workload, unprotected
from harness.processes import Process, program, run
from harness.scope import Failure, wait_for

PATIENCE = 30
SECTOR = 4096
BATCH = struct.Struct("<4s4xQ64xQBB")  # the frame's header, and what precedes the cuts


class Counter:
    """A key-value store that counts."""

    def __init__(self, cluster, name="kv", port=9000):
        self.cluster, self.name, self.port = cluster, name, port
        workload = Workload(name, port, "64MiB", [program(cluster.binaries, "ccr-kv")])
        cluster.control.create(workload, dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))))
        self.folder = self.folder_on(WITNESS)
        self.told = 0
        self.count(20)

    def folder_on(self, host):
        manifests = self.cluster.folder(host).glob("witness/*/manifest")
        return next(path.parent for path in manifests if f'"{self.name}"'.encode() in path.read_bytes())

    def ask(self, *words):
        request = b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)

        def look():
            address = (self.cluster.address("gateway0"), self.port)
            with suppress(ConnectionError), socket.create_connection(address, PATIENCE) as connection:
                connection.sendall(request)
                return connection.makefile("rb").readline().strip().decode()
            return None

        return wait_for("a reply", look, PATIENCE)

    def count(self, times=1):
        for _ in range(times):
            self.told += 1
            assert self.ask(b"INCR", b"n") == f":{self.told}"

    def wait_for(self, what, is_wanted):
        def look():
            row = self.cluster.status().get(self.name)
            return row if row and is_wanted(row) else None

        try:
            return wait_for(what, look, PATIENCE)
        except Failure as failure:
            raise Failure("; ".join([str(failure), *unprotected(self.cluster.status())])) from failure

    def wait_until_named(self, path):
        row = self.wait_for(f"status to name {path}", lambda row: str(path) in row["reason"])
        assert row["state"] == "down"

    def wait_until_protected(self, without=None):
        def is_protected(row):
            return row["state"] == "protected" and without not in (row["standby"], *row["witnesses"])

        return self.wait_for("protection", lambda row: is_protected(row) and row["primary"] != without)

    def wait_until_on_two_disks(self):
        """In a cluster that has no third, so that one host's death would hold replies."""
        return self.wait_for("its copies", lambda row: row["reason"].endswith(NO_THIRD_DISK))

    def wait_until_dismissed(self, notary):
        self.count()  # which gives it a note to write
        self.wait_for("another notary", lambda row: notary not in row["notaries"])

    def wait_until_awaiting(self, *hosts):
        row = self.wait_for(f"it to await {hosts}", lambda row: set(row["awaited"]) == set(hosts))
        self.assert_silent()
        return row

    def assert_silent(self):
        """For 2 s. Only the count that follows proves that nothing was lost."""
        address = (self.cluster.address("gateway0"), self.port)
        with suppress(ConnectionError, TimeoutError), socket.create_connection(address, 2) as connection:
            connection.sendall(b"GET n\r\n")
            assert connection.recv(100) == b""

    def mark_log(self):
        """Returns a text that an entry between two counts holds, since it does not compress."""
        text = random.Random(self.told).randbytes(4096)
        assert self.ask(b"SET", b"mark", text) == "+OK"
        return text[2000:2012]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3)


def is_sealed(folder):
    """Whether a batch without entries follows the last entry of that log."""
    batches = []
    for path in folder.glob("log-*"):
        with suppress(FileNotFoundError):
            log = path.read_bytes()
            for offset in range(SECTOR, len(log), SECTOR):
                magic, size, next_serial, flags, cuts = BATCH.unpack_from(log, offset)
                if magic == b"ccwB":
                    empty_size = BATCH.size + 16 * cuts if flags & 1 else BATCH.size - 1
                    batches.append((next_serial, size == empty_size))
    return not batches or max(batches)[1]


def stop_all(cluster, *sealed):
    """`sealed` has the folders whose logs the test will damage. A log is sealed once it is quiet."""
    time.sleep(0.3)
    wait_for("the seals", lambda: all(map(is_sealed, sealed)), PATIENCE)
    cluster.freeze(*cluster.hosts)
    cluster.kill(*cluster.hosts)


def stop_with_one_witness(cluster, *sealed):
    """The same, and the witnesses on the primary's host are lost."""
    stop_all(cluster, *sealed)
    cluster.processes[PRIMARY].kill()
    for folder in cluster.folder(PRIMARY).glob("witness/*"):
        shutil.rmtree(folder)


def force(cluster, *words):
    return run(cluster.control.command("recover", *(words or ["kv"]), "--force", "--yes"))


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def find_in_log(folder, text):
    """The file and the offset of the first entry with that text."""
    found = [(path, path.read_bytes().find(text)) for path in sorted(folder.glob("log-*"))]
    return next((path, offset) for path, offset in found if offset >= 0)


def stored_program(cluster, host):
    return next(cluster.folder(host).glob("programs/*"))


def spoil_program(cluster, host):
    path = stored_program(cluster, host)
    flip(path, path.read_bytes().index(b"PONG"))


def test_a_damaged_witness_is_kept_and_named_and_serves_once_it_is_mended(cluster):
    names = ("record", "manifest", "image", "log", "empty")
    stores = {name: Counter(cluster, name, 9000 + index) for index, name in enumerate(names)}
    mark = stores["log"].mark_log()
    stores["log"].count(5)
    stop_with_one_witness(cluster, stores["log"].folder)
    flips = {name: (stores[name].folder / name, 40) for name in names[:3]}
    flips["log"] = find_in_log(stores["log"].folder, mark)
    for path, offset in flips.values():
        flip(path, offset)
    emptied = stores["empty"].folder / "manifest"
    manifest = emptied.read_bytes()
    emptied.write_bytes(b"")
    before = {name: contents(stores[name].folder) for name in names[1:]}
    cluster.repair()

    stores["record"].count()  # etcd has all that the file had
    for name in names[1:]:
        stores[name].wait_until_named(flips[name][0] if name in flips else emptied)
        assert contents(stores[name].folder) == before[name]
    for name in names[1:4]:
        flip(*flips[name])
    emptied.write_bytes(manifest)
    for store in stores.values():
        store.count()


def test_an_unreadable_witness_is_tried_again_and_every_host_keeps_its_program(cluster):
    store = Counter(cluster)
    stop_with_one_witness(cluster)
    manifest, aside = store.folder / "manifest", cluster.data / "manifest"
    manifest.rename(aside)
    manifest.symlink_to(manifest)  # an error from the system that root gets too
    unused = cluster.folder(PRIMARY) / "programs" / ("0" * 64)
    foreign = cluster.folder(PRIMARY) / "programs" / "notes"
    programs = [stored_program(cluster, host) for host in cluster.hosts]
    for path in [*programs, unused, foreign]:
        path.touch()
        os.utime(path, (time.time() - 3600,) * 2)
    cluster.repair()
    wait_for("the unused program to go", lambda: not unused.exists(), PATIENCE)
    time.sleep(1)
    assert all(path.exists() for path in [*programs, foreign])
    store.wait_until_named(manifest)
    aside.rename(manifest)
    store.count()


def test_a_folder_that_an_operator_copied_is_neither_used_nor_deleted(cluster):
    store = Counter(cluster)
    twins = [store.folder.with_suffix(".bak"), store.folder.with_name("f" * 16)]
    cluster.freeze(*cluster.hosts)
    for twin in twins:
        shutil.copytree(store.folder, twin)
    cluster.repair()
    before = contents(twins[0])
    (store.folder / "manifest.new").write_text("an operator's")
    store.count(20)
    stop_all(cluster)
    cluster.repair()
    store.count()
    row = store.wait_until_protected()
    assert all(contents(twin) == before and str(twin) in str(row["unusable"]) for twin in twins)

    run(cluster.control.command("delete", "kv", "--yes"))
    wait_for("ccr's files to go", lambda: os.listdir(store.folder) == ["manifest.new"], PATIENCE)
    assert all(contents(twin) == before for twin in twins)


def test_a_dropped_witness_stays_until_its_replacement_is_filled(start_cluster):
    cluster = start_cluster(hosts=3, disks=True)
    store = Counter(cluster)
    store.ask(b"SET", b"ballast", random.Random(1).randbytes(2 << 20))
    for host in (PRIMARY, STANDBY):
        cluster.disks[host].fill()
    cluster.kill(WITNESS)
    store.wait_for("the loss to show", lambda row: row["state"] != "protected")
    time.sleep(1)
    cluster.network.limit(WITNESS, 2e6)
    cluster.repair()
    store.assert_silent()
    (cluster.disks[STANDBY].folder / "filler").unlink()

    def is_in_sync():
        assert list(cluster.folder(WITNESS).glob("witness/*/manifest")), "no disk has a whole copy"
        row = cluster.status()["kv"]
        return row["in_sync"] and row["witness"] == WITNESS

    wait_for("a witness", is_in_sync, PATIENCE)
    cluster.network.unlimit(WITNESS)
    wait_for("one copy to be left", lambda: len(os.listdir(store.folder.parent)) == 1, PATIENCE)
    store.count()


def test_a_spare_outlasts_a_recorded_witness_that_is_damaged(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.wait_for("another witness", lambda row: row["state"] == "protected" and row["witness"] == "host3")
    stop_with_one_witness(cluster)
    image = next(cluster.folder("host3").glob("witness/*/image"))
    flip(image, 40)
    cluster.repair()
    time.sleep(9)  # the record has told the spare by then that it is not needed
    output = force(cluster)
    assert f"from the copy on {WITNESS}" in output and str(image) in output
    store.count()
    store.wait_for("it to be set aside", lambda row: "later replies" in str(row.get("unusable")))
    store.wait_until_protected()
    assert image.exists()
    run(cluster.control.command("delete", "kv", "--yes"))
    wait_for("the damaged copy to go", lambda: not image.exists(), PATIENCE)


def test_force_keeps_the_newer_copies_that_it_did_not_see(start_cluster):
    cluster = start_cluster(hosts=4)
    stores = silent, blank = Counter(cluster, "silent"), Counter(cluster, "blank", 9001)
    cluster.kill(WITNESS)
    for store in stores:
        store.wait_for("another witness", lambda row: row["witness"] == "host3")
        store.count(5)
    stop_with_one_witness(cluster)
    newer = {store: store.folder_on("host3") for store in stores}
    away = newer[blank].rename(cluster.data / "away")
    flip(away / "record", 40)
    cluster.repair(PRIMARY, STANDBY, WITNESS)
    cluster.network.cut(["host3"], cluster.hosts)  # it still reaches etcd
    with cluster.network.hidden("host3"):
        cluster.processes["host3"].restart()
        cluster.control.wait_for_nodes(5, 2)
        with pytest.raises(Failure, match="host3 is running, but does not answer"):
            force(cluster, "silent")
    cluster.stop("host3")
    force(cluster, "--all")
    cluster.repair()
    for store in stores:
        store.told = 20
        store.count()
        store.wait_until_protected()
    away.rename(newer[blank])
    for store, folder in newer.items():
        store.wait_for("it to be set aside", lambda row: "later replies" in str(row.get("unusable")))
        assert str(folder) in run(cluster.control.command("status", store.name))
        assert (folder / "image").exists()
        run(cluster.control.command("delete", store.name, "--yes"))
    wait_for("the deleted copies to go", lambda: not any(map(os.path.exists, newer.values())), PATIENCE)


def test_force_takes_the_last_epoch_that_checks_out_or_says_why_none_does(cluster):
    store, hopeless = Counter(cluster), Counter(cluster, "hopeless", 9001)
    mark, sound = store.mark_log(), store.told
    store.count(10)
    stop_with_one_witness(cluster, store.folder)
    flip(*find_in_log(store.folder, mark))
    flip(hopeless.folder / "image", 40)
    cluster.repair()
    hopeless.wait_until_named(hopeless.folder / "image")
    with pytest.raises(Failure, match="no epoch of it checks out.*image"):
        run(cluster.control.command("recover", "hopeless", "--force", "--yes"))
    assert "last that checks out" in run(cluster.control.command("recover", "kv", "--force", "--dry-run"))
    assert len(os.listdir(store.folder.parent)) == 2
    assert "replies may be lost" in force(cluster)
    store.told = sound
    store.count()
    store.wait_until_protected()
    cluster.control.verify("kv")
    run(cluster.control.command("delete", "hopeless", "--yes"))
    wait_for("the deleted copy to go", lambda: not hopeless.folder.exists(), PATIENCE)


def test_force_prefers_what_is_left_of_the_last_witness_to_one_that_had_left(cluster):
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.count(10)
    mark, sound = store.mark_log(), store.told
    store.count(10)
    stop_all(cluster, store.folder_on(PRIMARY))
    log, offset = find_in_log(store.folder_on(PRIMARY), mark)
    flip(log, offset)
    cluster.wipe(STANDBY)  # which may have taken a witness by now
    cluster.repair()
    store.wait_until_named(log)
    assert "replies may be lost" in force(cluster)
    store.told = sound
    store.count()


def test_force_says_when_it_takes_the_copy_of_a_rehearsal(cluster):
    """The program is the same, but loading has put its state elsewhere in the heap."""
    store = Counter(cluster)
    home = store.folder_on(PRIMARY)
    for number in range(40):
        store.ask(b"SET", b"key%d" % number, b"v" * 100 * (number % 2))
    run(cluster.control.command("upgrade", "kv", "--check", "--", program(cluster.binaries, "ccr-kv")))
    cluster.kill(WITNESS)
    rehearsed = store.told
    store.count(10)
    store.mark_log()
    stop_all(cluster)
    for folder in store.folder, home:
        shutil.rmtree(folder)
    cluster.wipe(STANDBY)  # which may have taken a witness by now
    cluster.repair()
    said = force(cluster)
    store.told = rehearsed
    store.count()
    assert store.ask(b"DBSIZE") == ":41"
    assert "one that was rehearsed" in said


def test_without_a_terminal_nothing_is_destroyed_unasked(cluster):
    store = Counter(cluster)
    for words in (["delete", "kv"], ["recover", "kv", "--force"]):
        with pytest.raises(Failure, match="needs --yes"):
            run(["sh", "-c", '"$@" </dev/null', "sh", *cluster.control.command(*words)])
    store.count()


def test_an_interrupted_create_keeps_a_workload_only_if_it_has_answered(cluster):
    store = Counter(cluster)
    cluster.network.cut([STANDBY], [PRIMARY])  # so that no create ends, though etcd lists a host for each

    def interrupt_create(name, port, meanwhile):
        flags = ["--memory=64MiB", f"--port={port}", f"--primary={PRIMARY}", f"--witness={WITNESS}"]
        command = cluster.control.command("create", name, *flags, "--", program(cluster.binaries, "ccr-kv"))
        create = Process(cluster.scope, name, command, cluster.logs)
        cluster.processes[PRIMARY].wait_for_output(f"{name}: witness {WITNESS} is in sync")
        meanwhile()
        create.signal(signal.SIGINT)
        assert create.wait(PATIENCE) != 0
        return create.output()

    store.port, store.told = 9001, 0
    assert "it has served clients" in interrupt_create("used", store.port, store.count)
    store.count()
    interrupt_create("unused", 9002, lambda: None)
    assert cluster.status().keys() == {"kv", "used"}


def test_a_create_outlasts_a_silent_etcd(cluster):
    """Bug 16000."""
    cluster.network.cut([STANDBY], [PRIMARY])  # so that it cannot end yet
    flags = ["--memory=64MiB", "--port=9000", f"--primary={PRIMARY}", f"--witness={WITNESS}"]
    command = cluster.control.command("create", "kv", *flags, "--", program(cluster.binaries, "ccr-kv"))
    create = Process(cluster.scope, "create", command, cluster.logs)
    cluster.processes[PRIMARY].wait_for_output(f"kv: witness {WITNESS} is in sync")
    cluster.freeze(*cluster.etcd)
    create.wait_for_output("cannot reach etcd")
    cluster.repair()
    assert create.wait(120) == 0, create.output()


def test_a_standby_fetches_a_damaged_program_again(cluster):
    store = Counter(cluster)
    cluster.kill(STANDBY)
    spoil_program(cluster, STANDBY)
    cluster.repair()
    store.count()
    store.wait_until_protected()
    cluster.kill(PRIMARY)
    cluster.repair()
    assert store.ask(b"PING") == "+PONG"


def test_a_primary_with_a_damaged_program_still_gets_a_standby(cluster):
    store = Counter(cluster)
    spoil_program(cluster, PRIMARY)
    cluster.kill(STANDBY)
    cluster.wipe(STANDBY)
    cluster.repair()
    store.count()
    store.wait_until_protected()
    sound = program(cluster.binaries, "ccr-kv").read_bytes()
    assert stored_program(cluster, STANDBY).read_bytes() == sound
    # The primary sends its program from memory, and leaves its own file to the scrub.
    wait_for("a mended file", lambda: stored_program(cluster, PRIMARY).read_bytes() == sound, PATIENCE)


def test_a_restore_waits_for_a_sound_program_on_any_host(cluster):
    store = Counter(cluster)
    stop_all(cluster)
    for host in cluster.hosts:
        spoil_program(cluster, host)
    cluster.repair()
    path = stored_program(cluster, WITNESS)
    row = store.wait_for("status to name it", lambda row: str(path) in str(row.get("unusable")))
    assert row["state"] == "down"
    shutil.copy(program(cluster.binaries, "ccr-kv"), stored_program(cluster, STANDBY))
    assert store.ask(b"PING") == "+PONG"
    store.count()


def test_force_passes_over_a_witness_whose_log_ends_before_its_fill(start_cluster):
    cluster = start_cluster(hosts=4)
    store = Counter(cluster)
    cluster.kill(WITNESS)
    store.wait_for("a new witness", lambda row: row["state"] == "protected" and row["witness"] == "host3")
    stop_all(cluster, store.folder_on("host3"))
    first, *later = sorted(store.folder_on("host3").glob("log-*"))
    first.write_bytes(first.read_bytes()[:SECTOR].ljust(first.stat().st_size, b"\0"))  # only its header
    for path in later:
        path.unlink()
    for host in (PRIMARY, STANDBY):
        cluster.wipe(host)
    cluster.repair()
    for host in cluster.hosts:
        wait_for("its start", lambda: cluster.processes[host].output().count("is listening on") > 1, PATIENCE)
    command = cluster.control.command("recover", "kv", "--force", "--yes")
    assert f"by force from the copy on {WITNESS}" in run([*command, "--dry-run"])
    run(command, timeout=60)
    store.count()
