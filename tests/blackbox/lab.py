"""A cluster on one machine, and the faults that can be done to it.

Each node has a network namespace, and each host a file system of its own on a loop device. The caller must be
root, in network, mount and process namespaces of its own: their end removes everything.
"""

import contextlib
import fcntl
import ipaddress
import json
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from console import Console
from record import ETCD

GATEWAYS = ["g1", "g2"]
HOST_PORT = 7000
FIRST_ADDRESS = 100  # of the workloads', within the subnet
NOTARIES = 5  # hosts with no other role make up this number, as the manual asks
FAKETIME = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0xC0045877, 0xC0045878, 0x8004587D, 2


def run(*words, text=None):
    return subprocess.run(
        list(map(str, words)), input=text, text=True, check=True, stdout=subprocess.PIPE
    ).stdout


def ip(words):
    run("ip", *words.split())


class Lab(Console):
    def __init__(self, options, out, scratch, host_count, programs, flags, head_starts, log_limit):
        super().__init__(options.programs / "ccr", out, options.patience)
        self.options, self.scratch, self.flags, self.log_limit = options, scratch, flags, log_limit
        self.hosts = [f"h{number + 1}" for number in range(host_count)]
        lacking = NOTARIES - host_count if programs != options.refused else 0
        self.notaries = [f"n{number + 1}" for number in range(lacking)]
        self.nodes = ETCD + self.hosts + GATEWAYS + self.notaries
        self.address = {node: str(options.subnet[2 + index]) for index, node in enumerate(self.nodes)}
        self.programs = dict.fromkeys(self.nodes, programs)
        self.members = ",".join(f"{node}=http://{self.address[node]}:2380" for node in ETCD)
        self.names, self.ports = {}, {}  # where they are not the usual ones
        self.head_starts = head_starts  # of hosts' monotonic clocks, in seconds
        self.stuck_logs = set()
        self.processes = {}
        self.cuts = set()
        self.blocks = []
        self.frozen = set()
        self.unpowered = set()
        self.dark = set()  # by address, the machines whose kernels must not answer for them
        self.shapes = {}
        self.markers = {}
        (scratch / "secret").touch(0o600)
        (scratch / "secret").write_bytes(os.urandom(32))
        os.environ["CCR_SECRET_FILE"] = str(scratch / "secret")
        os.environ["CCR_ETCD"] = ",".join(map(self.url, ETCD))

        self.wire()
        for host in self.hosts + self.notaries:
            (scratch / host).mkdir()
            self.format_disk(host)
            self.mount(host)
        self.start(*self.nodes)
        self.await_nodes()

    def url(self, member):
        return f"http://{self.address[member]}:2379"

    def workload_address(self, number):
        subnet = self.options.subnet
        return ipaddress.ip_interface((subnet[FIRST_ADDRESS + number], subnet.prefixlen))

    def await_nodes(self):
        deadline = time.time() + self.patience
        while time.time() < deadline:
            seen = json.loads(self.ccr("status", "--json", "--hosts").stdout or "{}")
            daemons = self.hosts + GATEWAYS + self.notaries
            if len(seen.get("hosts", []) + seen.get("gateways", [])) == len(daemons):
                return
            time.sleep(0.1)
        raise RuntimeError("not every node has registered")

    # Processes

    def command(self, node):
        address, data = self.address[node], self.scratch / node
        if node in ETCD:
            clients = [f"--{flag}-client-urls={self.url(node)}" for flag in ("listen", "advertise")]
            timing = ["--heartbeat-interval=20", "--election-timeout=150", "--pre-vote"]
            return [
                "etcd",
                *self.member(node),
                f"--listen-peer-urls=http://{address}:2380",
                *clients,
                *timing,
            ]
        ccr = self.programs[node] / "ccr"
        if node in GATEWAYS:
            return [ccr, "gateway", f"--name={node}", f"--bind={address}"]
        return [
            *self.head_start_of(node),
            *self.clock_of(node),
            ccr,
            "host",
            f"--name={self.names.get(node, node)}",
            f"--listen={address}:{self.ports.get(node, HOST_PORT)}",
            f"--data={data}/ccr",
            "--roles=notary" if node in self.notaries else f"--log-limit={self.log_limit}",
            *(["--client-device=eth0"] if self.options.by_address and node in self.hosts else []),
            *self.flags.get(node, []),
        ]

    def start(self, *nodes):
        for node in nodes:
            self.mark("up", node=node)
            if node in self.unpowered:
                self.power_on(node)
            words = ["nsenter", f"--net=/run/netns/{node}", *self.command(node)]
            with self.open_log(node) as log:
                self.processes[node] = subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True)

    def open_log(self, node):
        if node not in self.stuck_logs:
            return open(self.out / f"{node}.log", "a")
        _, pipe = os.pipe()  # the other end stays open, and unread
        os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        return open(pipe, "a")

    def set_clock(self, host, error):
        """In seconds. The host must have been started after the first call."""
        (self.scratch / "clock").write_text(f"{error:+}\n")
        (self.scratch / "clock").rename(self.scratch / f"{host}.clock")

    def clock_of(self, host):
        path = self.scratch / f"{host}.clock"
        flags = [f"TIMESTAMP_FILE={path}", "NO_CACHE=1", "DONT_FAKE_MONOTONIC=1", "FORCE_MONOTONIC_FIX=0"]
        words = ["env", f"LD_PRELOAD={FAKETIME}", *(f"FAKETIME_{flag}" for flag in flags)]
        return words if path.exists() else []

    def head_start_of(self, host):
        script = Path(__file__).with_name("uptime.py")
        return [sys.executable, script, str(self.head_starts[host])] if host in self.head_starts else []

    def halt(self, nodes, number):
        for node in nodes:
            os.killpg(self.processes[node].pid, number)
        for node in nodes:
            self.mark("down", node=node)

    def kill(self, *nodes):
        self.halt(nodes, signal.SIGKILL)
        self.frozen -= set(nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def stop(self, node):
        self.processes[node].terminate()
        self.processes.pop(node).wait(self.patience)
        self.mark("down", node=node)

    def freeze(self, *nodes):
        self.frozen |= set(nodes)
        self.halt(nodes, signal.SIGSTOP)

    def wake(self, *nodes):
        for node in nodes:
            self.frozen.remove(node)
            self.mark("up", node=node)
            os.killpg(self.processes[node].pid, signal.SIGCONT)

    def power_off(self, *nodes, silent=True):
        """Kills the nodes, and drops what the hosts among them have not synced. `restore` undoes it."""
        machines = set(nodes) & set(self.hosts if self.options.by_address else [])
        if silent:
            self.dark |= machines
            self.isolate(*nodes)
        self.freeze(*nodes)
        for host in set(nodes) & set(self.hosts + self.notaries):
            # A new file each time: ext4 writes a rewritten one out as it is closed.
            self.markers[host] = self.scratch / host / f"unsynced-{time.time_ns()}"
            self.markers[host].write_text("kept")
            self.stop_disk(host)
            self.unpowered.add(host)
        self.kill(*nodes)
        if machines - self.dark:
            self.dark |= machines
            self.apply_cuts()

    def power_on(self, host):
        self.unpowered.remove(host)
        if host in self.dark:
            self.boot(host)
        self.remount(host)
        unsynced = self.markers[host]
        kept = unsynced.exists() and unsynced.read_text() == "kept"
        self.mark.expect("a power cut drops unsynced writes", not kept, host)

    def restore(self):
        """Heals the network, and wakes or starts every node."""
        self.heal()
        self.wake(*self.frozen)
        self.start(*(node for node in self.nodes if node not in self.processes))

    def kill_guests(self, host):
        for children in Path(f"/proc/{self.processes[host].pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                os.kill(int(pid), signal.SIGKILL)
                self.mark("guest killed", node=host)

    def flip_memory(self, host, byte=b"\1"):
        """Changes a bit at the far end of the heap of the host's one guest."""
        for descriptor in Path(f"/proc/{self.processes[host].pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # sockets come and go
                if "ccr-image" in os.readlink(descriptor):
                    with open(descriptor, "r+b", buffering=0) as image:
                        return os.pwrite(image.fileno(), byte, descriptor.stat().st_size - 1)
        raise RuntimeError(f"{host} has no image")

    def process_figure(self, node, name):
        with open(f"/proc/{self.processes[node].pid}/status") as file:
            return next(int(line.split()[1]) for line in file if line.startswith(name))

    def peak_memory_mib(self, node):
        return self.process_figure(node, "VmHWM") // 1024

    # The network. Clients and commands sit on the switch, and no cut affects them. So a primary that is cut
    # off can still talk to the clients of its address.

    def wire(self):
        subnet = self.options.subnet
        run("mount", "-t", "tmpfs", "none", "/run")
        ip("link set lo up")
        ip("link add name switch address 02:00:00:00:00:01 up type bridge")
        ip(f"address add {subnet[1]}/{subnet.prefixlen} dev switch")
        for node in self.address:
            self.plug_in(node)

    def plug_in(self, node):
        address = self.address[node]
        mac = b"\2\0" + ipaddress.ip_address(address).packed
        ip(f"netns add {node}")
        ip(f"link add name to-{node} up master switch type veth peer name eth0 netns {node}")
        ip(f"-n {node} link set lo up")
        ip(f"-n {node} link set eth0 address {mac.hex(':')} up")
        ip(f"-n {node} address add {address}/{self.options.subnet.prefixlen} dev eth0")

    def boot(self, host):
        """Its kernel forgets its sockets, filters and routes."""
        ip(f"link delete to-{host}")
        ip(f"netns delete {host}")
        self.plug_in(host)
        if host in self.shapes:
            self.shape(host, "replace", *self.shapes[host])
        self.dark.remove(host)
        self.apply_cuts()

    def apply_cuts(self):
        rules = "".join(f"ip saddr {self.address[a]} ip daddr {self.address[b]} drop\n" for a, b in self.cuts)
        rules += "".join(self.blocks)
        if self.options.by_address:
            rules += "".join(f"iifname to-{a} oifname to-{b} ether type != arp drop\n" for a, b in self.cuts)
        hooks = {"forward": rules}
        for hook, side in (("prerouting", "iifname"), ("postrouting", "oifname")):
            hooks[hook] = "".join(f"{side} to-{host} drop\n" for host in self.dark)
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{text}}}\n" for hook, text in hooks.items()
        )
        run("nft", "-f", "-", text=f"flush ruleset bridge\ntable bridge cuts {{\n{chains}}}\n")

    def cut(self, senders, receivers, both_ways=True):
        self.cuts |= {(a, b) for a in senders for b in receivers if a != b}
        if both_ways:
            self.cuts |= {(b, a) for a in senders for b in receivers if a != b}
        self.apply_cuts()
        self.mark("cut", senders=list(senders), receivers=list(receivers), both_ways=both_ways)

    def isolate(self, *nodes):
        self.cut(nodes, self.nodes)
        for node in nodes:
            self.mark("down", node=node)

    def heal(self):
        for node in {sender for sender, _ in self.cuts} & set(self.processes) - self.frozen:
            self.mark("up", node=node)
        self.cuts.clear()
        self.apply_cuts()

    @contextlib.contextmanager
    def blocked(self, protocol, nodes):
        """Drops all of one protocol between these nodes and any other."""
        addresses = ", ".join(self.address[node] for node in nodes)
        self.blocks = [f"ip protocol {protocol} ip {end}addr {{ {addresses} }} drop\n" for end in "sd"]
        self.apply_cuts()
        self.mark("blocked", protocol=protocol, nodes=list(nodes))
        try:
            yield
        finally:
            self.blocks = []
            self.apply_cuts()

    @contextlib.contextmanager
    def refused(self, sender, receiver):
        """The receiver's machine answers each of the sender's TCP packets with a reset."""
        rule = f"ip saddr {self.address[sender]} meta l4proto tcp reject with tcp reset"
        nft = ["nsenter", f"--net=/run/netns/{receiver}", "nft"]
        run(*nft, f"table ip wall {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
        self.mark("cut", senders=[sender], receivers=[receiver], both_ways=True)
        try:
            yield
        finally:
            run(*nft, "delete table ip wall")
            self.mark("up", node=sender)

    @contextlib.contextmanager
    def spoilt_links(self, one_in):
        """Changes a byte in some packets of the hosts' links. No checksum is tested on these devices."""
        some = f"meta length > 200 numgen random mod {one_in} 0 @th,800,8 set 0x55"
        self.blocks = [f"tcp {end}port {HOST_PORT} {some}\n" for end in "sd"]
        self.apply_cuts()
        yield
        self.blocks = []
        self.apply_cuts()

    def shape(self, node, verb, *how):
        self.shapes = {key: each for key, each in {**self.shapes, node: how}.items() if each}
        run("tc", "qdisc", verb, "dev", f"to-{node}", "root", *how)
        run("tc", "-n", node, "qdisc", verb, "dev", "eth0", "root", *how)

    def narrow(self, node, rate, queue="20ms"):
        self.shape(node, "replace", "tbf", "rate", rate, "burst", "32kb", "latency", queue)

    def widen(self, node):
        self.shape(node, "delete")

    def open_one_way(self, node, direction):
        """Makes a narrow link wide for what goes `in` to the node, or `out` of it."""
        space, device = ([], f"to-{node}") if direction == "in" else (["-n", node], "eth0")
        run("tc", *space, "qdisc", "replace", "dev", device, "root", "pfifo", "limit", 10000)

    # Disks

    def image(self, host):
        return self.scratch / f"{host}.img"

    def format_disk(self, host):
        self.image(host).unlink(missing_ok=True)
        run("truncate", "--size=2G", self.image(host))
        run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init=1", self.image(host))

    def mount(self, host):
        run("mount", "-o", "loop,noinit_itable", self.image(host), self.scratch / host)

    def unmount(self, host):
        deadline = time.time() + self.patience
        while subprocess.call(["umount", self.scratch / host], stderr=subprocess.DEVNULL):
            if time.time() > deadline:
                raise RuntimeError(f"the disk of {host} is still in use")
            time.sleep(0.05)

    def remount(self, host):
        self.unmount(host)
        self.mount(host)

    def stop_disk(self, host):
        """It drops what was not synced, and fails every call until it is mounted again."""
        self.control_disk(host, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)

    @contextlib.contextmanager
    def stand_ins(self, *hosts):
        """Meanwhile those hosts, which are off, run drained on empty folders."""
        endpoint = f"--endpoints={self.url(ETCD[0])}"
        for host in hosts:
            (self.scratch / host / "ccr").rename(self.scratch / host / "aside")
        self.start(*hosts)
        time.sleep(2)
        for host in hosts:
            self.etcdctl(endpoint, "put", f"/ccr/draining/{host}", '{"format":1,"value":true}')
        yield
        self.kill(*hosts)
        for host in hosts:
            run("rm", "-r", self.scratch / host / "ccr")
            (self.scratch / host / "aside").rename(self.scratch / host / "ccr")
            self.etcdctl(endpoint, "del", f"/ccr/draining/{host}")

    def wipe(self, host):
        self.unmount(host)
        self.format_disk(host)
        self.mount(host)

    def copy_disk(self, host, name):
        with self.stalled_disk(host):
            run("cp", "--sparse=always", self.image(host), self.scratch / name)

    def swap_disk(self, host, name):
        """Exchanges a stopped host's disk with the one kept under that name."""
        self.unmount(host)
        self.image(host).rename(self.scratch / "swapped")
        (self.scratch / name).rename(self.image(host))
        (self.scratch / "swapped").rename(self.scratch / name)
        self.mount(host)

    def control_disk(self, host, request, argument=0):
        if not os.path.ismount(self.scratch / host):
            raise RuntimeError(f"{host} has no file system of its own")
        folder = os.open(self.scratch / host, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)

    @contextlib.contextmanager
    def stalled_disk(self, host):
        self.control_disk(host, FIFREEZE)
        try:
            yield
        finally:
            self.control_disk(host, FITHAW)

    @contextlib.contextmanager
    def full_disk(self, host):
        filler = self.scratch / host / "filler"
        with open(filler, "wb") as file:
            for size in (1 << 26, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
        yield
        filler.unlink()

    # etcd

    def member(self, node):
        return [
            f"--name={node}",
            f"--data-dir={self.scratch / node}",
            f"--initial-cluster={self.members}",
            f"--initial-advertise-peer-urls=http://{self.address[node]}:2380",
        ]

    def etcd_leader(self):
        members = json.loads(
            run("etcdctl", "--endpoints", os.environ["CCR_ETCD"], "endpoint", "status", "-wjson")
        )
        return next(
            name
            for name in ETCD
            for each in members
            if each["Endpoint"] == self.url(name)
            and each["Status"]["leader"] == each["Status"]["header"]["member_id"]
        )

    def etcdctl(self, *words):
        with open(self.out / "etcdctl.log", "a") as log:
            subprocess.run(["etcdctl", *map(str, words)], check=True, stdout=log, stderr=log)

    def back_up_etcd(self):
        self.etcdctl("--endpoints", self.url(ETCD[0]), "snapshot", "save", self.scratch / "backup")

    def replace_etcd(self, from_backup):
        self.kill(*ETCD)
        for node in ETCD:
            run("rm", "-r", self.scratch / node)
            if from_backup:
                self.etcdctl("snapshot", "restore", self.scratch / "backup", *self.member(node))
        self.start(*ETCD)

    def copy_etcd_folders(self):
        self.freeze(*ETCD)
        for node in ETCD:
            run("cp", "-a", "--sparse=always", self.scratch / node, self.scratch / f"{node}.old")
        self.wake(*ETCD)

    def roll_etcd_back(self):
        """Unlike the restore of a snapshot, this leaves no trace."""
        self.kill(*ETCD)
        for node in ETCD:
            run("rm", "-r", self.scratch / node)
            (self.scratch / f"{node}.old").rename(self.scratch / node)
        self.start(*ETCD)
