"""Hosts with two cards: `eth` for the cluster and `cli` for clients. Use with `main(scenario, hosts=0)`.

The script's own namespace holds both switches, and is a client on the address's segment. `add_router` adds
the client `far`."""
import ctypes
import os
import time
from contextlib import contextmanager, suppress

from address_lib import ETCD, add_namespace, ip, unplug
from lab import BIN, Kv, say, sh, until


V4, V6, FAR, ROUTER = "10.99.0.200", "fd99::200", "10.77.0.2", "10.99.0.254"


def run(lab, name, *lines, check=True):
    """Shell lines on a machine. Returns their output."""
    done = sh(*lab.inside[name], "sh", "-ec", "\n".join(lines))
    assert done.returncode == 0 or not check, done.stderr
    return (done.stdout + done.stderr).strip()


@contextmanager
def on(lab, name):
    """Sockets that this thread makes meanwhile are that machine's."""
    with open("/proc/thread-self/ns/net") as home, open(lab.inside[name][1].split("=")[1]) as there:
        assert ctypes.CDLL(None).setns(there.fileno(), 0) == 0
        try:
            yield
        finally:
            ctypes.CDLL(None).setns(home.fileno(), 0)


def pid_of(lab, name):
    return lab.inside[name][1].split("/")[2]


def bare_machine(lab, name):
    pid = lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    lab.inside[name] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    run(lab, name, "ip link set lo up", "sysctl -qw net.ipv6.conf.default.accept_dad=0")


def add_card(lab, name, n):
    ip(
        f"link add c-{name} type veth peer name cli netns {pid_of(lab, name)}",
        f"link set c-{name} master access up",
    )
    run(
        lab,
        name,
        "ip link set cli up",
        f"ip addr add 10.99.0.{n}/24 dev cli",
        f"ip addr add fd99::{n}/64 dev cli",
    )


def add_router(lab):
    bare_machine(lab, "router"), bare_machine(lab, "far"), add_card(lab, "router", 254)
    run(
        lab,
        "router",
        f"ip link add out type veth peer name cli netns {pid_of(lab, 'far')}",
        "ip link set out up",
        "ip addr add 10.77.0.1/24 dev out",
        "ip addr add fd77::1/64 dev out",
        "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1",
    )
    run(
        lab,
        "far",
        "ip link set cli up",
        f"ip addr add {FAR}/24 dev cli",
        "ip addr add fd77::2/64 dev cli",
        "ip route add default via 10.77.0.1",
        "ip route add default via fd77::1",
    )


def site(lab, count=4, prepare=lambda host, n: None, device="cli"):
    """`prepare` configures each machine before its host starts."""
    (lab.dir / "c").mkdir()
    (lab.dir / "secret").write_bytes(os.urandom(32)), (lab.dir / "secret").chmod(0o600)
    ip(
        "link add switch type bridge",
        "link set switch address 02:00:00:00:00:01",
        f"addr add {ETCD}/24 dev switch",
        "link set switch up",
        "link add access type bridge",
        "link set access address 02:00:00:00:00:02",
        "addr add 10.99.0.1/24 dev access",
        "addr add fd99::1/64 dev access nodad",
        "link set access up",
    )
    url = f"http://{ETCD}:2379"
    lab.env.update(CCR_ETCD=url, CCR_SECRET_FILE=str(lab.dir / "secret"))
    lab.processes["etcd1"] = {
        "argv": [
            "etcd",
            "--data-dir",
            lab.dir / "etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
        ],
        "pid": 0,
    }
    lab.start("etcd1")
    lab.hosts, lab.inside = [f"host{n}" for n in range(1, count + 1)], {}
    for n, host in enumerate(lab.hosts, 11):
        lab.inside[host] = add_namespace(lab, host, f"10.98.0.{n}")
        run(lab, host, "sysctl -qw net.ipv6.conf.default.accept_dad=0")
        add_card(lab, host, n)
        prepare(host, n)
        lab.data(host).mkdir(), lab.mount(lab.data(host), "2G")
        lab.processes[host] = {
            "pid": 0,
            "argv": [
                *lab.inside[host],
                BIN / "ccr",
                "host",
                "--name",
                host,
                "--listen",
                f"10.98.0.{n}:7000",
                "--data",
                lab.data(host),
                "--client-device",
                device,
                "--no-move-back",
            ],
        }
        lab.start(host)
    time.sleep(4)


def try_create(lab, address=V4, name="kv", flags=(), program=("ccr-kv",)):
    """The exit code and the output. host1 is the primary and host2 the standby."""
    return lab.ccr(
        "create",
        name,
        "--memory",
        "256MiB",
        "--port",
        9000,
        "--address",
        f"{address}/{64 if ':' in address else 24}",
        "--primary",
        "host1",
        "--standby",
        "host2",
        "--witness",
        "host3",
        *flags,
        "--",
        *program,
        timeout=60,
    )


def answers(address=V4, seconds=3):
    """Whether a new connection gets a reply."""
    with suppress(OSError):
        return Kv(ip=address, timeout=seconds)("PING") == b"+PONG"
    return False


def verdicts(lab):
    """What an operator is told: the state, and the exit codes of `status --check` and `doctor`."""
    return lab.status()["state"], lab.ccr("status", "--check")[0], lab.ccr("doctor")[0]


def machine_dies(lab, host):
    ip(f"link set c-{host} down", f"link set {host} down")
    lab.kill(host)


def looks_fine(lab):
    """Whether `status` says protected, and `status --check` and `doctor` both pass."""
    return verdicts(lab) == ("protected", 0, 0)


def loses_acknowledged_input(lab, kv):
    """host1 is cut from its replicas, gets one more request, and dies. Returns a sentence if that request or
    the connection is lost."""
    import fcntl
    import struct
    import termios

    count = kv("INCR", "n")
    unplug("host1")
    kv.send("INCR", "n")
    time.sleep(0.07)
    was_acknowledged = struct.unpack("i", fcntl.ioctl(kv.socket, termios.TIOCOUTQ, b"1234"))[0] == 0
    machine_dies(lab, "host1")
    kv.socket.settimeout(15)
    try:
        reply = kv.read()
    except OSError as error:
        reply = repr(error)
    say("acknowledged while cut off:", was_acknowledged, "; reply:", reply, "; wanted:", count + 1)
    if reply != count + 1:
        stored = Kv(ip=V4, timeout=10)("GET", "n")
        return (
            f"request {count + 1} was {'acknowledged by TCP' if was_acknowledged else 'sent'}, and after the"
            f" failover the store has {stored}; its client got {reply}"
        )
