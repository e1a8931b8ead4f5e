"""Scenarios for an upgrade from the released version, and for links between the two."""

import itertools
from time import sleep

from lab import ETCD, GATEWAYS
from operations import finish_take_over, take_over
from scenarios import EVERY_ORDER, LONGER_S, OUTLAST_S, WAYS, connect, scenario

MEBIBYTE = 1 << 20


def mix(lab):
    """Leaves h2, h4 and g2 at the released version."""
    for node in ("h1", "h3", "g1"):
        lab.mark.phase(f"{node} is upgraded", moves=[node], drops=[node])
        lab.kill(node)
        lab.programs[node] = lab.options.programs
        lab.start(node)
        sleep(OUTLAST_S)
        lab.settle()


def send_large_frames(lab):
    for gateway, port in itertools.product(("g1", "g2"), lab.workloads.values()):
        with connect(lab, gateway, port) as connection, connection.makefile("rb") as answers:
            connection.sendall(b"flood\n")
            lab.mark.expect("a large reply is whole", answers.read(MEBIBYTE + 5)[MEBIBYTE:] == b"done\n")


@scenario(released="released", placements=EVERY_ORDER[::2], hosts=4, noise=4096)
def mixed_versions_fail_over(lab):
    mix(lab)
    for host, way in zip(lab.hosts, WAYS):
        send_large_frames(lab)
        lab.mark.phase(f"{host} {way}", moves=[host])
        WAYS[way](lab, host)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()


@scenario(released="released", placements=EVERY_ORDER[::2], hosts=4, noise=4096)
def mixed_versions_on_spoilt_links(lab):
    """Only the links' own seals can notice a changed byte."""
    mix(lab)
    lab.mark.phase("bytes change on the links", limit=LONGER_S, moves="*")
    with lab.spoilt_links(one_in=1000):
        sleep(8)
    sleep(OUTLAST_S)


def stop_and_upgrade(lab):
    lab.power_off(*lab.processes)
    lab.programs = dict.fromkeys(lab.nodes, lab.options.programs)
    lab.use(lab.options.programs / "ccr")


def open_all(lab, *flags):
    return lab.ccr("recover", "--all", "--hosts", ",".join(lab.hosts), *flags)


def start_and_open(lab):
    lab.restore()
    lab.await_nodes()
    lab.must("recover", "--all", "--hosts", ",".join(lab.hosts))


def expect_refusal(lab, done, *words):
    said = done.stdout + done.stderr
    lab.mark.expect("a refusal says why", done.returncode != 0 and all(w in said for w in words), said)


def finish_upgrade(lab):
    for name in lab.workloads:
        lab.await_report(
            "the upgrade ends with notaries and two witnesses",
            lambda each: each["name"] == name and each["notaries"] and len(each["witnesses"]) == 2,
        )
    lab.settle()
    lab.mark.phase("power cut after the upgrade", limit=LONGER_S, moves="*")
    lab.power_off(*lab.hosts)
    lab.restore()


def mark_loss(lab, what, node):
    lab.mark.phase(what, limit=LONGER_S, moves=[node], drops=[node])
    lab.mark.demand(prompt=list(lab.workloads))


def upgrade_in_order(lab, node):
    lab.mark.phase(f"{node} is upgraded as the manual says", moves=[node])
    if node in GATEWAYS:
        return finish_take_over(lab, node, take_over(lab, node))
    lab.must("drain", node)
    lab.stop(node)
    lab.start(node)
    sleep(1)
    lab.must("drain", node, "--undo")


def upgrade_node(lab, node, way):
    lab.programs[node] = lab.options.programs
    if way == "drained":
        upgrade_in_order(lab, node)
    else:
        mark_loss(lab, f"{node} is {way} and upgraded", node)
        lab.kill(node)
        sleep(OUTLAST_S if way == "killed" else 0)
        lab.start(node)
    sleep(OUTLAST_S)
    lab.settle()


@scenario(
    *itertools.product(["hosts", "gateways"], ["drained", "killed", "restarted"]),
    released="released",
    placements=EVERY_ORDER[::2],
    hosts=4,
)
def upgrade(lab, first, way):
    """One daemon at a time. A primary is lost after each but the last."""
    hosts = lab.hosts + lab.notaries
    nodes = hosts + GATEWAYS if first == "hosts" else GATEWAYS + hosts
    for node, fault in zip(nodes[:-1], itertools.cycle(WAYS)):
        upgrade_node(lab, node, way)
        primary = lab.await_protected()[0]
        mark_loss(lab, f"{primary} {fault} while versions are mixed", primary)
        WAYS[fault](lab, primary)
        sleep(OUTLAST_S)
        lab.restore()
        lab.settle()
    upgrade_node(lab, nodes[-1], way)
    finish_upgrade(lab)


@scenario(("protected",), ("bridged",), released="refused", placements=EVERY_ORDER, hosts=3)
def upgrade_while_stopped(lab, state):
    if state == "bridged":
        lab.mark.phase("a host is lost, and none can replace it", moves=["h3"])
        lab.power_off("h3")
        sleep(3)
    lab.mark.phase("all are stopped and upgraded", limit=LONGER_S, moves="*", drops="*")
    stop_and_upgrade(lab)
    start_and_open(lab)
    finish_upgrade(lab)


