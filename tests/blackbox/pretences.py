"""Scenarios for what only seems right: names, addresses, a stray etcd, unused paths, logs and clocks."""

import contextlib
import itertools
import json
import socket
import time
import urllib.request
from time import sleep

from judge import ROLES
from keeping import power_cut, survive_a_power_cut
from lab import ETCD, GATEWAYS, HOST_PORT, run
from scenarios import EVERY_ORDER, LONGER_S, OUTLAST_S, blips, come_back, connect, scenario

DAY_S = 86_400
PATH_SHOWS_S = 4 + 1  # "about 4 s"
ETCD_SHOWS_S = 6 + 1


@scenario(("renamed",), ("rotated",), ("moved",), hosts=3, placements=EVERY_ORDER[::2])
def hosts_return(lab, way):
    """Three workloads, so each host has each role. Then any one host may be lost for good."""
    power_cut(lab, f"every host is {way}", LONGER_S)
    for host, following in zip(lab.hosts, lab.hosts[1:] + lab.hosts[:1]):
        lab.names[host] = {"renamed": f"new-{host}", "rotated": following, "moved": host}[way]
        lab.ports[host] = HOST_PORT + (way == "moved")
    lab.restore()
    lab.settle()
    lab.mark.phase("switchovers", moves="*")
    for name in lab.workloads:
        lab.must("switchover", name)
    lab.settle()
    for host in lab.hosts:
        lab.mark.phase(f"{host} loses its power and its disk", moves="*")
        lab.power_off(host)
        sleep(OUTLAST_S)
        states = [report["state"] for report in lab.status()]
        lab.mark.expect("two hosts are not three", "protected" not in states, lab.status())
        lab.wipe(host)
        lab.mark.phase("it returns empty", limit=LONGER_S)
        lab.restore()
        lab.settle()


@scenario(hosts=3)
def witness_is_renamed_and_moved(lab):
    """It does so while the others run, and they go on without it."""
    witness = lab.await_protected()[2]
    lab.mark.phase("the witness's host returns as another")
    lab.kill(witness)
    sleep(OUTLAST_S)
    lab.names[witness], lab.ports[witness] = "other", HOST_PORT + 1
    lab.start(witness)
    lab.settle()
    survive_a_power_cut(lab)


@scenario(("leader",), ("first",), hosts=4)
def stray_member(lab, which):
    """The stray is there first when everything restarts."""
    stray = lab.etcd_leader() if which == "leader" else ETCD[0]
    primary = lab.await_protected()[0]
    lab.mark.phase("a member becomes a cluster of its own")
    lab.kill(stray)
    run("rm", "-r", lab.scratch / stray)
    members, lab.members = lab.members, f"{stray}=http://{lab.address[stray]}:2380"
    lab.start(stray)
    lab.members = members
    sleep(4)
    done = lab.ccr("doctor")
    named = done.returncode and f"{lab.url(stray)} is a stray" in done.stdout + done.stderr
    lab.mark.expect("doctor names a stray", named, done.stdout + done.stderr)
    lab.await_protected()
    lab.mark.phase("primary killed", moves=[primary])
    lab.kill(primary)
    come_back(lab)
    others = [member for member in ETCD if member != stray]
    power_cut(lab, "everything but the stray restarts, the other members last", others=others + GATEWAYS)
    lab.heal()
    lab.start(*lab.hosts, *GATEWAYS)
    sleep(3)
    lab.mark.expect("recover refuses a stray", lab.ccr("recover", "--all", "--force", "--yes").returncode)
    lab.restore()
    lab.settle()
    keys = run("etcdctl", "--endpoints", lab.url(stray), "get", "", "--prefix", "--keys-only")
    lab.mark.expect("nothing is written to a stray", not keys.strip(), keys)


def kill_the_primary_if_protected(lab, primary):
    """If `protected` is still claimed, the death must be invisible."""
    if lab.status()[0]["state"] == "protected":
        lab.mark.phase("primary without power while protected", moves=[primary])
        lab.power_off(primary)
        sleep(3)


