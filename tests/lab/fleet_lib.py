"""A fleet as in docs/deployment.md, on loopback addresses, on top of lab.py. Needs root.

Three etcd members, with the documented settings, have the first of the script's cores to themselves (a
quarter of them). Rack `a` has the hosts a1 to aN, the standby host `as` and the gateway `ga`. Each host has a
tmpfs. Workload `wa3` starts on a3."""
import base64
import json
import os
import random
import re
import selectors
import socket
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from lab import BIN, now, say, until


CORES = sorted(os.sched_getaffinity(0))
ETCD_CORES, OTHER_CORES = CORES[: max(1, len(CORES) // 4)], CORES[max(1, len(CORES) // 4):]
URLS = [f"http://127.0.0.1:{2379 + 2 * n}" for n in range(3)]


def b64(text):
    return base64.b64encode(text.encode()).decode()


def cpu_seconds(pid):
    return time.clock_gettime((~pid << 3) | 2)


class Quota:
    """Holds processes to a share of a core, in periods so short that they are slow, and never silent."""

    def __init__(self, name, pids, period_us=10000):
        self.v1, self.period = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists(), period_us
        self.home = Path("/sys/fs/cgroup/cpu" if self.v1 else "/sys/fs/cgroup")
        self.dir = self.home / f"ccr-repro-{os.getpid()}-{name}"
        self.dir.mkdir()
        for pid in pids:
            self.add(pid)

    def add(self, pid):
        (self.dir / "cgroup.procs").write_text(str(pid))

    def set(self, cores):
        if not self.v1:
            return (self.dir / "cpu.max").write_text(
                f"{int(cores * self.period) if cores else 'max'} {self.period}"
            )
        (self.dir / "cpu.cfs_period_us").write_text(str(self.period))
        (self.dir / "cpu.cfs_quota_us").write_text(str(int(cores * self.period) if cores else -1))

    def close(self):
        for _ in range(50):
            with suppress(OSError):
                return self.dir.rmdir()
            time.sleep(0.1)


class Clients(threading.Thread):
    """One connection to each workload, which counts with INCR."""

    def __init__(self, addresses, pace):
        super().__init__(daemon=True)
        self.pace, self.selector, self.errors = pace, selectors.DefaultSelector(), {}
        self.sent, self.last, self.gap, self.answered, self.due, self.sockets = {}, {}, {}, {}, {}, {}
        for name, address in addresses.items():
            one = self.sockets[name] = socket.create_connection(address, 10)
            self.selector.register(one, selectors.EVENT_READ, name)
            self.due[name], self.gap[name], self.answered[name] = now() + random.random() * pace, 0, 0
        self.start()

    def run(self):
        while True:
            for name in [name for name, due in self.due.items() if due <= now()]:
                del self.due[name]
                self.sent[name] = now()
                with suppress(OSError):
                    self.sockets[name].sendall(b"*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n")
            for key, _ in self.selector.select(0.02):
                name, reply = key.data, b""
                with suppress(OSError):
                    reply = key.fileobj.recv(100)
                sent = self.sent.pop(name, now())
                self.gap[name] = max(self.gap[name], now() - sent)
                if reply != b":%d\r\n" % (self.last.get(name, 0) + 1):
                    self.errors[name] = f"{reply} after {self.last.get(name)}"
                    self.selector.unregister(key.fileobj)
                    self.due.pop(name, None)
                    continue
                self.last[name], self.answered[name], self.due[name] = (
                    self.last.get(name, 0) + 1,
                    sent,
                    now() + self.pace,
                )

    def unserved_since(self, moment):
        """Those that have had no answer to a request sent after that moment."""
        return [name for name, sent in self.answered.items() if sent < moment and name not in self.errors]

    def waiting(self, seconds):
        return [name for name, sent in list(self.sent.items()) if now() - sent > seconds]

    def worst(self):
        """Each one's longest wait since the last call."""
        waits = {name: max(gap, now() - self.sent.get(name, now())) for name, gap in self.gap.items()}
        self.gap = dict.fromkeys(self.gap, 0)
        return waits


class Fleet:
    def __init__(
        self,
        lab,
        racks="abc",
        guests=19,
        spares=1,
        spare_standby=False,
        flags=("--overcommit",),
        standby_flags=None,
        etcd_flags=(),
        before=lambda name: (),
    ):
        self.lab, self.racks, self.guests, self.ports, self.hosts, self.quotas, self.before = (
            lab,
            racks,
            guests,
            {},
            [],
            [],
            before,
        )
        close = lab.close
        lab.close = lambda: [close(), [one.close() for one in self.quotas]]
        (lab.dir / "c").mkdir()
        (lab.dir / "secret").write_bytes(os.urandom(32))
        (lab.dir / "secret").chmod(0o600)
        lab.env.update(CCR_ETCD=",".join(URLS), CCR_SECRET_FILE=str(lab.dir / "secret"))
        os.sched_setaffinity(0, ETCD_CORES)
        peers = [f"http://127.0.0.1:{2380 + 2 * n}" for n in range(3)]
        self.etcd = [f"etcd{n}" for n in range(3)]
        for name, url, peer in zip(self.etcd, URLS, peers):
            lab.processes[name] = {
                "pid": 0,
                "argv": [
                    "etcd",
                    "--name",
                    name,
                    "--data-dir",
                    lab.dir / name,
                    "--listen-client-urls",
                    url,
                    "--advertise-client-urls",
                    url,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    ",".join(map("=".join, zip(self.etcd, peers))),
                    "--heartbeat-interval",
                    20,
                    "--election-timeout",
                    150,
                    "--pre-vote",
                    "--auto-compaction-retention",
                    "5m",
                    *etcd_flags,
                ],
            }
            lab.start(name)
        os.sched_setaffinity(0, OTHER_CORES)
        for rack in racks:
            for n in range(1, guests + spares + 1):
                self.add_host(f"{rack}{n}", rack, n, "primary,witness", flags)
            self.add_host(f"{rack}s", rack, 100, "standby", standby_flags or flags)
            self.add(f"g{rack}", ["gateway", "--bind", self.ip(rack, 200), "--rack", rack])
        if spare_standby:
            self.add_host("zs", "z", 100, "standby", standby_flags or flags)
        assert until(lambda: len(self.stored("/ccr/hosts/")) == len(self.hosts), 60), lab.log(self.hosts[0])

    def ip(self, rack, n):
        return f"127.9.{ord(rack) - 96}.{n}"

    def add_host(self, name, rack, n, roles, flags):
        self.lab.data(name).mkdir()
        self.lab.mount(self.lab.data(name), "8G")
        self.add(
            name,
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
                *flags,
            ],
        )
        self.hosts.append(name)

    def add(self, name, argv):
        self.lab.processes[name] = {
            "argv": [*self.before(name), BIN / "ccr", *argv, "--name", name],
            "pid": 0,
        }
        self.lab.start(name)
        time.sleep(0.02)

    def pid(self, name):
        return self.lab.processes[name]["pid"]

    def quota(self, name, period_us=10000):
        self.quotas.append(Quota(name, [self.pid(name)], period_us))
        return self.quotas[-1]

    def create(self, memory="16MiB", more=lambda rack, n: {}, parallel=6):
        text = f'[defaults]\nprogram = "ccr-kv"\nmemory = "{memory}"\n'
        for rack in self.racks:
            for n in range(1, self.guests + 1):
                port = self.ports[f"w{rack}{n}"] = 9000 + len(self.ports)
                keys = {"port": port, "primary": f"{rack}{n}", **more(rack, n)}
                text += f"[workloads.w{rack}{n}]\n" + "".join(
                    f"{k} = {json.dumps(v)}\n" for k, v in keys.items()
                )
        (self.lab.dir / "fleet.toml").write_text(text)
        code, said = self.lab.ccr(
            "apply", self.lab.dir / "fleet.toml", "--parallel", parallel, *self.lab.new_cluster(), timeout=90
        )
        assert code == 0, said[-2000:]
        assert self.all_protected(60), self.lab.ccr("status")[1]
        say(f"{len(self.ports)} workloads on {len(self.hosts)} hosts")

    def trade(self, pace=2):
        self.clients = Clients(
            {name: (self.ip(name[1], 200), port) for name, port in self.ports.items()}, pace
        )
        assert until(lambda: not self.clients.unserved_since(1), 20)
        return self.clients

    def json(self, *argv):
        try:
            return json.JSONDecoder().raw_decode(self.lab.ccr(*argv, "--json")[1])[0]
        except ValueError:
            return {}

    def workloads(self):
        return {one["name"]: one for one in self.json("status").get("workloads", [])}

    def all_protected(self, seconds):
        return until(
            lambda: time.sleep(0.9)
            or [one["state"] for one in self.workloads().values()] == ["protected"] * len(self.ports),
            seconds,
        )

    def http(self, path, data=None, member=0):
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(URLS[member] + path, data, 30)
            .read()
            .decode()
        )

    def stored(self, prefix):
        try:
            body = self.http(
                "/v3/kv/range", json.dumps({"key": b64(prefix), "range_end": b64(prefix[:-1] + "0")}).encode()
            )
        except OSError:
            return []
        return [json.loads(base64.b64decode(kv["value"]))["value"] for kv in json.loads(body).get("kvs", [])]

    def records(self):
        return {one["spec"]["name"]: one for one in self.stored("/ccr/workloads/")}

    def etcd_cpu(self):
        return sum(cpu_seconds(self.pid(name)) for name in self.etcd)

    def etcd_totals(self):
        """Calls, elections and core-seconds so far."""
        text = "".join(self.http("/metrics", member=n) for n in range(3))

        def total(name):
            return sum((float(n) for n in re.findall(f"^{name}\\S* (\\S+)$", text, re.M)))

        return (
            total("grpc_server_started_total"),
            total("etcd_server_leader_changes_seen_total") / 3,
            self.etcd_cpu(),
        )

    def etcd_since(self, before):
        return "{:.0f} calls, {:.0f} elections, {:.1f} core-seconds".format(
            *(b - a for a, b in zip(before, self.etcd_totals()))
        )

    def count_in_logs(self, text):
        return sum(
            (self.lab.dir / f"c/{name}.log").read_text(errors="replace").count(text) for name in self.hosts
        )
