"""Who can read the secret and the witnesses, and how the secret changes."""

import hmac
import mmap
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from harness.local_cluster import LocalCluster
from harness.processes import run
from harness.scope import Failure, wait_for
from operating import Client, create, fetch, metrics_address, signal_host


def children(pid):
    return [
        child for task in Path(f"/proc/{pid}/task").glob("*/children") for child in task.read_text().split()
    ]


def resident_memory(pid):
    """Reading any other page would allocate it."""
    pages = []
    with open(f"/proc/{pid}/pagemap", "rb", 0) as table, open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if line.split()[1][0] != "r" or "[v" in line:
                continue
            first, end = (int(address, 16) // mmap.PAGESIZE for address in line.split()[0].split("-"))
            flags = os.pread(table.fileno(), 8 * (end - first), 8 * first)[7::8]
            present = (first + index for index, byte in enumerate(flags) if byte & 0x80)
            pages += [os.pread(memory.fileno(), mmap.PAGESIZE, page * mmap.PAGESIZE) for page in present]
    return b"".join(pages)


@pytest.fixture
def careless_umask():
    before = os.umask(0)
    yield
    os.umask(before)


def test_files_are_private_and_the_secret_goes_nowhere(scope, binaries, tmp_path, careless_umask):
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3, "--with-metrics"])
    control = cluster.control
    port = create(cluster, "kv", binaries / "ccr-kv", primary="host1", standby="host2", witness="host3")
    assert Client(scope, port).ask("SET key what-the-guest-was-told") == "+OK"

    folder = control.secret_file.parent
    assert any(path.is_file() for path in folder.glob("host3/witness/*/*"))
    for path in [folder, control.secret_file, *folder.glob("host?")]:
        assert path.stat().st_mode & 0o077 == 0, path
    for path in folder.glob("host?/**/*"):
        with suppress(FileNotFoundError):  # a draft has been renamed meanwhile
            assert path.stat().st_mode & 0o077 == 0, path

    (guest,), (parked,) = (children(cluster.process(host)["pid"]) for host in ("host1", "host2"))
    seen = {"guest": resident_memory(guest), "parked guest": resident_memory(parked)}
    assert b"what-the-guest-was-told" in seen["guest"]
    for words in (["status", "--hosts", "--json"], ["events"], ["logs", "kv"]):
        seen[words[0]] = run(control.command(*words)).encode()
    seen["etcd"] = run(
        ["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", control.etcd, "get", "--prefix", "/"]
    ).encode()
    seen["metrics"] = fetch(metrics_address(cluster, "host1"), "/metrics")[1].encode()
    seen |= {path: path.read_bytes() for path in [*tmp_path.rglob("*.log"), folder / "cluster.json"]}

    secret = control.secret_file.read_bytes()
    key = hmac.digest(secret, b"ccr link key", "sha256")
    forms = [secret, secret.hex().encode(), key, key.hex().encode()]
    assert [place for place, data in seen.items() if any(form in data for form in forms)] == []
    assert control.secret_file not in [link.readlink() for link in Path(f"/proc/{guest}/fd").iterdir()]


def test_a_bad_file_does_not_bring_a_retired_secret_back(cluster, binaries, tmp_path):
    create(cluster, "kv", binaries / "ccr-kv")
    control, secret = cluster.control, cluster.control.secret_file
    retired = replace(control, secret_file=Path(shutil.copy(secret, tmp_path / "first")))
    current = replace(control, secret_file=tmp_path / "second")
    current.secret_file.write_bytes(os.urandom(32))

    def wait_until_all_log(text):
        logs = [*secret.parent.glob("host*.log"), *secret.parent.glob("gateway*.log")]
        assert logs
        wait_for(text, lambda: all(text in log.read_text() for log in logs))

    Path(shutil.copy(current.secret_file, tmp_path / "next")).rename(secret)
    wait_until_all_log("has a new secret")
    secret.write_bytes(b"")
    wait_until_all_log("is too short")
    current.verify("kv")
    with pytest.raises(Failure, match="secret"):
        retired.verify("kv")


def test_doctor_names_a_next_secret_that_others_may_read(cluster):
    following = cluster.control.secret_file.with_suffix(".next")
    following.write_bytes(os.urandom(32))
    following.chmod(0o644)
    assert f"others may read {following}" in run(cluster.control.command("doctor"))


TLS_RULES = ["MaxProtocol=TLSv1.2", "Protocol=-TLSv1.3", "CipherString=ALL@SECLEVEL=4"]
TLS_RULES += ["VerifyMode=Peer", "CipherString=SUITEB192"]
OPENSSL_RULES = [f"ssl_conf=b\n[b]\nsystem_default=c\n[c]\n{rule}" for rule in TLS_RULES]
OPENSSL_RULES += ["alg_section=b\n[b]\ndefault_properties=fips=yes"]


@pytest.mark.parametrize("rule", OPENSSL_RULES, ids=lambda rule: rule.split()[-1])
def test_links_and_backups_ignore_openssls_settings(scope, binaries, tmp_path, monkeypatch, rule):
    settings, key = tmp_path / "openssl.cnf", tmp_path / "key"
    settings.write_text(f"openssl_conf=a\n[a]\n{rule}\n")
    key.write_text(os.urandom(32).hex())
    monkeypatch.setenv("OPENSSL_CONF", str(settings))
    cluster = LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3])
    assert "all answer" in run(cluster.control.command("doctor"))
    assert Client(scope, create(cluster, "kv", binaries / "ccr-kv")).ask("SET key value") == "+OK"
    run(cluster.control.command("backup", "kv", tmp_path / "kv.ccr", "--key-file", key))


def count_until(client, stop):
    count = 0
    while not stop.is_set():
        count += 1
        assert client.ask("INCR n") == f":{count}"
    return count


def test_the_secret_changes_under_load(scope, cluster, binaries, tmp_path):
    """Each step is followed by a switchover, which opens new links between hosts and from gateways."""
    control, secret = cluster.control, cluster.control.secret_file
    following, old = secret.with_suffix(".next"), secret.with_suffix(".old")
    outsider = replace(control, secret_file=Path(shutil.copy(secret, tmp_path / "first")))
    client = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    stop = threading.Event()
    counted = scope.enter_context(ThreadPoolExecutor()).submit(count_until, client, stop)
    scope.callback(stop.set)

    def switch_over():
        control.wait_until_protected(60)
        run(control.command("switchover", "kv"))

    following.touch(0o600)
    following.write_bytes(os.urandom(32))
    switch_over()
    old.hardlink_to(secret)
    following.rename(secret)
    switch_over()
    outsider.verify("kv")  # a machine that is one step behind
    old.unlink()
    with pytest.raises(Failure, match="secret"):
        outsider.verify("kv")
    signal_host(cluster, control.wait_until_protected(60)["kv"]["primary"])
    control.wait_until_protected(60)

    stop.set()
    count = counted.result()
    assert count > 0 and client.ask("INCR n") == f":{count + 1}"
    control.verify("kv")
