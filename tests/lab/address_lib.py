"""Hosts as machines on one switch, for workloads with an address. Use with `main(scenario, hosts=0)`."""
import os
import time

from lab import BIN, sh, until


ETCD, SERVICE = "10.98.0.1", "10.98.0.200"


def ip(*lines, inside=()):
    for line in lines:
        sh(*inside, "ip", *line.split(), check=True)


def add_namespace(lab, name, address):
    """A machine with the device `eth`, on the switch's port `name`. Returns the prefix that runs a command on
    it."""
    pid = lab.spawn(["unshare", "-n", "sleep", "infinity"], "holders").pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    inside = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    ip(f"link add {name} type veth peer name eth netns {pid}", f"link set {name} master switch up")
    ip("link set lo up", "link set eth up", f"addr add {address}/24 dev eth", inside=inside)
    return inside


def machines(lab, count=5, disk="4G", flags=()):
    """etcd on the switch itself, and host1 to hostN, each with a disk of its own. `lab.inside[host]` runs a
    command there."""
    (lab.dir / "c").mkdir()
    (lab.dir / "secret").write_bytes(os.urandom(32)), (lab.dir / "secret").chmod(0o600)
    ip(
        "link add switch type bridge",
        "link set switch address 02:00:00:00:00:01",
        f"addr add {ETCD}/24 dev switch",
        "link set switch up",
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
        lab.data(host).mkdir(), lab.mount(lab.data(host), disk)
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
                "eth",
                *flags,
            ],
        }
        lab.start(host)
    time.sleep(5)


def create_at_address(lab, name="kv", address=SERVICE, flags=(), **more):
    lab.create(name, flags=("--address", f"{address}/24", *flags), **more)


def unplug(host):
    """The host keeps its carrier, and passes nothing."""
    ip(f"link set {host} nomaster")


def plug(host):
    ip(f"link set {host} master switch")
