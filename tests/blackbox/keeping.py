"""Scenarios for what is kept on disk: nothing irreplaceable is deleted, and nothing damaged is believed."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from time import sleep

from judge import ROLES
from lab import ETCD, GATEWAYS
from scenarios import LONGER_S, OUTLAST_S, WAYS, answer_to, come_back, connect, scenario

KEPT_S = 7  # outlasts several tries at a restore
SCRUB_S = 20  # "within seconds", for a small copy
ROLLBACK_S = 0.2


def the_folder(lab, host):
    (folder,) = (lab.scratch / host / "ccr/witness").iterdir()
    return folder


def programs(lab, hosts):
    return [path for host in hosts for path in (lab.scratch / host / "ccr/programs").iterdir()]


def contents(folder):
    return {path.name: path.is_file() and path.read_bytes() for path in folder.iterdir()}


def overwrite(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def each(pattern, harm):
    return lambda folder: [harm(path) for path in sorted(folder.glob(pattern))]


HARMS = {
    "image-cut": each("image", lambda path: os.truncate(path, 100)),
    "image-is-a-folder": each("image", lambda path: (path.unlink(), path.mkdir())),
    "manifest-emptied": each("manifest", lambda path: os.truncate(path, 0)),
    "manifest-and-record-gone": each("[mr]*", os.unlink),
    "logs-gone": each("log-*", os.unlink),
    "logs-zeroed": each("log-*", lambda path: overwrite(path, 8192, bytes(4096))),
}


def power_cut(lab, what, limit=2 * LONGER_S, others=()):
    """Leaves the disks mounted, and the hosts stopped."""
    lab.mark.phase(what, limit=limit, moves="*", drops=others)
    lab.power_off(*(host for host in lab.hosts if host in lab.processes), *others)
    for host in list(lab.unpowered):
        lab.power_on(host)


def survive_a_power_cut(lab):
    power_cut(lab, "a power cut shows what the disks hold", LONGER_S)
    lab.restore()
    lab.settle()


def expect_down_and_named(lab, name):
    said = lab.ccr("status").stdout + lab.ccr("status", "--hosts").stdout
    lab.mark.expect("damage is named", lab.status()[0]["state"] == "down" and name in said, said)


def damage_then_mend(lab, folder, harm):
    sound = shutil.copytree(folder, lab.scratch / "sound")
    HARMS[harm](folder)
    damaged = contents(folder)
    lab.restore()
    sleep(KEPT_S)
    expect_down_and_named(lab, folder.name)
    for words in (("delete", "w0"), ("recover", "w0", "--force"), ("recover", "--all", "--force")):
        done = lab.ccr(*words)
        lab.mark.expect("nothing is destroyed unasked", done.returncode > 0, done.stdout + done.stderr)
    lab.mark.expect("a damaged copy is kept", folder.exists() and contents(folder) == damaged, harm)
    for path in sorted(sound.iterdir()):
        if (folder / path.name).is_dir():
            (folder / path.name).rmdir()
        if damaged.get(path.name) != path.read_bytes():
            shutil.copy(path, folder)


@scenario(*[(harm,) for harm in HARMS], hosts=3)
def last_copy(lab, harm):
    primary, _, witness = lab.await_protected()
    power_cut(lab, f"the last copy: {harm}")
    lab.wipe(primary)
    damage_then_mend(lab, the_folder(lab, witness), harm)


@scenario(("manifest-emptied",), ("logs-gone",), ("image-cut",), hosts=3)
def last_copy_beside_an_old_one(lab, harm):
    """The last replies are only on the primary's disk, so the other witness must not stand in."""
    primary, _, witness = lab.await_protected()
    lab.mark.phase("witness without power")
    lab.power_off(witness)
    sleep(OUTLAST_S)
    power_cut(lab, f"the primary's witness: {harm}")
    damage_then_mend(lab, the_folder(lab, primary), harm)


@scenario(*[(role,) for role in ROLES], hosts=3)
def power_cut_wipes_one_disk(lab, role):
    host = lab.await_protected()[ROLES.index(role)]
    power_cut(lab, f"a power cut wipes the {role}'s disk", LONGER_S, ETCD + GATEWAYS + lab.notaries)
    lab.wipe(host)
    lab.restore()