@scenario(
    ("standby", "witness", "tcp"),
    ("witness", "standby", "tcp"),
    ("standby", "gateway", "tcp"),
    ("gateway", "standby", "tcp"),
    ("witness", "standby", "udp"),
    noise=4096,
)
def large_packets_vanish(lab, source, target, protocol):
    nodes = dict(zip(ROLES, lab.await_protected()), gateway="g1")
    lab.mark.phase(f"{protocol} packets over 1,000 bytes vanish from {source} to {target}")
    ends = f"ip saddr {lab.address[nodes[source]]} ip daddr {lab.address[nodes[target]]}"
    lab.blocks = [f"{ends} ip protocol {protocol} ip length > 1000 drop\n"]
    lab.apply_cuts()
    sleep(PATH_SHOWS_S)
    kill_the_primary_if_protected(lab, nodes["primary"])
    lab.blocks = []
    lab.restore()


@scenario(("standby",), ("witness",), placements=[("h1", "h2", "h3")] * 3, hosts=3)
def replica_sends_thinly(lab, role):
    nodes = dict(zip(ROLES, lab.await_protected()))
    lab.mark.phase(f"the {role}'s host sends at 3 Mbit/s", limit=LONGER_S)
    lab.narrow(nodes[role], "3mbit", "100ms")
    lab.open_one_way(nodes[role], "in")
    sleep(PATH_SHOWS_S)
    for _ in range(10):
        states = [report["state"] for report in lab.status()]
        lab.mark.expect("a thin path is not protected", "protected" not in states, lab.status())
        sleep(0.4)
    lab.widen(nodes[role])


@scenario(hosts=4, placements=EVERY_ORDER[::2])
def no_log_is_read(lab):
    for node in lab.hosts + GATEWAYS:
        lab.mark.phase(f"{node} restarts with a full pipe for a log", moves=[node], drops=[node])
        lab.kill(node)
        lab.stuck_logs.add(node)
        lab.start(node)
        sleep(1)
        lab.await_protected()
    for fault in (lab.kill, lab.power_off):
        primary = lab.await_protected()[0]
        lab.mark.phase("primary lost", moves=[primary])
        fault(primary)
        come_back(lab)


def call_etcd(lab, member, path, **body):
    with urllib.request.urlopen(f"{lab.url(member)}/v3/{path}", json.dumps(body).encode()) as answer:
        return json.load(answer)


@scenario(("CORRUPT",), ("NOSPACE",), hosts=4)
def followers_alarm(lab, alarm):
    primary = lab.await_protected()[0]
    member = next(member for member in ETCD if member != lab.etcd_leader())
    identity = call_etcd(lab, member, "maintenance/status")["header"]["member_id"]
    lab.mark.phase(f"etcd's {alarm} alarm")
    call_etcd(lab, member, "maintenance/alarm", memberID=identity, alarm=alarm, action="ACTIVATE")
    sleep(ETCD_SHOWS_S)
    states = [report["state"] for report in lab.status()]
    lab.mark.expect("an alarm ends protection", "protected" not in states, lab.status())
    lab.mark.phase("primary killed 2 s before it is disarmed", limit=2 + 1 + 4, moves=[primary])
    lab.kill(primary)
    sleep(2)
    call_etcd(lab, member, "maintenance/alarm", memberID=identity, alarm=alarm, action="DEACTIVATE")
    come_back(lab)


def restart_with_clocks(lab, errors):
    power_cut(lab, "the hosts get clocks of their own", LONGER_S)
    for host in lab.hosts:
        lab.set_clock(host, errors.get(host, 0))
    lab.restore()
    lab.settle()


@scenario((3,), (-3,), (DAY_S,), hosts=3, placements=EVERY_ORDER[::2])
def wrong_clock(lab, error):
    """It is wrong at a start, then on each host in turn, and then on one of the last two."""
    restart_with_clocks(lab, {"h1": error})
    lab.mark.phase("each clock is wrong in turn")
    for before, host in itertools.islice(itertools.pairwise(itertools.cycle(lab.hosts)), 7):
        lab.set_clock(before, 0)
        sleep(0.3)
        lab.set_clock(host, error)
        sleep(0.8)
    lab.mark.phase("a host with a right clock is lost", moves=["h1"])
    lab.power_off("h1")
    sleep(4)
    lab.mark.phase("the other right one restarts", limit=LONGER_S, moves="*")
    lab.kill("h3")
    lab.start("h3")
    sleep(8)
    lab.restore()


