"""What a user does with `ccr up`. It runs as `nobody` if the tests have root."""

import ctypes
import errno
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import time

import pytest
from harness.control import ROLES, Workload
from harness.local_cluster import GATEWAYS, LocalCluster, free_ports
from harness.processes import Process, program, run, signal_group
from harness.scope import Failure, temporary_directory, wait_for
from harness.usage import children, read_usage

AS_NOBODY = "setpriv --reuid=65534 --regid=65534 --clear-groups --pdeathsig keep" if os.geteuid() == 0 else ""


@pytest.fixture
def home(scope, binaries):
    """A folder that any user can reach, with `ccr` and two guests."""
    folder = temporary_directory(scope)
    folder.chmod(0o777)
    for name in ("ccr-kv", "ccr-matcher"):
        shutil.copy(program(binaries, name), folder)
    shutil.copy(program(binaries, "ccr"), folder / "ccr-itself")
    (folder / "ccr").write_text(f'#!/bin/sh\nexec {AS_NOBODY} "$0-itself" "$@"\n')
    (folder / "ccr").chmod(0o755)
    return folder


@pytest.fixture
def local(scope, home):
    return LocalCluster(scope, home / "ccr", home)


def create(local, home, guest, *flags):
    workload = Workload("app", local.workload_ports[0], "256MiB", [home / guest, *flags])
    local.control.create(workload)
    return workload.port


def fail_over(local):
    before = local.control.status()["app"]
    signal_group(local.process(before["primary"])["pid"], signal.SIGKILL)
    wait_for("a takeover", lambda: local.control.status()["app"]["term"] > before["term"])
    local.control.wait_until_protected(60)
    local.control.verify("app")


def redis(port, *words):
    return run(["redis-cli", "-h", GATEWAYS[0], "-p", port, *words]).strip()


def test_quickfix_trades_through_a_failover(local, home, scope, binaries):
    port = create(local, home, "ccr-matcher", "--open")
    trader = Process(scope, "trader", [program(binaries, "quickfix-trader"), GATEWAYS[0], port, 4], home)
    trader.wait_for_output("^trading$")
    fail_over(local)
    assert trader.wait(60) == 0, trader.output()


def test_redis_cli_counts_through_two_failovers(local, home, scope):
    port = create(local, home, "ccr-kv")
    command = f"stdbuf -oL redis-cli -h {GATEWAYS[0]} -p {port} -r -1 -i 0.002 incr n".split()
    counter = Process(scope, "counter", command, home)
    counter.wait_for_output("^10$")
    for _ in range(2):
        fail_over(local)
    counter.wait_for_output(f"^{int(redis(port, 'get', 'n')) + 10}$")
    counter.kill()
    counts = counter.output().split()
    assert counts == [str(count + 1) for count in range(len(counts))]


def assert_nothing_is_left(local, home):
    assert local.control.status() == {}
    wait_for("the witness's files to go", lambda: not list(home.glob("cluster/**/witness/*")))
    for entry in (local.process(f"host{index}") for index in range(1, 6)):
        wait_for("the guests to end", lambda: not children(entry["pid"]))


def test_delete_frees_the_name_the_port_and_the_copies(local, home):
    port = create(local, home, "ccr-kv")
    redis(port, "set", "key", "value")
    run(local.control.command("delete", "app", "--yes"))
    assert_nothing_is_left(local, home)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((GATEWAYS[0], port))
    assert redis(create(local, home, "ccr-kv"), "get", "key") == ""


def limit_tasks(pid, count):
    limit = "unlimited" if count == resource.RLIM_INFINITY else count
    run([*AS_NOBODY.split(), "prlimit", f"--pid={pid}", f"--nproc={limit}:"])


def test_a_witness_without_a_thread_fails_alone(local, home):
    port = create(local, home, "ccr-kv")
    witness = local.control.status()["app"]["witness"]
    host = local.process(witness)["pid"]
    time.sleep(6)  # an idle log's thread ends, so the next write needs a new one
    limit_tasks(host, 1)
    assert redis(port, "incr", "n") == "1"
    wait_for("another witness", lambda: local.control.status()["app"]["witness"] not in (witness, None))
    limit_tasks(host, resource.getrlimit(resource.RLIMIT_NPROC)[0])
    assert read_usage(host, "host").memory_mib["private"] > 0, "the host has ended"
    local.control.wait_until_protected(60)
    local.control.verify("app")


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_a_host_outlives_a_limit_on_tasks(local, home, role):
    port = create(local, home, "ccr-kv")
    before = local.control.status()["app"]
    host = local.process(before[role])["pid"]
    limit_tasks(host, 1)
    with pytest.raises(Failure, match="cannot start a thread"):
        local.control.verify("app")
    for count in range(1, 31):  # for long enough that the host has errands of its own
        assert redis(port, "incr", "n") == str(count)
        time.sleep(0.2)
    limit_tasks(host, resource.getrlimit(resource.RLIMIT_NPROC)[0])

    after = local.control.wait_until_protected(60)["app"]
    assert [after[key] for key in ("term", *ROLES)] == [before[key] for key in ("term", *ROLES)]
    fail_over(local)
    assert redis(port, "get", "n") == "30"


def assert_fails_in_one_line(command, words, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60, **options)
    assert done.returncode != 0 and len(done.stderr.splitlines()) == 1, done.stderr
    assert words in done.stderr