@scenario(hosts=3)
def operators_copies(lab):
    """Old copies of the witness's folder lie beside it, and its record is empty."""
    folder = the_folder(lab, lab.await_protected()[2])
    places = [folder.with_name(name) for name in (f"{folder.name}.old", f"0x{folder.name}", f"{1:016x}")]
    with lab.stalled_disk(lab.await_protected()[2]):
        old = shutil.copytree(folder, lab.scratch / "old")
    for place in places:
        shutil.copytree(old, place)
    os.sync()
    sleep(3)
    power_cut(lab, "old copies beside the witness", LONGER_S)
    os.truncate(folder / "record", 0)
    lab.restore()
    lab.settle()
    sleep(4)
    for place in places:
        kept = place.exists() and contents(place) == contents(old)
        lab.mark.expect("what ccr did not make is kept", kept, place.name)


@scenario(hosts=4)
def create_is_interrupted(lab):
    """Clients are served as soon as there is a witness. A narrow link keeps the standby from following."""
    lab.mark.phase("a create is interrupted")
    lab.mark("another guest", name="new")
    lab.narrow("h4", "100kbit")
    port = max(lab.workloads.values()) + 1
    places = [f"--{role}={host}" for role, host in zip(ROLES, ("h1", "h4", "h2"))]
    words = [lab.program, "create", "new", "--memory=64MiB", f"--port={port}", *places, "--", "ccr-kv"]
    command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def ask(request):
        with contextlib.suppress(ConnectionError, socket.timeout), connect(lab, port=port) as connection:
            connection.sendall(request)
            return connection.recv(100)
        return b""

    while command.poll() is None and ask(b"INCR n\r\n") != b":1\r\n":
        sleep(0.01)
    command.send_signal(signal.SIGINT)
    said = command.communicate()[0]
    lab.widen("h4")
    lab.mark.expect("the create was interrupted", command.returncode != 0, said)
    lab.mark.expect("a workload that has answered is kept", ask(b"INCR n\r\n") == b":2\r\n", said)
    lab.ccr("delete", "new", "--yes")


def expect_no_replies_on_one_disk(lab):
    lab.await_no_disk()
    lab.mark.phase("one disk works", limit=3 * LONGER_S)
    lab.mark("no replies")


@scenario(hosts=3, noise=4096)
def second_disk_returns(lab):
    """The last witness's disk stays stalled, so the two others must take its place."""
    primary, standby, witness = lab.await_protected()
    lab.mark.phase("witness without power")
    lab.power_off(witness)
    sleep(OUTLAST_S)
    lab.mark.phase("the primary's disk stalled", limit=LONGER_S)
    with lab.stalled_disk(primary):
        expect_no_replies_on_one_disk(lab)
        sleep(3)
        lab.mark.phase("the witness returns", limit=LONGER_S, moves=[primary])
        lab.restore()
        lab.await_report("the standby's disk is used", lambda one: {*one["witnesses"]} == {standby, witness})
        answer_to(connect(lab), b"where\n")
        sleep(OUTLAST_S)


@scenario(("full",), ("stalled",), hosts=3, noise=4096)
def disks_fail_one_by_one(lab, way):
    """Replies move from disk to disk until there is none, and then the power goes."""
    fault = lab.full_disk if way == "full" else lab.stalled_disk
    primary, standby, witness = lab.await_protected()
    lab.mark.phase("witness without power")
    lab.power_off(witness)
    sleep(OUTLAST_S)
    with contextlib.ExitStack() as stack:
        lab.mark.phase(f"the primary's disk {way}", limit=LONGER_S)
        stack.enter_context(fault(primary))
        if way == "full":
            lab.await_report("the standby's disk is used", lambda report: report["witness"] == standby)
        else:
            expect_no_replies_on_one_disk(lab)
        sleep(OUTLAST_S)
        lab.mark.phase(f"the standby's disk {way} too", limit=3 * LONGER_S, moves="*")
        stack.enter_context(fault(standby))
        lab.await_no_disk()
        sleep(3)
        lab.freeze(primary, standby)
    power_cut(lab, "a power cut while holding", 3 * LONGER_S)
    lab.restore()
    sleep(KEPT_S)
    for host in (primary, standby):  # the cut may have undone its removal
        (lab.scratch / host / "filler").unlink(missing_ok=True)


def put_back_the_folder(folder):
    old = folder.parents[2] / "old"
    subprocess.call(["cp", "-a", folder, old])  # a merge may rename a segment meanwhile
    sleep(1)
    folder.rename(old.with_name("new"))
    old.rename(folder)


