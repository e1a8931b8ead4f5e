"""Gives the calling thread, and all that it starts, a network and disks of its own. Needs root."""

import ctypes
import fcntl
import json
import os
import shutil
import struct
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness.network import Namespace
from harness.processes import run

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
CPU_CGROUPS = Path("/sys/fs/cgroup/cpu")  # of version 1


def call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


@contextmanager
def cpu_quota(pid: int, cores: float, period_us: int = 100_000) -> Iterator[None]:
    group = CPU_CGROUPS / f"ccr-bench-{pid}"
    group.mkdir()
    try:
        (group / "cpu.cfs_period_us").write_text(str(period_us))
        (group / "cpu.cfs_quota_us").write_text(str(round(cores * period_us)))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (CPU_CGROUPS / "cgroup.procs").write_text(member)
        group.rmdir()


class Network:
    """Each node has a namespace and a cable to a router. The caller is the router, and is never cut off."""

    def __init__(self, scope: ExitStack, logs: Path) -> None:
        self._scope = scope
        self._logs = logs
        self.nodes: dict[str, Namespace] = {}
        home = scope.enter_context(open("/proc/thread-self/ns/net", "rb"))
        call_libc("unshare", CLONE_NEWNET)
        scope.callback(call_libc, "setns", home.fileno(), CLONE_NEWNET)
        run("ip link set lo up".split())
        with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
            setting.write("1")
        run(
            [
                "nft",
                "table ip faults { set cut { type ipv4_addr . ipv4_addr; }; chain forward { "
                "type filter hook forward priority 0; ip saddr . ip daddr @cut drop; }; }",
            ]
        )

    def add(self, name: str) -> Namespace:
        subnet = f"10.91.{len(self.nodes)}"
        node = self.nodes[name] = Namespace(self._scope, name, f"{subnet}.2", self._logs)
        run(f"ip link add {name} mtu 9000 up type veth peer name cable mtu 9000 netns {node.pid}".split())
        run(f"ip address add {subnet}.1/24 dev {name}".split())
        node.run(f"ip address add {node.address}/24 dev cable")
        node.run("ip link set cable up")
        node.run(f"ip route add default via {subnet}.1")
        return node

    def cut(self, sources: Collection[str], targets: Collection[str], one_way: bool = False) -> None:
        """Loses every packet between the two groups, from one moment on."""
        pairs = {(source, target) for source in sources for target in targets if source != target}
        if not one_way:
            pairs |= {(target, source) for source, target in pairs}
        elements = (" . ".join(self.nodes[name].address for name in pair) for pair in pairs)
        run(["nft", f"add element ip faults cut {{ {', '.join(elements)} }}"])

    def silence(self, name: str) -> None:
        """The node hears nothing any more, not even the caller. heal() does not undo it."""
        rule = "table ip deaf { chain input { type filter hook input priority 0; policy drop; }; }"
        run([*self.nodes[name].enter, "nft", rule])

    @contextmanager
    def hidden(self, *names: str) -> Iterator[None]:
        """Meanwhile the caller, and so any command, does not reach those nodes."""
        addresses = ", ".join(self.nodes[name].address for name in names)
        rule = f"type filter hook output priority 0; ip daddr {{ {addresses} }} drop;"
        run(["nft", f"table ip hidden {{ chain output {{ {rule} }}; }}"])
        yield
        run(["nft", "delete table ip hidden"])

    def heal(self) -> None:
        run(["nft", "flush set ip faults cut"])

    def received_bytes(self, name: str) -> int:
        (cable,) = json.loads(run(f"ip -json -stats link show {name}".split()))
        return int(cable["stats64"]["tx"]["bytes"])

    def limit(self, name: str, bytes_per_second: float, queue: str = "20ms") -> None:
        """Shapes what the node receives."""
        shape = f"tbf rate {bytes_per_second:.0f}bps burst 64kb latency {queue}"
        run(f"tc qdisc replace dev {name} root {shape}".split())

    def unlimit(self, name: str) -> None:
        run(f"tc qdisc delete dev {name} root".split())


def make_mounts_private() -> None:
    """They then go with the last process that has them, however the caller ends."""
    call_libc("unshare", CLONE_NEWNS)
    run("mount --make-rprivate /".split())


def mount_private_memory(scope: ExitStack, folder: Path) -> None:
    """What is under the folder is in memory, so other users of the machine's disk cannot stall it."""
    folder.mkdir()
    make_mounts_private()
    run(["mount", "-t", "tmpfs", "tmpfs", folder])
    scope.callback(run, ["umount", "--lazy", folder])


def mount_sized_disk(scope: ExitStack, folder: Path, size: int) -> None:
    """An ext4 file system with that many bytes free, in a file beside the folder. Mounts must be private."""
    file = folder.with_suffix(".ext4")
    folder.mkdir()
    run(["mkfs.ext4", "-q", "-m0", "-b4096", "-N8192", file, f"{(size * 11 // 10 >> 20) + 64}M"])
    run(["mount", "-o", "loop,discard", file, folder])
    scope.callback(run, ["umount", "--lazy", folder])
    with open(folder / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(folder).free - size)


class Disk:
    """An ext4 file system in a file, mounted on a folder under private memory."""

    def __init__(self, scope: ExitStack, folder: Path, size: str) -> None:
        self.folder = folder
        self._file = folder.with_suffix(".ext4")
        self._stalled = False
        folder.mkdir()
        run(["mkfs.ext4", "-q", "-m0", self._file, size])
        self._mount()
        scope.callback(self.resume)

    def fill(self) -> None:
        """Takes all free blocks. Files may still be overwritten."""
        with open(self.folder / "filler", "ab", buffering=0) as filler:
            while (free := shutil.disk_usage(self.folder).free) > 0:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, free)
                except OSError:
                    return

    def take_inodes(self, but: int) -> Path:
        """Leaves the free blocks. Returns the folder that has the inodes."""
        hoard = self.folder / "inodes"
        hoard.mkdir()
        for number in range(os.statvfs(self.folder).f_favail - but):
            os.mknod(f"{hoard}/{number}")
        return hoard

    def stall(self) -> None:
        assert self.folder.is_mount()
        run(["fsfreeze", "--freeze", self.folder])
        self._stalled = True

    def resume(self) -> None:
        if self._stalled:
            run(["fsfreeze", "--unfreeze", self.folder])
        self._stalled = False

    def lose_power(self) -> None:
        """From now on nothing reaches the device, not even the journal. Call power_on next."""
        assert self.folder.is_mount()
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def power_on(self) -> None:
        run(["umount", self.folder])
        self._mount()

    def _mount(self) -> None:
        run(["mount", "-o", "loop", self._file, self.folder])
