"""Disks that move or go back, and machines with a second network for
their clients."""
import shutil
import time
from contextlib import suppress
from pathlib import Path

from address_lib import SERVICE, ip, machines
from lab import Kv, say, sh, until


def show(lab, label, name="kv"):
    row = lab.status(name)
    say(
        f"{label}: {row['state']}, primary {row.get('primary')}, standby {row.get('standby')}, witnesses"
        f" {row.get('witnesses')}: {row['reason']}"
    )
    return row


def empty(folder):
    for path in Path(folder).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def set_flag(lab, name, flag, value):
    argv = lab.processes[name]["argv"]
    if flag in argv:
        argv[argv.index(flag) + 1] = value
    else:
        argv += [flag, value]


def snapshot(lab, hosts):
    """One moment of all those disks, as a storage array takes it. Nothing may be under way."""
    for host in hosts:
        sh("cp", "-a", "--sparse=always", lab.data(host), lab.dir / f"{host}.snapshot", check=True)


def put_back(lab, hosts):
    for host in hosts:
        empty(lab.data(host))
        sh("cp", "-a", "--sparse=always", f"{lab.dir}/{host}.snapshot/.", lab.data(host), check=True)


def get(lab, address=SERVICE, key="n", seconds=20):
    """GET on new connections until one answers."""

    def once():
        with suppress(OSError):
            return [Kv(ip=address, timeout=2)("GET", key)]

    return (until(once, seconds) or ["NO ANSWER"])[0]


def fate(kv, *words, seconds=5):
    """The reply on an open connection, "RESET" or "NO ANSWER"."""
    kv.socket.settimeout(seconds)
    try:
        return kv(*words)
    except TimeoutError:
        return "NO ANSWER"
    except OSError:
        return "RESET"


def two_networks(lab, count=5, disk="1G", flags=()):
    """As `machines`, but clients come by a second device, on the switch `front`, whose port for a host is
    `f-HOST`. Returns the address to serve."""
    machines(lab, count, disk, flags)
    ip(
        "link add front type bridge",
        "link set front address 02:00:00:00:00:02",
        "addr add 10.99.0.1/24 dev front",
        "link set front up",
    )
    lab.kill(*lab.hosts)
    for n, host in enumerate(lab.hosts, 11):
        pid = lab.inside[host][1].split("/")[2]
        ip(f"link add f-{host} type veth peer name eth1 netns {pid}", f"link set f-{host} master front up")
        ip("link set eth1 up", f"addr add 10.99.0.{n}/24 dev eth1", inside=lab.inside[host])
        set_flag(lab, host, "--client-device", "eth1")
    lab.start(*lab.hosts)
    time.sleep(7)
    return "10.99.0.200"
