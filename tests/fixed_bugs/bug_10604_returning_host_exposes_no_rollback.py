"""S8: one rolled-back disk is always noticed. Run it in the checkout: it takes the stopped cluster of 0.4.0
from tests/samples.

Trigger: the only witness's disk has gone back, and the primary's and the standby's hosts, whose notes show
that, are left out of `recover --hosts --force`. They then return. It is right to halt, or to name the
rollback in `status` or `events`. The control lists them."""
import hashlib
import json
import lzma
import re
import socket
import time
from contextlib import suppress
from pathlib import Path

from lab import BIN, main, say, sh, until


SAMPLES = Path("tests/samples")


def add():
    with suppress(OSError, ValueError), socket.create_connection(("127.0.0.1", 9000), 3) as client:
        client.sendall(b"add\n")
        return int(client.makefile().readline())


def scenario(lab, trigger):
    stored = json.loads((SAMPLES / "cluster-0.4.0/protected.json").read_text())
    lab.kill(*[name for name in lab.processes if not name.startswith("etcd")])
    (lab.dir / "old").mkdir()
    sh("tar", "xf", SAMPLES / "cluster-0.4.0/protected.tar.xz", "-C", lab.dir / "old", check=True)
    program = lzma.decompress((SAMPLES / "guest-v1/tally.xz").read_bytes())
    old, new = ["host0", "host1", "host2"], ["new1", "new2", "new3"]
    for n, host in enumerate(old + new):
        folder = lab.dir / "old" / host / "ccr"
        lab.processes[host] = {
            "pid": 0,
            "argv": [
                BIN / "ccr",
                "host",
                "--name",
                host,
                "--listen",
                f"127.0.0.1:{12100 + n}",
                "--data",
                folder,
            ],
        }
        if host in old:
            (path := folder / "programs" / hashlib.sha256(program).hexdigest()).write_bytes(
                program
            ), path.chmod(0o700)
    etcdctl = ("etcdctl", "--endpoints", lab.env["CCR_ETCD"].split(",")[0])
    sh(*etcdctl, "del", "--prefix", "/ccr/", check=True)
    for key, value in stored["keys"].items():
        if not key.startswith(("/ccr/hosts/", "/ccr/racks/", "/ccr/gateways/", "/ccr/event")):
            sh(*etcdctl, "put", key, value, check=True)
    _, last, *later = sorted(lab.dir.glob("old/host2/ccr/witness/*/log-*"))
    last.write_bytes(last.read_bytes()[:8192].ljust(last.stat().st_size, b"\0"))
    for segment in later:
        segment.unlink()

    present = [*(old[2:] if trigger else old), *new]
    lab.start(*present, "gateway1", "gateway2")
    time.sleep(5)
    code, text = lab.ccr(
        "recover", "a", "--hosts", ",".join(present), *(["--force", "--yes"] if trigger else [])
    )
    say("recover:", code, text)
    if trigger:
        lab.start(*old[:2])
        time.sleep(20)
    got, told = until(add, 5), stored["counts"]["a"]
    words = text + lab.ccr("status", "a")[1] + "\n" + lab.ccr("events", "a")[1]
    say(words)
    if got and got <= told and not re.search("rolled back|rollback|has seen|later replies|lacks", words):
        return (
            f"a client was told {told}, and the next count is {got}; 20 s after the hosts that noted the"
            " later replies returned, nothing names the rollback, and the state is"
            f" {lab.status('a')['state']}"
        )


main(scenario)