def put_back_the_log(folder):
    """In place, as a disk that forgets writes would."""
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(path, "r+b", buffering=0)) for path in folder.glob("log-*")]
        old = [file.read() for file in files]
        sleep(0.3)
        for file, data in zip(files, old):
            os.pwrite(file.fileno(), data, 0)


ROT = {
    **{harm: HARMS[harm] for harm in ("image-cut", "manifest-emptied", "logs-gone")},
    "folder-gone": shutil.rmtree,
    "folder-put-back": put_back_the_folder,
    "log-put-back": put_back_the_log,
}


@scenario(*[(harm,) for harm in ROT], hosts=3)
def running_witness(lab, harm):
    """Nobody runs `ccr verify`, so before the power goes the scrub must find it, or a merge make it good."""
    folder = the_folder(lab, lab.await_protected()[2])
    lab.mark.phase(f"the running witness: {harm}", limit=LONGER_S)
    ROT[harm](folder)
    os.sync()
    deadline = time.time() + SCRUB_S
    while "dropped witness" not in lab.ccr("events", "w0").stdout and time.time() < deadline:
        sleep(0.2)
    lab.await_protected()
    survive_a_power_cut(lab)


@scenario(hosts=3)
def programs_are_damaged(lab):
    """First another sound program stands in on two hosts. Then all three are cut short."""
    primary, standby, witness = lab.await_protected()
    lab.mark.phase("standby killed, and programs exchanged")
    lab.kill(standby)
    for path in programs(lab, [primary, standby]):
        path.unlink()
        shutil.copy(lab.options.programs / "ccr-kv", path)
    come_back_with(lab, standby)
    lab.mark.phase("primary killed", moves=[primary])
    lab.kill(primary)
    come_back_with(lab, primary)
    power_cut(lab, "every program is cut short")
    paths = programs(lab, lab.hosts)
    for path in paths:
        os.truncate(path, path.stat().st_size - 1)
    lab.restore()
    sleep(KEPT_S)
    expect_down_and_named(lab, paths[0].name)
    shutil.copy(lab.scratch / "chain", paths[0].with_name("new"))
    paths[0].with_name("new").rename(paths[0])


def come_back_with(lab, host):
    sleep(OUTLAST_S)
    lab.start(host)
    lab.settle()


@scenario(("far",), ("home",), ("only",), hosts=3)
def rolled_back_unseen(lab, which):
    """Gateways die, and etcd hears nothing. If no other witness has the replies, the good folder is found."""
    primary, _, witness = lab.await_protected()
    host = witness if which == "far" else primary
    if which == "only":
        lab.mark.phase("witness without power")
        lab.power_off(witness)
        sleep(OUTLAST_S)
    lab.mark.phase(f"the {which} witness is rolled back", limit=3 * LONGER_S, moves="*", drops="*")
    lab.kill(*ETCD)
    folder = the_folder(lab, host)
    with lab.stalled_disk(host):
        old = shutil.copytree(folder, lab.scratch / "old")
    sleep(ROLLBACK_S)
    power_cut(lab, "power cut", 3 * LONGER_S, GATEWAYS)
    good = shutil.move(folder, lab.scratch / "good")
    shutil.copytree(old, folder)
    lab.restore()
    if which != "only":
        return
    sleep(12)
    lab.mark.expect("a rolled-back disk is refused", lab.status()[0]["state"] == "down", lab.status())
    lab.kill(*lab.hosts)
    shutil.rmtree(folder)
    shutil.copytree(good, folder)
    lab.restore()
    sleep(1)
    lab.await_nodes()
    lab.must("recover", "w0", "--force", "--yes")
    lab.settle()
    sleep(OUTLAST_S)


@scenario(*[(role,) for role in ROLES[:2]], hosts=4)
def memory_rots(lab, role):
    """A bit that the guest never reads changes in one copy's memory. `ccr verify` finds that."""
    primary, standby, _ = lab.await_protected()
    lab.mark.phase(f"a bit flips on the {role}", moves=[primary])
    lab.flip_memory(primary if role == "primary" else standby)
    done = lab.ccr("verify", "w0")
    lab.mark.expect("a difference is found", "differ" in done.stderr, done.stdout + done.stderr)
    sleep(OUTLAST_S)
    if lab.status()[0]["state"] != "protected" and role == "primary":
        lab.must("switchover", "w0")
    lab.await_protected()
    done = lab.ccr("verify", "w0")
    lab.mark.expect("copies known to differ are not protected", done.returncode == 0, done.stdout)
    lab.mark.phase("primary killed", moves="*")
    lab.kill(lab.await_protected()[0])
    come_back(lab)


