"""A cluster of 0.4.0 and its upgrade, disks that are lost or go back, and
cuts."""
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import lab as harness
from lab import BIN, Kv, say, sh


ETCD, GATEWAYS = ("etcd1", "etcd2", "etcd3"), ("gateway1", "gateway2")


def old_bin():
    return Path(os.environ["CCR_OLD_BIN"]).resolve()


def as_old(function, *args, **more):
    """Calls one of Lab's methods with 0.4.0's `ccr`."""
    harness.BIN = old_bin()
    try:
        return function(*args, **more)
    finally:
        harness.BIN = BIN


def install(lab, folder, *names):
    """Their next start runs that version."""
    for name in names:
        lab.processes[name]["argv"][0] = str(folder / "ccr")


def flag(lab, name, which):
    argv = lab.processes[name]["argv"]
    return argv[argv.index(which) + 1]


def port(lab, name, which="--listen"):
    return int(flag(lab, name, which).rsplit(":", 1)[1])


def add_host(lab, name, port, *flags):
    argv = [
        BIN / "ccr",
        "host",
        "--name",
        name,
        "--listen",
        f"127.0.0.1:{port}",
        "--data",
        lab.data(name),
        *flags,
    ]
    lab.processes[name] = {"pid": 0, "argv": argv}
    lab.start(name)


def add_notaries(lab, last, first=1):
    for n in range(first, last + 1):
        add_host(lab, f"notary{n}", 12100 + n, "--roles", "notary")


def upgrade_all_but(lab, *left):
    """The changelog's "stop everything and start it with 0.5.0"."""
    names = list(lab.processes)
    lab.kill(*names)
    install(lab, BIN, *[name for name in names if name not in (*ETCD, *left)])
    lab.start(*names)


def incr(times=1, ip="127.0.0.1", timeout=5, pace=0):
    """The last count that was confirmed, or None."""
    told = None
    with suppress(OSError):
        kv = Kv(ip=ip, timeout=timeout)
        for _ in range(times):
            told = kv("INCR", "n")
            time.sleep(pace)
    return told


def fill(megabytes):
    kv = Kv()
    for n in range(megabytes):
        for part in range(16):
            kv.send("SET", f"k{n}-{part}", os.urandom(65000))
        assert all(kv.read() == b"+OK" for _ in range(16))


def wipe(lab, *names):
    for name in names:
        shutil.rmtree(lab.data(name))


def snapshot(lab, name, label="snapshot"):
    """One moment's disk."""
    lab.signal(name, signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", lab.data(name), lab.dir / f"{name}.{label}", check=True)
    lab.signal(name, signal.SIGCONT)


def put_back(lab, name, label="snapshot"):
    wipe(lab, name)
    (lab.dir / f"{name}.{label}").rename(lab.data(name))


def back_up_etcd(lab):
    sh(
        "etcdctl",
        "--endpoints",
        lab.env["CCR_ETCD"].split(",")[0],
        "snapshot",
        "save",
        lab.dir / "etcd.db",
        check=True,
    )


def restore_etcd(lab):
    wipe(lab, *ETCD)
    for name in ETCD:
        flags = [
            word
            for one in ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
            for word in (one, flag(lab, name, one))
        ]
        sh("etcdctl", "snapshot", "restore", lab.dir / "etcd.db", *flags, check=True)


def show(lab, label):
    row = lab.status()
    say(
        (
            f"{label}: {row['state']}, primary {row.get('primary')}, standby {row.get('standby')}, witnesses"
            f" {row.get('witnesses')},"
        ),
        f"{len(row.get('notaries') or [])} notaries: {row['reason']}",
    )
    return row


def recover(lab, *flags, timeout=30):
    code, text = lab.ccr("recover", "kv", *flags, timeout=timeout)
    say("recover", *flags, f"exits with {code}:", text)
    return code, text


def best_count(lab):
    """All that an operator can do: wait, recover, and force."""
    got = lab.get(seconds=10)
    for flags in ((), ("--force", "--yes")):
        if got == "NO ANSWER":
            recover(lab, *flags)
            got = lab.get(seconds=4)
    return got


def regroup(lab, group, *names):
    """Restarts them under that group id, by which `cut` tells their packets apart."""
    lab.kill(*names)
    lab.start(*names, before=("setpriv", "--regid", group, "--clear-groups"))


def cut(*rules):
    sh(
        "nft",
        "-f",
        "-",
        input="table inet cut { chain out { type filter hook output priority 0; %s }; }"
        % "".join(f"{rule} drop; " for rule in rules),
        check=True,
    )


def ports(lab, *names):
    return "{ %s }" % ", ".join(
        str(port(lab, name, "--listen-client-urls" if name in ETCD else "--listen")) for name in names
    )
