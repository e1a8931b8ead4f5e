"""Samples of whole stopped clusters: their hosts' data folders and etcd's keys. As root, this makes them:

    python3 tests/system/stored_cluster.py RELEASE/bin tests/samples/cluster-VERSION protected [bridged]

In `protected` all hosts were stopped at once. In `bridged` host2 had died before, so one workload has a
bridge, one has no standby, and one has failed over. The hosts' one program is left out: it is guest-v1/tally.
"""

import base64
import hashlib
import json
import lzma
import shutil
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench"))

from fault_run.cluster import Cluster  # noqa: E402
from harness.control import ROLES, Workload  # noqa: E402
from harness.processes import run  # noqa: E402
from harness.scope import wait_for  # noqa: E402

HOSTS = ["host0", "host1", "host2"]
PLACES = {name: HOSTS[turn:] + HOSTS[:turn] for turn, name in enumerate("abc")}
PORTS = {"a": 9000, "b": 9001, "c": 9002}
LEASED = ("/ccr/hosts/", "/ccr/racks/", "/ccr/gateways/")


def tally():
    return lzma.decompress((ROOT / "tests/samples/guest-v1/tally.xz").read_bytes())


def etcdctl(cluster, *words):
    return run(["env", "ETCDCTL_API=3", "no_proxy=*", "etcdctl", "--endpoints", cluster.control.etcd, *words])


def read_keys(cluster):
    entries = json.loads(etcdctl(cluster, "get", "--prefix", "/ccr/", "-wjson"))["kvs"]
    return dict([base64.b64decode(entry[part]).decode() for part in ("key", "value")] for entry in entries)


def ask(cluster, name, *requests):
    """The last reply, once the workload is served."""

    def connect():
        with suppress(ConnectionRefusedError):
            return socket.create_connection((cluster.address("gateway0"), PORTS[name]), 60)
        return None

    with wait_for(f"the port of {name}", connect) as link, link.makefile("r") as replies:
        for request in requests:
            link.sendall(f"{request}\n".encode())
            reply = replies.readline().strip()
    return reply


def add(cluster, times):
    """Each workload's last count."""
    return {name: int(ask(cluster, name, *["add"] * times)) for name in PORTS}


def save(cluster, sample):
    is_bridged = sample.name == "bridged"
    program = cluster.logs / "tally"
    program.write_bytes(tally())
    program.chmod(0o755)
    for name, port in PORTS.items():
        cluster.control.create(Workload(name, port, "32MiB", [program]), dict(zip(ROLES, PLACES[name])))
    counts = add(cluster, 100)
    if not cluster.status()["a"].get("notaries"):
        wait_for("floors", lambda: sum("/floors/" in key for key in read_keys(cluster)) == len(PORTS))
    if is_bridged:
        cluster.kill("host2")
        counts = add(cluster, 100)
    time.sleep(0.5)  # for the hosts' notes
    cluster.cut_power(*cluster.hosts, *cluster.gateways)
    keys = read_keys(cluster)
    assert bool(json.loads(keys["/ccr/workloads/a"])["value"]["bridge"]) == is_bridged
    sample.with_suffix(".json").write_text(json.dumps({"counts": counts, "keys": keys}, indent=1) + "\n")
    archive = sample.with_suffix(".tar.xz")
    run(["tar", "cJSf", archive, "--exclude=*/programs/*", "-C", cluster.data, *cluster.hosts])


def load(cluster, name):
    """Kills the daemons, and puts that sample in place of all they kept. Returns its counts and keys."""
    sample = ROOT / "tests/samples" / name
    stored = json.loads(sample.with_suffix(".json").read_text())
    cluster.kill(*cluster.processes.keys() - set(cluster.etcd))
    for host in cluster.hosts:
        cluster.processes[host].kill()
        shutil.rmtree(cluster.folder(host))
    run(["tar", "xf", sample.with_suffix(".tar.xz"), "-C", cluster.data])
    program = tally()
    for host in HOSTS:
        path = cluster.folder(host) / "programs" / hashlib.sha256(program).hexdigest()
        path.write_bytes(program)
        path.chmod(0o700)
    etcdctl(cluster, "del", "--prefix", "/ccr/")
    for key, value in stored["keys"].items():
        if not key.startswith(LEASED):
            etcdctl(cluster, "put", key, value)
    return stored


def main(binaries, folder, names):
    folder.mkdir()
    for name in names:
        with tempfile.TemporaryDirectory() as logs, ExitStack() as scope:
            save(Cluster(scope, binaries, Path(logs), hosts=3, notaries=0), folder / name)


if __name__ == "__main__":
    main(*(Path(word).resolve() for word in sys.argv[1:3]), sys.argv[3:])
