"""What bench/rack measures: a protected rack on one machine, or the same matchers with no replication."""

import itertools
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from harness.control import Control, Workload
from harness.etcd import MEMBERS, Etcd
from harness.modelled_disk import ModelledDisk
from harness.monitor import Sample
from harness.network import Link, Namespace, Segment, ip_of
from harness.options import Options, WriterGroup, split_all
from harness.processes import Command, Process, program, run
from harness.room import sized_disk_bytes
from harness.sandbox import make_mounts_private, mount_sized_disk
from harness.scope import progress, temporary_directory
from harness.usage import usage_by_pid

T = TypeVar("T")

# The namespaces are this run's own, so these never clash with anything.
NEAR_ADDRESS = "10.91.0.1"
FAR_ADDRESS = "10.91.0.2"
MACHINES_SUBNET = "10.91.1"
ETCD_PORT = 6000
FIRST_HOST_PORT = 7000
FIRST_MATCHER_PORT = 9000
FIRST_WRITER_PORT = 12000

START_SECONDS = 600
NOTARIES = 5
FIRST_MATCHERS_HOSTS = ("host0", "host1", "standby")  # with its witnesses, also after a failover


def matcher_name(options: Options) -> str:
    # A build from before there was a pass has only the one matcher.
    wanted = options.stores != "plain" and (options.bin / "ccr-cc").exists()
    return "ccr-matcher-uninstrumented" if wanted else "ccr-matcher"


def matchers(options: Options, name: str) -> list[Workload]:
    def matcher(index: int) -> Workload:
        flags = [
            "--open",
            f"--prefill={index == 0 and options.first_resident or options.resident}",
            f"--stores={'declared' if options.stores == 'declared' else 'plain'}",
            f"--seed={options.seed + index}",
        ]
        command = [program(options.bin, name), *flags]
        return Workload(f"matcher{index}", FIRST_MATCHER_PORT + index, options.memory, command)

    return [matcher(index) for index in range(options.guests)]


def writers(options: Options) -> list[Workload]:
    def writer(index: int, group: WriterGroup) -> Workload:
        name = "ccr-writer-sqlite" if group.kind.startswith("sqlite") else "ccr-writer"
        flags = [f"--kind={group.kind}", f"--rate={group.rate}", f"--resident={options.resident}"]
        command = [program(options.bin, name), *flags, f"--seed={options.seed + index}"]
        command += ["--await-client"] * options.writers_start_with_load
        return Workload(f"{group.kind}{index}", FIRST_WRITER_PORT + index, options.memory, command)

    groups = [group for group in options.writers for _ in range(group.count)]
    return [writer(index, group) for index, group in enumerate(groups)]


def in_parallel(action: Callable[[T], None], items: Iterable[T], at_once: int = 32) -> None:
    # Not waiting on the way out lets a failure or a signal take the cluster down, which ends the rest.
    pool = ThreadPoolExecutor(max_workers=at_once)
    try:
        list(pool.map(action, items))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


