"""A small fleet as in docs/deployment.md, on top of lab.py. Needs root.

Each rack is a network namespace behind one veth pair, its switch. etcd, the commands and the clients are
outside. Each host has a tmpfs of its own. Rack `a` has the hosts a1 to aN, the standby host `as`, and the
gateways ga1 and ga2. Workload `wa3` starts on a3. A primary host has memory for one guest, and a standby
host for its rack's guests.
"""
import base64
import json
import os
import re
import time
import urllib.request

from lab import BIN, Counter, now, say, sh, until


GUEST_MIB, ETCD = 64, "10.9.0.1"


def b64(text):
    return base64.b64encode(text.encode()).decode()


class Fleet:
    def __init__(
        self, lab, racks="ab", guests=4, spares=1, spare_standby=True, rack_gateways=True, empty_hosts=0
    ):
        self.lab, self.racks, self.guests, self.nets, self.ports, self.clients = (
            lab,
            racks,
            guests,
            {},
            {},
            {},
        )
        self.numbers = {rack: n for n, rack in enumerate([*racks, "spare", "z"], 1)}
        (lab.dir / "c").mkdir()
        sh("ip", "addr", "add", f"{ETCD}/32", "dev", "lo", check=True)
        sh("sysctl", "-w", "net.ipv4.ip_forward=1", check=True)
        (lab.dir / "secret").write_bytes(os.urandom(32))
        (lab.dir / "secret").chmod(0o600)
        lab.env.update(CCR_ETCD=f"http://{ETCD}:2379", CCR_SECRET_FILE=str(lab.dir / "secret"))
        lab.spawn(
            [
                "etcd",
                "--data-dir",
                lab.dir / "etcd",
                "--listen-client-urls",
                lab.env["CCR_ETCD"],
                "--advertise-client-urls",
                lab.env["CCR_ETCD"],
                "--heartbeat-interval",
                20,
                "--election-timeout",
                150,
            ],
            "etcd.log",
        )
        for rack in racks:
            self.add_rack(rack)
            for n in range(1, guests + spares + 1):
                self.add_host(f"{rack}{n}", rack, n, "primary,witness", 1, 3)
            self.add_host(f"{rack}s", rack, 100, "standby", guests, guests)
            for n in (1, 2):
                self.add(
                    f"g{rack}{n}",
                    rack,
                    [
                        "gateway",
                        "--bind",
                        self.ip(rack, 200 + n),
                        *(["--rack", rack] if rack_gateways else []),
                    ],
                )
        if spare_standby:
            self.add_rack("spare")
            self.add_host("ss", "spare", 100, "standby", guests, guests)
        if empty_hosts:
            self.add_rack("z")
            for n in range(1, empty_hosts + 1):
                self.add_host(f"z{n}", "z", n, "primary,witness", 1, 3)

        def listed():
            return (lambda s: len(s.get("hosts", []) + s.get("gateways", [])))(self.json("status", "--hosts"))

        assert until(lambda: listed() == len(lab.processes), 60), lab.log(f"{racks[0]}1")

    def ip(self, rack, n):
        return f"10.9.{self.numbers[rack]}.{n}"

    def add_rack(self, rack):
        pid = self.lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
        until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        inside = self.nets[rack] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        for line in (
            f"link add to-{rack} type veth peer name up0 netns {pid}",
            f"addr add {self.ip(rack, 254)}/24 dev to-{rack}",
            f"link set to-{rack} up",
        ):
            sh("ip", *line.split(), check=True)
        for line in (
            "link set lo up",
            "link set up0 up",
            f"addr add {self.ip(rack, 253)}/24 dev up0",
            f"route add default via {self.ip(rack, 254)}",
        ):
            sh(*inside, "ip", *line.split(), check=True)

    def add_host(self, name, rack, n, roles, guests, witnesses):
        self.lab.data(name).mkdir()
        self.lab.mount(self.lab.data(name), "4G")
        self.add(
            name,
            rack,
            [
                "host",
                "--listen",
                f"{self.ip(rack, n)}:7000",
                "--data",
                self.lab.data(name),
                "--rack",
                rack,
                "--roles",
                roles,
                "--memory",
                f"{guests * GUEST_MIB}MiB",
                "--disk",
                f"{witnesses * 1024}MiB",
            ],
        )

    def add(self, name, rack, argv):
        sh(*self.nets[rack], "ip", "addr", "add", argv[2].split(":")[0] + "/24", "dev", "up0")
        self.lab.processes[name] = {
            "argv": [*self.nets[rack], BIN / "ccr", *argv, "--name", name],
            "pid": 0,
            "rack": rack,
        }
        self.lab.start(name)

    def members(self, rack):
        return [name for name, one in self.lab.processes.items() if one["rack"] == rack]

    def create(self, racks=None, more=lambda rack, n: {}):
        """One `ccr apply`. `more` gives further keys of a workload."""
        text = f'[defaults]\nprogram = "ccr-kv"\nmemory = "{GUEST_MIB}MiB"\n'
        for rack in racks or self.racks:
            for n in range(1, self.guests + 1):
                port = self.ports[f"w{rack}{n}"] = 9000 + len(self.ports)
                keys = {"port": port, "primary": f"{rack}{n}", **more(rack, n)}
                text += f"[workloads.w{rack}{n}]\n" + "".join(
                    f"{k} = {json.dumps(v)}\n" for k, v in keys.items()
                )
        (self.lab.dir / "fleet.toml").write_text(text)
        code, said = self.lab.ccr("apply", self.lab.dir / "fleet.toml", "--parallel", 4, timeout=180)
        assert code == 0, said
        assert self.all_protected(60), self.show()
        say("created", len(self.ports))

    def trade(self, pace=0.2):
        self.clients = {
            name: Counter(port, self.ip(name[1], 201), pace=pace) for name, port in self.ports.items()
        }
        until(lambda: all(one.last for one in self.clients.values()), 20)

    def stalled(self, seconds=5):
        """The workloads whose client has an unanswered request of that age."""
        return [name for name, one in self.clients.items() if now() - (one.sent or now()) > seconds]

    def tally(self):
        errors = {name: one.error for name, one in self.clients.items() if one.error}
        say(
            f"clients: longest wait {max(one.worst() for one in self.clients.values()):.1f} s, waiting"
            f" {self.stalled()}, errors {errors}"
        )

    def json(self, *argv):
        try:
            return json.JSONDecoder().raw_decode(self.lab.ccr(*argv, "--json")[1])[0]
        except ValueError:
            return {}

    def workloads(self):
        return {one["name"]: one for one in self.json("status").get("workloads", [])}

    def states(self):
        return {name: one["state"] for name, one in self.workloads().items()}

    def all_protected(self, seconds):
        return until(
            lambda: time.sleep(0.9) or list(self.states().values()) == ["protected"] * len(self.ports),
            seconds,
        )

    def show(self):
        say("\n" + self.lab.ccr("status")[1])

    def stored(self, prefix):
        """The values under a prefix in etcd, and the bytes of that answer."""
        body = self.http(
            "/v3/kv/range", json.dumps({"key": b64(prefix), "range_end": b64(prefix[:-1] + "0")}).encode()
        )
        return [
            json.loads(base64.b64decode(kv["value"]))["value"] for kv in json.loads(body).get("kvs", [])
        ], len(body)

    def pad(self, total):
        """Lengthens the list of hosts with entries of full ones, which stand for other racks. They
        borrow the real hosts' addresses."""
        hosts = self.stored("/ccr/hosts/")[0]
        model = next(one for one in hosts if one["name"] == "a1")
        for n in range(total - len(hosts)):
            host = {
                **model,
                "name": f"other{n}",
                "rack": f"r{n // 21}",
                "address": hosts[n % len(hosts)]["address"],
                "primaries": 0,
                "witnesses": 0,
                "disk": model["disk"] ^ (n + 1),
                "device": f"{model['device']}{n}",
                "disk_used": model["disk_capacity"],
                "memory_used": model["memory_capacity"],
            }
            value = json.dumps({"format": 1, "order": "", "value": host}, separators=(",", ":"))
            self.http(
                "/v3/kv/put", json.dumps({"key": b64(f"/ccr/hosts/other{n}"), "value": b64(value)}).encode()
            )

    def notaries(self):
        return {
            one["spec"]["name"]: [n["host"] for n in one["notaries"]]
            for one in self.stored("/ccr/workloads/")[0]
        }

    def http(self, path, data=None):
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(self.lab.env["CCR_ETCD"] + path, data, 10)
            .read()
            .decode()
        )

    def etcd_counts(self):
        """Calls, and the bytes of their answers before base64 and JSON."""
        text = self.http("/metrics")

        def total(name):
            return sum((float(n) for n in re.findall(f"^{name}\\S* (\\S+)$", text, re.M)))

        return total("grpc_server_started_total"), total("etcd_network_client_grpc_sent_bytes_total")

    def etcd_rate(self, what, seconds=10):
        before = self.etcd_counts()
        time.sleep(seconds)
        calls, sent = ((b - a) / seconds for a, b in zip(before, self.etcd_counts()))
        say(f"etcd, {what}: {calls:.0f} calls and {sent / 1000:.0f} kB a second")
        return calls, sent

    def cut(self, rack, only=None):
        """Drops what enters or leaves the rack, or only its traffic with one address."""
        net, rules = self.ip(rack, 0) + "/24", ""
        for chain in ("input", "forward", "output"):
            rules += f"chain {chain} {{ type filter hook {chain} priority 0;\n"
            for near, far in (("saddr", "daddr"), ("daddr", "saddr")):
                rules += f"ip {near} {net} {f'ip {far} {only}' if only else ''} drop\n"
            rules += "}\n"
        sh("nft", "-f", "-", input=f"table ip cut {{\n{rules}}}\n", check=True)

    def heal(self):
        sh("nft", "delete", "table", "ip", "cut", check=True)