def test_a_bad_create_says_why_and_leaves_nothing(local, home):
    port, taken = local.workload_ports[:2]
    kv, matcher = home / "ccr-kv", home / "ccr-matcher"
    attempts = {
        "unknown flag --colour": ["--memory=64MiB", f"--port={port}", "--colour", "--", kv],
        "--memory": ["--memory=plenty", f"--port={port}", "--", kv],
        "No such file": ["--memory=64MiB", f"--port={port}", "--", home / "absent"],
        "cannot be a guest": ["--memory=64MiB", f"--port={port}", "--", "/bin/true"],
        "already in use": ["--memory=64MiB", f"--port={taken}", "--", kv],
        "did not start": ["--memory=64MiB", f"--port={port}", "--", matcher, "--open", "--prefill=1GiB"],
        "no such host": ["--memory=64MiB", f"--port={port}", "--standby=absent", "--", kv],
    }
    with socket.create_server((GATEWAYS[1], taken)):
        for words, arguments in attempts.items():
            assert_fails_in_one_line(local.control.command("create", "app", *arguments), words)
            assert_nothing_is_left(local, home)
    create(local, home, "ccr-kv")


def test_a_workload_that_fits_no_host_is_refused(start_cluster):
    cluster = start_cluster(hosts=3, flags={"host0": ["--memory=16MiB"]})
    guest = cluster.binaries / "ccr-chain-guest"
    flags = ["--memory=1GiB", "--port=9000", "--primary=host0"]
    assert_fails_in_one_line(cluster.control.command("create", "app", *flags, "--", guest), "memory")
    assert cluster.status() == {}


def test_a_workload_may_take_all_of_a_hosts_memory(start_cluster):
    cluster = start_cluster(hosts=3, flags={"host0": ["--memory=64MiB", "--overcommit=false"]})
    guest = cluster.binaries / "ccr-chain-guest"
    cluster.control.create(Workload("app", 9000, "64MiB", [guest]), {"primary": "host0"})
    assert cluster.status()["app"]["primary"] == "host0"
    flags = ["--memory=1MiB", "--port=9001", "--primary=host0"]
    assert_fails_in_one_line(cluster.control.command("create", "more", *flags, "--", guest), "memory")


def test_a_hosts_memory_follows_its_cgroup(scope, binaries, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("a mount needs root")
    contained = tmp_path / "contained"
    contained.write_text(
        f"""#!/bin/sh
        exec unshare --mount sh -ec 'cd /sys/fs; mount -t tmpfs none cgroup; mkdir cgroup/memory
            echo {256 << 20} | tee cgroup/memory.max > cgroup/memory/memory.limit_in_bytes
            exec "$@"' - '{binaries.resolve()}/ccr' "$@"
        """
    )
    contained.chmod(0o755)
    cluster = LocalCluster(scope, contained, tmp_path, ["--hosts", 3])
    hosts = json.loads(run(cluster.control.command("status", "--hosts", "--json")))["hosts"]
    assert {host["memory_capacity"] for host in hosts if host["name"].startswith("host")} == {256 << 20}


def test_doctor_fails_a_disk_with_large_sectors(binaries, tmp_path):
    script = """truncate -s 64M image; mkdir disk; device=$(losetup --find --show --sector-size 16384 image)
        trap 'losetup --detach $device' EXIT
        mkfs.ext4 -q -F -b 16384 $device; mount $device disk; echo mounted; "$0" doctor --data disk"""
    command = ["unshare", "--mount", "sh", "-ec", script, binaries.resolve() / "ccr"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    if "mounted" not in done.stdout:
        pytest.skip("such a disk needs root, and a kernel whose ext4 takes it")
    assert done.returncode != 0 and "has sectors of 16KiB" in done.stdout


def test_up_on_a_port_in_use(scope, home):
    port = free_ports(scope, 100)[0]
    with socket.create_server((GATEWAYS[0], port)):
        assert_fails_in_one_line([home / "ccr", "up", "--dir", home / "cluster", "--port", port], "in use")
    assert not (home / "cluster").exists()


@pytest.mark.parametrize("command", ["status", "create app --memory=64MiB --port=9000 -- ./ccr-kv"])
def test_an_unreachable_etcd(home, command):
    secret = home / "secret"
    secret.write_bytes(os.urandom(32))
    secret.chmod(0o600)
    with socket.socket() as deaf:
        deaf.bind((GATEWAYS[0], 0))
        flags = [f"--etcd=http://{GATEWAYS[0]}:{deaf.getsockname()[1]}", f"--secret-file={secret}"]
        words = [home / "ccr-itself", *flags, *command.split()]
        assert_fails_in_one_line(words, "cannot reach etcd", cwd=home)


def test_a_kernel_without_userfaultfd(scope, home):
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, fail_with = 0x7FFF0000, 0x00050000
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    call = seccomp.seccomp_syscall_resolve_name(b"userfaultfd")
    assert seccomp.seccomp_rule_add(rules, fail_with | errno.ENOSYS, call, 0) == 0
    command = [home / "ccr", "up", "--dir", home / "cluster", "--port", free_ports(scope, 100)[0]]
    assert_fails_in_one_line(command, "userfaultfd", preexec_fn=lambda: seccomp.seccomp_load(rules))
    assert not (home / "cluster").exists()