CROSSED = {"hosts": 4, "placements": [("h1", "h2", "h3")] * 3 + [("h3", "h2", "h1")]}


@scenario(("100ms",), **CROSSED, ahead={"h1": 0.1})
@scenario(("150ms",), **CROSSED, ahead={"h1": 0.15})
@scenario(("days",), **CROSSED, ahead={"h1": 2 * DAY_S, "h3": DAY_S})
def uptimes_differ_by(lab, _):
    """h2 takes over from h1, with another monotonic clock. Meanwhile h3, its witness, must drop h1."""
    lab.mark.phase("h1 without power", moves=["h1"])
    lab.power_off("h1")
    sleep(OUTLAST_S)
    come_back(lab)


@scenario(hosts=4, placements=EVERY_ORDER, ahead={"h1": 0.09, "h2": 0.17, "h3": DAY_S})
def uptimes_differ_in_blips(lab):
    blips(lab, 3)


@scenario((DAY_S,), (-DAY_S,), hosts=3, placements=EVERY_ORDER[::2])
def two_hosts_return_first(lab, error):
    """After a power cut only two hosts come back at first, and one's clock is wrong. The earlier counts."""
    restart_with_clocks(lab, {})
    power_cut(lab, "two of three return")
    lab.mark.demand(lagging="*" if error < 0 else ())
    lab.set_clock("h1", error)
    lab.heal()
    lab.start("h1", "h2")
    sleep(12)
    lab.restore()
    lab.await_protected()
    sleep(2)
    lab.mark.phase("the third has returned")


class Trader:
    def __init__(self, lab, port, name):
        self.lab, self.port, self.name, self.number = lab, port, name, 0

    def send(self, kind, fields=""):
        self.number += 1
        now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
        body = f"35={kind}|49={self.name}|56=TIDEWATER|34={self.number}|52={now}|{fields.format(now=now)}"
        text = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\1").encode()
        self.link.sendall(text + b"10=%03d\1" % (sum(text) % 256))

    def log_on(self, gateway, more=""):
        self.link = connect(self.lab, gateway, self.port)
        self.send("A", f"98=0|108=30|{more}")

    def order(self, side, quantity):
        self.send("D", f"11={self.name}{self.number}|55=S0|54={side}|60={{now}}|38={quantity}|40=2|44=100|")

    def hear(self):
        """Each message but a TestRequest until a silence, as its type, number and PossDupFlag."""
        text = b""
        self.link.settimeout(OUTLAST_S)
        with contextlib.suppress(socket.timeout):
            while piece := self.link.recv(65536):
                text += piece
        messages = [each.split("\1")[1:-1] for each in text.decode().split("8=FIX.4.4")[1:]]
        fields = [dict(field.split("=", 1) for field in message) for message in messages]
        return [(each["35"], int(each["34"]), each.get("43") == "Y") for each in fields if each["35"] != "1"]


@scenario(hosts=3)
def trader_misses_fills(lab):
    """Three fills come while a trader is away, and then a power cut. It returns through the other gateway."""
    port = max(lab.workloads.values()) + 1
    lab.mark("another guest", name="x")
    lab.must("create", "x", "--memory=256MiB", f"--port={port}", "--", "ccr-matcher", "--open")
    lab.workloads["x"] = port
    seller, buyer = Trader(lab, port, "A"), Trader(lab, port, "B")
    seller.log_on("g1")
    seller.order(side=2, quantity=30)
    lab.mark.expect("an order rests", (heard := seller.hear()) == [("A", 1, False), ("8", 2, False)], heard)
    seller.link.close()
    buyer.log_on("g2")
    for _ in range(3):
        buyer.order(side=1, quantity=10)
    buyer.hear()
    survive_a_power_cut(lab)
    seller.log_on("g2", "789=3|")
    wanted = [("A", 6, False), ("8", 3, True), ("8", 4, True), ("8", 5, True), ("4", 6, True)]
    lab.mark.expect("missed fills are sent again", (heard := seller.hear()) == wanted, heard)
    lab.must("delete", "x", "--yes")
    del lab.workloads["x"]