@scenario(hosts=4)
def operator_chooses_late(lab):
    """The primary is the odd copy. The replicas must keep their state until the operator has chosen."""
    lab.mark.phase("a bit flips on the primary")
    for byte in (b"\1", b"\2", b"\3"):  # a running check of pages that comes first spreads it instead
        hosts = lab.settle()
        lab.flip_memory(hosts[0], byte)
        lab.ccr("verify", "w0")
        sleep(OUTLAST_S)
        if disputed := "copies differ" in lab.status()[0]["reason"]:
            break
    lab.mark.expect("a difference is found", disputed)
    lab.mark.phase("the operator is slow")
    lab.mark.demand(kept=True)
    sleep(SCRUB_S)
    lab.mark.phase("the operator keeps the replicas' state", moves=hosts[:1])
    lab.must("switchover", "w0")
    lab.mark.expect("replicas are kept", lab.settle()[::2] == hosts[1:])


@scenario(("killed",), ("without_power",), hosts=4)
def all_copies_differ(lab, way):
    """`ccr verify` has seen three states. A failover makes none of them right."""
    primary, standby, _ = lab.await_protected()
    lab.mark.phase("bits flip on the primary and the standby")
    lab.flip_memory(primary)
    lab.flip_memory(standby, b"\2")
    lab.mark.expect("a difference is found", lab.ccr("verify", "w0").returncode == 1)
    sleep(0.5)
    lab.mark.phase(f"primary {way}", moves=[primary])
    WAYS[way.replace("_", " ")](lab, primary)
    states = set()
    for _ in range(20):
        sleep(0.2)
        states.add(lab.status()[0]["state"])
    lab.mark.expect("copies known to differ are not protected", "protected" not in states, str(states))
    lab.mark.phase("another verify replaces the witness")
    lab.ccr("verify", "w0")
    lab.settle()
    lab.restore()
    survive_a_power_cut(lab)


@scenario(("away",), ("damaged",), ("silent",))
def forced_recovery_keeps(lab, way):
    """The folder is an earlier witness's, so no reply is lost. But `recover` cannot know that,
    since the primary's host is away and its witness might hold more."""
    host = lab.await_protected()[2]
    folder = the_folder(lab, host)
    lab.mark.phase("witness killed")
    lab.kill(host)
    sleep(OUTLAST_S)
    absent = lab.settle()[0]
    power_cut(lab, f"etcd is lost, and a folder is {way}", 3 * LONGER_S, GATEWAYS)
    lab.replace_etcd(from_backup=False)
    sound = shutil.copytree(folder, lab.scratch / "sound")
    if way == "away":
        shutil.rmtree(folder)
    elif way == "damaged":
        HARMS["manifest-emptied"](folder)
    lab.restore()
    lab.await_nodes()
    lab.kill(absent)
    if way == "silent":
        lab.freeze(host)
    plain = lab.ccr("recover", "--all")
    lab.mark.expect("the recovery needs force", absent in plain.stderr, plain.stdout + plain.stderr)
    unseen = [host] if way == "silent" else []  # force needs an empty host in its place
    lab.kill(*unseen)
    with lab.stand_ins(*unseen):
        lab.must("recover", "--all", "--force", "--yes")
        lab.start(absent)
        lab.settle()
    if not unseen:
        lab.kill(host)
    shutil.copytree(sound, folder, dirs_exist_ok=True)
    os.sync()
    lab.start(host)
    sleep(3)
    primary = lab.settle()[0]
    lab.mark.phase("primary killed", moves=[primary])
    lab.kill(primary)
    come_back_with(lab, primary)
    survive_a_power_cut(lab)
    sleep(KEPT_S)
    kept = contents(folder)
    spare = {path.name for path in sound.glob("log-*") if b"ccwB" not in path.read_bytes()}  # no batch
    lost = [name for name, data in contents(sound).items() if name not in spare and kept.get(name) != data]
    lab.mark.expect("an uncompared folder is kept", not lost, lost)
    said = lab.ccr("status").stdout
    lab.mark.expect("an uncompared folder is named", folder.name in said, said)
