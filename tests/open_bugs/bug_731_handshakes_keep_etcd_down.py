"""Once an overload has ended, etcd comes back into reach, and workloads can fail over again.

etcd has TLS, as the manual asks, with keys of 4,096 bits. It shares three cores with 24 hosts and twenty
workloads, which take half of them. Trigger: other work crowds those cores for 20 s, and ends. No command
runs, and 10 s later a primary's host dies. The control has no such work.
"""

import os
import signal
import time
from pathlib import Path

from lab import BIN, Counter, main, now, say, sh, until

HOSTS, WORKLOADS = 24, 20


def dials():
    return int([line for line in open("/proc/net/snmp") if line.startswith("Tcp:")][1].split()[5])


def cpu(processes):
    return (
        sum(
            int(ticks)
            for each in processes
            for ticks in Path(f"/proc/{each.pid}/stat").read_text().split()[13:15]
        )
        / 100
    )


def start_etcd(lab):
    pem, key = lab.dir / "pem", lab.dir / "key"
    sh(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:4096",
        "-nodes",
        "-keyout",
        key,
        "-out",
        pem,
        "-subj",
        "/CN=etcd",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-addext",
        "extendedKeyUsage=serverAuth,clientAuth",
        check=True,
    )
    urls, peers = (
        [f"https://127.0.0.1:{12000 + n}" for n in range(3)],
        [f"http://127.0.0.1:{12010 + n}" for n in range(3)],
    )
    lab.env.update(
        CCR_ETCD=",".join(urls), CCR_ETCD_CA=str(pem), CCR_ETCD_CERT=str(pem), CCR_ETCD_KEY=str(key)
    )
    return [
        lab.spawn(
            [
                "etcd",
                "--name",
                f"e{n}",
                "--data-dir",
                lab.dir / f"e{n}",
                "--logger",
                "zap",
                "--log-level",
                "error",
                "--listen-client-urls",
                urls[n],
                "--advertise-client-urls",
                urls[n],
                "--listen-peer-urls",
                peers[n],
                "--initial-advertise-peer-urls",
                peers[n],
                "--initial-cluster",
                ",".join(f"e{m}={peers[m]}" for m in range(3)),
                "--heartbeat-interval",
                20,
                "--election-timeout",
                150,
                "--pre-vote",
                "--cert-file",
                pem,
                "--key-file",
                key,
                "--trusted-ca-file",
                pem,
                "--client-cert-auth",
            ],
            f"e{n}.log",
        )
        for n in range(3)
    ]


def scenario(lab, trigger):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
    members = start_etcd(lab)
    (secret := lab.dir / "secret").write_bytes(os.urandom(32))
    secret.chmod(0o600)
    lab.env["CCR_SECRET_FILE"] = str(secret)
    time.sleep(2)
    daemons = []
    for n in range(HOSTS):
        daemons.append(
            lab.spawn(
                [
                    BIN / "ccr",
                    "host",
                    "--name",
                    f"host{n}",
                    "--listen",
                    f"127.0.0.1:{12020 + n}",
                    "--data",
                    lab.dir / f"host{n}",
                ],
                f"host{n}.log",
            )
        )
        time.sleep(0.2)
    daemons += [
        lab.spawn(
            [BIN / "ccr", "gateway", "--name", f"gateway{n}", "--bind", f"127.0.0.{n}"], f"gateway{n}.log"
        )
        for n in (1, 2)
    ]
    time.sleep(1)
    for n in range(WORKLOADS):
        lab.create(f"kv{n}", 9000 + n, "64MiB", on=(f"host{n}", f"host{HOSTS - 1}"))
    clients = [Counter(9000 + n, pace=0.025) for n in range(WORKLOADS)]
    assert until(lambda: lab.ccr("status", "--check")[0] == 0 or time.sleep(2), 40), lab.ccr("status")

    def watch(label, seconds):
        before = dials(), cpu(members), cpu(daemons)
        time.sleep(seconds)
        rate, *cores = (
            (late - early) / seconds for early, late in zip(before, (dials(), cpu(members), cpu(daemons)))
        )
        say(
            f"{label}: {rate:.0f} dials a second; etcd takes {cores[0]:.2f} cores, and ccr's daemons "
            f"{cores[1]:.2f}"
        )
        return rate

    watch("before", 3)
    others = [lab.spawn(["sh", "-c", "while :; do :; done"], "others") for _ in range(60 * trigger)]
    watch("meanwhile", 20)
    for other in others:
        other.kill()
    rate = watch("after", 10)
    assert all(member.poll() is None for member in members), "a member of etcd died"
    for client in clients:
        client.worst()
    os.killpg(daemons[0].pid, signal.SIGKILL)
    time.sleep(2)
    until(lambda: all(now() - (client.sent or now()) < 1 for client in clients), 45)
    worst, status = max(client.worst() for client in clients), lab.ccr("status")[1].splitlines()[-1]
    say(f"the longest wait was {worst:.1f} s:", status)
    if worst > 5:
        return (
            f"after the overload had ended, daemons still dialled {rate:.0f} times a second, and a "
            f"host's death 10 s later stopped clients for {worst:.0f} s"
        )


main(scenario, hosts=0)
