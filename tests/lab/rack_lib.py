"""Racks of machines, for the rack-* scripts. Use with `main(scenario, hosts=0)`.

Each host is a network namespace with a disk of its own, on its rack's switch. Host `b2` is in rack b. The
racks' switches hang on a core switch, with etcd, the gateways, the commands and the clients. All share
10.98.0.0/16, unless `routed` gives each rack a subnet."""
import ctypes
import json
import os
import shutil
import time
from contextlib import suppress

from lab import BIN, Kv, now, say, sh, until


CORE = "10.98.0.1"
GATEWAY = {"g1": "10.98.0.2", "g2": "10.98.0.3"}


def ip(*lines, inside=()):
    sh(*inside, "ip", "-batch", "-", input="\n".join(lines) + "\n", check=True)


class Racks:
    def __init__(self, lab, hosts, flags=lambda host: (), gateways=("g1",), routed=False, disk="2G"):
        self.lab, self.flags, self.routed, self.disk, self.inside, self.racks = (
            lab,
            flags,
            routed,
            disk,
            {},
            [],
        )
        (lab.dir / "c").mkdir()
        (lab.dir / "secret").write_bytes(os.urandom(32)), (lab.dir / "secret").chmod(0o600)
        ip(
            "link add core type bridge",
            "link set core address 02:00:00:00:00:01",
            "link set core up",
            *(f"addr add {one}/{24 if routed else 16} dev core" for one in (CORE, *GATEWAY.values())),
        )
        sh("sysctl", "-w", "net.ipv4.ip_forward=1", check=True)
        self.url = f"http://{CORE}:2379"
        lab.env.update(CCR_ETCD=self.url, CCR_SECRET_FILE=str(lab.dir / "secret"))
        lab.processes["etcd"] = {
            "pid": 0,
            "argv": [
                "etcd",
                "--data-dir",
                lab.dir / "etcd",
                "--listen-client-urls",
                self.url,
                "--advertise-client-urls",
                self.url,
                "--heartbeat-interval",
                20,
                "--election-timeout",
                150,
            ],
        }
        lab.start("etcd")
        lab.hosts = []
        for host in hosts.split():
            self.add_host(host)
        for name in gateways:
            lab.processes[name] = {
                "pid": 0,
                "argv": [BIN / "ccr", "gateway", "--name", name, "--bind", GATEWAY[name]],
            }
            lab.start(name)

        def listed():
            return (lambda s: len(s.get("hosts", []) + s.get("gateways", [])))(self.json("status", "--hosts"))

        assert until(lambda: listed() == len(lab.processes) - 1, 60), lab.log(lab.hosts[0])

    def subnet(self, rack):
        return f"10.98.{ord(rack) - 96}"

    def add_host(self, host):
        lab, rack = self.lab, host[0]
        if rack not in self.racks:
            self.racks.append(rack)
            ip(
                f"link add sw-{rack} type bridge",
                f"link set sw-{rack} up",
                f"link add up-{rack} type veth peer name to-{rack}",
                f"link set up-{rack} master sw-{rack} up",
                f"link set to-{rack} up",
                (
                    f"addr add {self.subnet(rack)}.254/24 dev to-{rack}"
                    if self.routed
                    else f"link set to-{rack} master core"
                ),
            )
        address = f"{self.subnet(rack)}.{100 if host[1:] == 's' else host[1:]}"
        pid = lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        inside = self.inside[host] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        ip(f"link add h-{host} type veth peer name eth netns {pid}", f"link set h-{host} master sw-{rack} up")
        ip(
            "link set lo up",
            "link set eth up",
            f"addr add {address}/{24 if self.routed else 16} dev eth",
            *([f"route add default via {self.subnet(rack)}.254"] if self.routed else []),
            inside=inside,
        )
        lab.data(host).mkdir(), lab.mount(lab.data(host), self.disk)
        lab.hosts.append(host)
        lab.processes[host] = {
            "pid": 0,
            "argv": [
                *inside,
                BIN / "ccr",
                "host",
                "--name",
                host,
                "--listen",
                f"{address}:7000",
                "--data",
                lab.data(host),
                "--client-device",
                "eth",
                *self.flags(host),
                "--rack",
                rack,
            ],
        }
        lab.start(host)

    def client_in(self, rack, make, number=50):
        """Calls `make()` on a client's machine in that rack, which is made on first use. Its sockets stay
        there."""
        name = f"{rack}-client"
        if name not in self.inside:
            pid = self.lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
            until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
            self.inside[name] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
            ip(
                f"link add h-{name} type veth peer name eth netns {pid}",
                f"link set h-{name} master sw-{rack} up",
            )
            ip(
                "link set lo up",
                "link set eth up",
                f"addr add {self.subnet(rack)}.{number}/16 dev eth",
                inside=self.inside[name],
            )
        with open(self.inside[name][1][6:]) as there, open("/proc/thread-self/ns/net") as here:
            assert ctypes.CDLL(None).setns(there.fileno(), 0) == 0
            try:
                return make()
            finally:
                ctypes.CDLL(None).setns(here.fileno(), 0)

    def members(self, rack):
        return [host for host in self.lab.hosts if host[0] == rack]

    def cut(self, rack):
        ip(f"link set up-{rack} nomaster")

    def heal(self, rack):
        ip(f"link set up-{rack} master sw-{rack}")

    def unplug(self, host):
        ip(f"link set h-{host} nomaster")

    def plug(self, host):
        ip(f"link set h-{host} master sw-{host[0]}")

    def lose(self, rack):
        """Its power fails: nothing answers, not even with a reset."""
        self.cut(rack), self.lab.kill(*self.members(rack))

    def power(self, rack):
        self.heal(rack), self.lab.start(*self.members(rack))

    def wipe(self, host):
        for entry in self.lab.data(host).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def save_etcd(self):
        sh(
            "etcdctl",
            "--endpoints",
            self.url,
            "snapshot",
            "save",
            self.lab.dir / "etcd.db",
            env={**os.environ, "ETCDCTL_API": "3"},
            check=True,
        )

    def restore_etcd(self):
        self.lab.kill("etcd"), shutil.rmtree(self.lab.dir / "etcd")
        sh(
            "etcdctl",
            "snapshot",
            "restore",
            self.lab.dir / "etcd.db",
            "--data-dir",
            self.lab.dir / "etcd",
            env={**os.environ, "ETCDCTL_API": "3"},
            check=True,
        )
        self.lab.start("etcd")

    def json(self, *argv):
        try:
            return json.JSONDecoder().raw_decode(self.lab.ccr(*argv, "--json")[1])[0]
        except ValueError:
            return {}

    def run(self, *argv, timeout=60):
        began, done = now(), self.lab.ccr(*argv, timeout=timeout)
        say("ccr", *argv, f"-> {done[0]} in {now() - began:.1f} s:", done[1][-700:])
        return done

    def create(self, name, *flags, port=9000, memory="64MiB"):
        code, text = self.run("create", name, "--memory", memory, "--port", port, *flags, "--", "ccr-kv")
        assert code == 0, text

    def brief(self, name="kv"):
        s = self.lab.status(name)
        say(
            name,
            *(
                f"{key}={s.get(key)}"
                for key in ("state", "survives", "primary", "standby", "witnesses", "notaries", "reason")
            ),
        )
        return s


def ask(address, port, *words, seconds=10):
    """The answer on a new connection, in a list, or None."""

    def once():
        with suppress(OSError):
            return [Kv(port, address, 2)(*words)]

    return until(once, seconds) or None