class Bench:
    """Workloads that clients reach from the namespace `clients`, at addresses_of() them."""

    def __init__(self, scope: ExitStack, options: Options, logs: Path) -> None:
        self.near = Namespace(scope, "near", NEAR_ADDRESS, logs)
        self.clients = self.near
        self.gateways = ["127.0.0.1"]
        self.segment: Segment | None = None  # with no gateways, each workload has an address there
        if not options.gateways:
            self.clients = Namespace(scope, "clients", Segment.CLIENT_ADDRESS, logs)
            self.segment = Segment(self.clients.enter)
        self.machines: dict[str, Namespace] = {}  # there, by the name of the process that has it to itself
        self.matchers: list[Workload] = []
        self.writers: list[Workload] = []
        self.processes: dict[str, list[Process]] = defaultdict(list)  # by role
        self._scope = scope
        self._logs = logs

    @property
    def workloads(self) -> list[Workload]:
        return self.matchers + self.writers

    def own_address(self, workload: Workload) -> str:
        return Segment.address(self.workloads.index(workload))

    def addresses_of(self, workloads: list[Workload]) -> list[str]:
        """One for each, or else the gateways'."""
        return [ip_of(self.own_address(each)) for each in workloads] if self.segment else self.gateways

    def pids(self, clients: dict[str, list[Process]]) -> dict[str, list[int]]:
        return {role: [each.pid for each in group] for role, group in (self.processes | clients).items()}

    def sample(self, clients: dict[str, list[Process]]) -> Sample:
        return Sample(time.time(), usage_by_pid(self.pids(clients)))

    def check_processes(self) -> None:
        for process in itertools.chain(*self.processes.values()):
            process.check()

    def _add_machine(self, name: str, segment: Segment) -> Namespace:
        address = f"{MACHINES_SUBNET}.{len(self.machines) + 1}"
        machine = self.machines[name] = Namespace(self._scope, name, address, self._logs)
        segment.join(machine)
        return machine

    def _start(self, role: str, name: str, command: Command) -> Process:
        self.processes[role].append(Process(self._scope, name, command, self._logs))
        return self.processes[role][-1]


class Floor(Bench):
    def __init__(self, scope: ExitStack, options: Options, logs: Path) -> None:
        super().__init__(scope, options, logs)
        self.matchers = matchers(options, "ccr-matcher-floor")
        for matcher in self.matchers:
            runner, *flags = matcher.command
            machine = self.near
            if self.segment:
                machine = self._add_machine(matcher.name, self.segment)
                machine.run(f"ip address add {self.own_address(matcher)} dev {Segment.DEVICE}")
            listen = f"{self.addresses_of([matcher])[0]}:{matcher.port}"
            self._start("matcher", matcher.name, [*machine.enter, runner, "--listen", listen, *flags])
        for matcher, process in zip(self.matchers, self.processes["matcher"]):
            process.wait_for_listener(self.addresses_of([matcher])[0], matcher.port, START_SECONDS)


