"""Many hosts and small stores on one machine. Each process has a loopback address of its own."""

import json
import os
import re
import shutil
import time
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

from harness.control import Control
from harness.etcd import MEMBERS, READY, client_urls, member_command
from harness.fleet.daemons import COMPACTION, apply
from harness.processes import Command, Process, program, run
from harness.sandbox import mount_private_memory
from harness.usage import children

ETCD_PORT = 6000
HOST_PORT = 7000
FIRST_PORT = 9000


def cpu_seconds(pid: int) -> float:
    """Exactly, and with threads that have ended: this is the id of the clock of clock_getcpuclockid(3)."""
    return time.clock_gettime((~pid << 3) | 2)


class Crowd:
    """Hosts and workloads are dealt out to the racks like cards, by their numbers."""

    def __init__(
        self,
        scope: ExitStack,
        binaries: Path,
        data: Path,
        logs: Path,
        hosts: int,
        racks: int,
        tls: bool,
        gateways_per_rack: int = 2,
        like_a_fleet: bool = False,
        etcd_cores: int = 0,
    ) -> None:
        """With `like_a_fleet` each host has a file system to itself, and each rack's last is for standbys."""
        self._scope, self._binaries, self._logs, self._racks = scope, binaries, logs, racks
        self._data = data
        self._primary_hosts = hosts - racks if like_a_fleet else hosts
        self._block = 64 + os.getpid() % 128
        secret = data / "secret"
        secret.touch(0o600)
        secret.write_bytes(os.urandom(32))
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:etcd_cores] or cores)
        self.etcd, urls = self._start_etcd(data, tls)
        os.sched_setaffinity(0, cores[etcd_cores:])
        self.control = Control(program(binaries, "ccr"), urls, secret)
        self.gateways = [
            self._start("gateway", index, f"--bind={self._address(1, index)}")
            for index in range(racks * gateways_per_rack)
        ]
        for index in range(hosts if like_a_fleet else 0):
            mount_private_memory(scope, data / f"host{index}")
        roles = ["--roles=primary,witness"], ["--roles=standby"]
        self.hosts = [
            self._start(
                "host",
                index,
                f"--listen={self._address(10, index)}:{HOST_PORT}",
                f"--data={data}/host{index}",
                "--overcommit",
                *(roles[index >= self._primary_hosts] if like_a_fleet else []),
            )
            for index in range(hosts)
        ]
        scope.callback(self._kill_hosts)
        for host in self.hosts:
            host.wait_for_output("is listening on", timeout=300)  # `ccr status` would only add to the rush
        self.control.wait_for_nodes(hosts, len(self.gateways), timeout=300)

    def create(self, numbers: Iterable[int], places: Mapping[str, str], parallel: int) -> None:
        """`places` has flags of `ccr create`. Without a primary in it, each host has its turn."""
        defaults = {"program": str(program(self._binaries, "ccr-kv")), "memory": "16MiB"}
        workloads: dict[str, dict[str, object]] = {
            f"kv{number:04}": {
                "port": FIRST_PORT + number,
                **({"primary": f"host{number % self._primary_hosts}"} if self._racks > 1 else {}),
                **places,
            }
            for number in numbers
        }
        apply(self._scope, self.control, defaults, workloads, parallel)

    def address_of(self, number: int) -> tuple[str, int]:
        """Of that workload, at one of its rack's gateways."""
        rack = number % self._primary_hosts % self._racks
        turn = number // self._racks % (len(self.gateways) // self._racks)
        return self._address(1, rack + turn * self._racks), FIRST_PORT + number

    def cpu_seconds(self) -> dict[str, float]:
        """So far, by the kind of process. A host's includes its guests'."""
        kinds = {"etcd": self.etcd, "hosts": self.hosts, "gateways": self.gateways}
        return {
            kind: sum(cpu_seconds(pid) for one in processes for pid in [one.pid, *children(one.pid)])
            for kind, processes in kinds.items()
        }

    def count_threads(self) -> int:
        """Of the hosts, the gateways and the guests."""
        daemons = [one.pid for one in self.hosts + self.gateways]
        return sum(len(os.listdir(f"/proc/{pid}/task")) + len(children(pid)) for pid in daemons)

    def count_etcd_calls(self) -> float:
        return self._sum_etcd_metric("grpc_server_started_total")

    def count_etcd_bytes(self) -> float:
        """Of its answers, before JSON."""
        return self._sum_etcd_metric("etcd_network_client_grpc_sent_bytes_total")

    def count_etcd_elections(self) -> float:
        return self._sum_etcd_metric("etcd_server_leader_changes_seen_total") / len(self.etcd)

    def revisions(self, folder: str) -> dict[str, int]:
        """Of each key in that folder of etcd, which must not have TLS."""
        words = ["get", f"/ccr/{folder}/", "--prefix", "--keys-only", "--write-out=json"]
        found = json.loads(run(["etcdctl", f"--endpoints={self.control.etcd}", *words]))
        return {one["key"]: one["mod_revision"] for one in found.get("kvs", [])}

    def count_unlisted(self) -> int:
        """The hosts that have said that they lost etcd, and not yet that they are back."""
        logs = (host.output() for host in self.hosts)
        return sum(log.rfind("cannot stay listed") > log.rfind("listed in etcd again") for log in logs)

    def wipe(self, host: Process) -> None:
        """Kills it, and empties its disk."""
        host.kill()
        shutil.rmtree(self._data / host.name)

    def check(self) -> None:
        for process in [*self.etcd, *self.hosts, *self.gateways]:
            process.check()

    def _sum_etcd_metric(self, name: str) -> float:
        """So far, or 0 with TLS."""
        total = 0.0
        for address in re.findall(r"http://([^,]+)", self.control.etcd):
            with closing(HTTPConnection(address, timeout=10)) as link:
                link.request("GET", "/metrics")
                page = link.getresponse().read().decode()
            total += sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", page, re.MULTILINE)))
        return total

    def _kill_hosts(self) -> None:
        """One by one, each would make the others fail over."""
        for host in self.hosts:
            host.retire()

    def _address(self, first: int, index: int) -> str:
        return f"127.{self._block}.{first + index // 250}.{index % 250 + 1}"

    def _start(self, kind: str, index: int, *flags: str) -> Process:
        name = f"{kind}{index}"
        command = self.control.command(kind, f"--name={name}", f"--rack=r{index % self._racks}", *flags)
        return Process(self._scope, name, command, self._logs)

    def _start_etcd(self, data: Path, tls: bool) -> tuple[list[Process], str]:
        addresses = [self._address(0, 0)] * MEMBERS
        scheme = "https" if tls else "http"
        urls = {url: url.replace("http", scheme) for url in client_urls(addresses, ETCD_PORT)}
        flags = [*COMPACTION, *(self._certify(addresses[0], data) if tls else [])]
        members = []
        for index, (plain, url) in enumerate(urls.items()):
            command = member_command(addresses, ETCD_PORT, index, data)
            words = [str(word).replace(plain, url) for word in command]
            members.append(Process(self._scope, f"etcd{index}", [*words, *flags], self._logs))
        for member in members:
            member.wait_for_output(READY)
        return members, ",".join(urls.values())

    @staticmethod
    def _certify(address: str, data: Path) -> Command:
        """Returns etcd's flags. Every ccr that this process starts will trust the certificate."""
        certificate, key = data / "cert.pem", data / "key.pem"
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split()
        request += ["-subj", "/CN=etcd"]
        run([*request, "-addext", f"subjectAltName=IP:{address}", "-keyout", key, "-out", certificate])
        os.environ["CCR_ETCD_CA"] = str(certificate)
        return [f"--cert-file={certificate}", f"--key-file={key}"]