@scenario(("h1",), ("h2",), ("h3",), released="refused", hosts=3)
def a_bridge_waits_until_no_refused_host_runs(lab, old):
    """The bridge's host, the mirror's or the lapsed witness's returns with the old version."""
    lab.mark.phase("the witness is lost, and none can replace it")
    lab.power_off("h3")
    sleep(2)
    lab.mark.phase(f"power cut, and only {old} and g2 stay old", limit=4 * LONGER_S, moves="*", drops="*")
    stop_and_upgrade(lab)
    lab.programs.update(dict.fromkeys([old, "g2"], lab.options.refused))
    lab.restore()
    lab.await_nodes()
    expect_refusal(lab, open_all(lab, "--force", "--yes"), f"{old} is running")
    for words in ["doctor"], ["status", "--check"]:
        expect_refusal(lab, lab.ccr(*words), f"host {old}", "gateway g2")
    stop_and_upgrade(lab)
    start_and_open(lab)


@scenario(released="refused", hosts=3)
def an_upgrade_refuses_a_rolled_back_witness(lab):
    """Only the disks of h1 and h2 know of the later replies."""
    witness = lab.settle()[2]
    lab.mark.phase("the witness's disk goes back", limit=3 * LONGER_S, moves="*", drops="*")
    lab.kill(*ETCD)
    lab.copy_disk(witness, "other")
    sleep(1)
    stop_and_upgrade(lab)
    lab.swap_disk(witness, "other")
    lab.restore()
    lab.await_nodes()
    expect_refusal(lab, open_all(lab), "rolled back")
    lab.await_report("a rolled-back disk is refused", lambda each: "rolled back" in each["reason"])
    lab.kill(witness)
    lab.swap_disk(witness, "other")
    lab.restore()
    sleep(1)
    lab.must("recover", "w0", "--force", "--yes")
    lab.settle()
    sleep(OUTLAST_S)


@scenario(released="refused", hosts=5)
def a_released_host_keeps_what_it_cannot_read(lab):
    """Every host goes back to the released version, and so does the command."""
    lab.mark.phase("all are upgraded, and go back", limit=4 * LONGER_S, moves="*", drops="*")
    lab.use(lab.options.programs / "ccr")
    for programs in (lab.options.programs, lab.options.refused):
        lab.power_off(*lab.hosts, *GATEWAYS)
        lab.programs = dict.fromkeys(lab.nodes, programs)
        lab.restore()
        if programs == lab.options.programs:
            start_and_open(lab)
            lab.await_report("two witnesses", lambda each: len(each["witnesses"]) == 2)
            lab.settle()
            sleep(1)

    def stored():
        paths = [path for host in lab.hosts for path in (lab.scratch / host).glob("ccr/witness/*/record")]
        return {path: path.read_bytes() for path in paths}, lab.status()[0]["term"]

    before = stored()
    sleep(10)
    lab.use(lab.options.refused / "ccr")
    for flags in ([], ["--force", "--yes"]):
        done = lab.ccr("recover", "w0", *flags)
        lab.mark.expect("a later format is refused", done.returncode == 1, done.stdout + done.stderr)
    lab.use(lab.options.programs / "ccr")
    lab.mark.expect("a later format is kept", len(before[0]) >= 2 and stored() == before)
    lab.power_off(*lab.hosts, *GATEWAYS)
    lab.programs = dict.fromkeys(lab.nodes, lab.options.programs)
    lab.restore()
    lab.settle()
    sleep(OUTLAST_S)


@scenario(*itertools.product(["refused", "released"], ["sound", "stopped"]), released="refused")
def etcd_is_copied_back_in_an_upgrade(lab, hosts, disk):
    """Only the first primary's disk can note that the later hosts went on. If it stops, that is bug 168."""
    lab.mark.phase("the workload leaves its hosts, and they return", limit=6 * LONGER_S, moves="*", drops="*")
    if hosts == "released":  # 0.5.0 in mid-upgrade
        lab.kill(*lab.hosts)
        lab.programs.update(dict.fromkeys(lab.hosts, lab.options.released))
        lab.restore()
        sleep(OUTLAST_S)
    earlier = lab.settle()
    later = set(lab.hosts) - set(earlier)
    lab.copy_etcd_folders()
    sleep(OUTLAST_S)
    if disk == "stopped":
        lab.stop_disk(earlier[0])
    lab.power_off(*earlier[1:])
    lab.await_report("new replicas are filled", lambda each: {each["standby"], each["witness"]} == later)
    sleep(OUTLAST_S)
    lab.kill(earlier[0])
    lab.remount(earlier[0])
    sleep(OUTLAST_S)
    lab.power_off(*later, *GATEWAYS)
    lab.roll_etcd_back()
    lab.programs = dict.fromkeys(lab.nodes, lab.options.programs)
    lab.use(lab.options.programs / "ccr")
    lab.heal()
    lab.start(*earlier, *GATEWAYS)
    sleep(LONGER_S)
    expect_refusal(lab, open_all(lab), "waits for", *later)
    start_and_open(lab)
    sleep(OUTLAST_S)