class Rack(Bench):
    """Primaries, etcd and gateways are near. The standby and its spare are far, behind the link.

    With addresses, each host has a namespace of its own on its side. With gateways, a side's hosts share one.
    """

    def __init__(self, scope: ExitStack, options: Options, logs: Path) -> None:
        super().__init__(scope, options, logs)
        self.matchers = matchers(options, matcher_name(options))
        self.writers = writers(options)
        self.hosts: dict[str, Process] = {}
        self.disks: dict[str, Path] = {}  # by host, with --sized-disks
        self.modelled_disks: dict[str, ModelledDisk] = {}  # likewise, with --sync-ms
        self._options = options
        self._ccr = program(options.bin, "ccr")
        self._far = Namespace(scope, "far", FAR_ADDRESS, logs)
        self.link = Link(self.near, self._far, options.link)

        if options.sized_disks or options.sync_ms:
            make_mounts_private()
        self._data = temporary_directory(scope, options.witness_dir)
        in_memory = temporary_directory(scope, Path("/dev/shm"))
        secret = in_memory / "secret"
        secret.touch(0o600)
        secret.write_bytes(os.urandom(32))
        self.etcd = Etcd(scope, [self.near] * MEMBERS, ETCD_PORT, in_memory, logs)
        self.processes["etcd"] = self.etcd.members
        self.control = Control(self._ccr, self.etcd.urls, secret, self.near.enter)

        self._start_gateways()
        placements = self._start_hosts()
        self.control.wait_for_nodes(len(self.hosts), len(self.gateways))
        self._create(placements)

    def sample(self, clients: dict[str, list[Process]]) -> Sample:
        sample = super().sample(clients)
        sample.link = self.link.counters()
        sample.status = self.control.status()
        return sample

    def verify(self) -> None:
        self.control.wait_until_protected()
        in_parallel(self.control.verify, [workload.name for workload in self.workloads])

    def set_connected(self, host: str, is_connected: bool) -> None:
        """If not, nothing leaves its machine, not even its kernel's answers."""
        assert self.segment
        self.link.set_passing(self.machines[host], is_connected)
        self.segment.set_passing(self.machines[host], is_connected)

    def _start_gateways(self) -> None:
        self.gateways = [f"127.0.0.{index + 1}" for index in range(self._options.gateways)]
        for index, address in enumerate(self.gateways):
            name = f"gateway{index}"
            self._start(
                "gateway",
                name,
                self.control.command(
                    "gateway", "--name", name, "--bind", address, *split_all(self._options.gateway_arg)
                ),
            )

    def _start_hosts(self) -> list[dict[str, str]]:
        """Returns the hosts of each workload, by role."""
        options = self._options
        count = len(self.workloads)
        uplink = [] if options.no_uplink_flag else ["--uplink", options.link]
        standby, _ = (self._start_host(name, "standby", self._far, uplink) for name in ("standby", "spare"))
        if options.witness_hosts:
            side, flags = (self._far, uplink) if options.witnesses_behind_link else (self.near, [])
            primaries = [self._start_host(f"host{index}", "primary", self.near) for index in range(count)]
            witnesses = [
                self._start_host(f"witness{index}", "witness", side, flags)
                for index in range(options.witness_hosts)
            ]
        else:
            primaries = [
                self._start_host(f"host{index}", "primary,witness", self.near)
                for index in range(max(count, 2))
            ]
            witnesses = primaries[1:] + primaries[:1]
        for index in range(options.spare_hosts):
            self._start_host(f"idle{index}", "primary,witness", self.near)
        if "notary" in run([self._ccr, "host", "--help"]):  # 0.4.0 has none
            for index in range(NOTARIES - len(self.hosts)):
                self._start_host(f"notary{index}", "notary", self.near)
        return [
            {"primary": primaries[index], "standby": standby, "witness": witnesses[index % len(witnesses)]}
            for index in range(count)
        ]

    def _start_host(self, name: str, roles: str, side: Namespace, flags: Command = ()) -> str:
        machine = side
        if self.segment:
            machine = self._add_machine(name, self.segment)
            self.link.join(machine, side)
        # A host that may be slowed gets a /proc/stat of its own.
        enter = [*machine.enter, *["unshare", "--mount"] * bool(self._options.slow)]
        control = Control(self._ccr, self.control.etcd, self.control.secret_file, enter)
        port = FIRST_HOST_PORT + len(self.hosts)
        if self._options.sized_disks:
            self.disks[name] = self._data / name
            serves_archive = bool(self._options.soak) and name in FIRST_MATCHERS_HOSTS
            mount_sized_disk(self._scope, self.disks[name], sized_disk_bytes(self._options, serves_archive))
        if sync_ms := self._options.sync_ms:
            self.modelled_disks[name] = ModelledDisk(self._scope, self._data / name, sync_ms, self._logs)
        self.hosts[name] = self._start(
            f"{roles.partition(',')[0]}_host",
            name,
            control.command(
                "host",
                "--name",
                name,
                "--listen",
                f"{machine.address}:{port}",
                "--data",
                self._data / name,
                "--roles",
                roles,
                "--rack",
                "r",
                "--overcommit",
                *flags,
                *([f"--client-device={Segment.DEVICE}"] if self.segment else []),
                *split_all(self._options.host_arg),
            ),
        )
        self.hosts[name].wait_for_listener(machine.address, port)
        return name

    def _create(self, placements: list[dict[str, str]]) -> None:
        progress(f"creating {len(placements)} workloads")
        epoch = {"epoch": self._options.epoch} if self._options.epoch else {}

        def create(workload: Workload) -> None:
            address = {"address": self.own_address(workload)} if self.segment else {}
            self.control.create(workload, placements[self.workloads.index(workload)] | epoch | address)

        in_parallel(create, self.workloads)
        self.control.wait_until_protected()
