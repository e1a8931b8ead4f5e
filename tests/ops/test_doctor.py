"""`ccr doctor` on set-ups where a host or `ccr create` would fail."""

import json
import os
import re
import signal
import subprocess

import pytest
from harness.etcd import READY, client_urls, member_command
from harness.local_cluster import LocalCluster, free_ports
from harness.processes import Process, program, run
from harness.scope import wait_for
from operating import signal_host


@pytest.fixture
def doctor(binaries, tmp_path):
    """Returns the failures, each with its fix."""
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_bytes(os.urandom(32))

    def failures(*flags, secret_file=secret, enter=()):
        words = [*enter, program(binaries, "ccr"), "doctor", f"--secret-file={secret_file}", *flags]
        done = subprocess.run(words, capture_output=True, text=True, cwd=tmp_path, timeout=60, check=False)
        found = dict(re.findall(r"^FAIL +(\w+) +(.*\n.*)", done.stdout, re.MULTILINE))
        assert done.returncode == bool(found)
        return found

    return failures


@pytest.fixture
def start_etcd(scope, tmp_path):
    def start(*flags, scheme="http"):
        port = free_ports(scope, 2)[0]
        plain = client_urls(["127.0.0.1"], port)[0]
        url = plain.replace("http", scheme)
        command = [word.replace(plain, url) for word in member_command(["127.0.0.1"], port, 0, tmp_path)]
        Process(scope, "etcd", [*command, *flags], tmp_path).wait_for_output(READY)
        return f"--etcd={url}"

    return start


def certify(folder, name, usage=None):
    """Without a usage it makes the authority."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split()
    command += ["-subj", f"/CN={name}", "-keyout", folder / f"{name}.key", "-out", folder / f"{name}.pem"]
    if usage:
        command += ["-CA", folder / "ca.pem", "-CAkey", folder / "ca.key"]
        command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", f"extendedKeyUsage={usage}"]
    run(command)


@pytest.mark.parametrize("usage", ["serverAuth", "serverAuth,clientAuth"])
def test_certificates(doctor, start_etcd, tmp_path, usage):
    certify(tmp_path, "ca")
    certify(tmp_path, "server", usage)
    certify(tmp_path, "client", "clientAuth")
    flags = [f"--cert-file={tmp_path}/server.pem", f"--key-file={tmp_path}/server.key"]
    etcd = start_etcd(*flags, "--client-cert-auth", f"--trusted-ca-file={tmp_path}/ca.pem", scheme="https")
    found = doctor(etcd, "--etcd-ca=ca.pem", "--etcd-cert=client.pem", "--etcd-key=client.key")
    if usage == "serverAuth":
        assert "--cert-file needs the extended key usage clientAuth" in found.pop("etcd")
        assert not found
    else:
        assert "etcd" not in found
        assert "fix: give --etcd-ca" in doctor(etcd)["etcd"]
        assert "fix: give --etcd-cert and --etcd-key" in doctor(etcd, "--etcd-ca=ca.pem")["etcd"]


def test_an_etcd_that_wants_a_user(doctor, start_etcd):
    etcd = start_etcd()
    for words in ("user add root:word", "user grant-role root root", "auth enable"):
        run(["env", "ETCDCTL_API=3", "etcdctl", etcd.replace("--etcd", "--endpoints"), *words.split()])
    assert "etcdctl auth disable" in doctor(etcd)["etcd"]


def test_an_etcd_that_takes_only_small_transactions(doctor, start_etcd):
    assert "--max-txn-ops 128" in doctor(start_etcd("--max-txn-ops=4"))["etcd"]


def test_hosts_that_cannot_take_a_workload(doctor, scope, binaries, tmp_path):
    control = LocalCluster(scope, program(binaries, "ccr"), tmp_path, ["--hosts", 3]).control
    etcd = f"--etcd={control.etcd}"
    secret = tmp_path / "cluster" / "secret"
    assert not doctor(etcd, secret_file=secret)
    assert "the same secret" in doctor(etcd)["hosts"]
    run(control.command("drain", "host3"))
    assert "host3: draining" in doctor(etcd, secret_file=secret)["hosts"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_a_data_folder_that_runs_no_programs(doctor, tmp_path):
    (tmp_path / "data").mkdir()
    mounted = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o noexec none data && exec "$@"', "sh"]
    assert "noexec" in doctor("--data=data", enter=mounted)["disk"]


def test_too_few_notaries_and_a_daemon_that_is_refused(cluster):
    control = cluster.control

    def verdict():
        return re.findall(r"^(\w+) +notaries +(.*)", run(control.command("doctor")), re.MULTILINE)

    assert verdict() == [("ok", "5 hosts can sign records")]
    signal_host(cluster, "notary1", signal.SIGTERM)
    wait_for("it to go", lambda: "notary1" not in run(control.command("status", "--hosts")))
    ((level, text),) = verdict()
    assert level == "warn" and text.startswith("4 hosts can sign")
    old = '{"format":1,"order":"","value":{"name":"old"}}'
    run(["etcdctl", f"--endpoints={control.etcd}", "put", "/ccr/gateways/old", old])
    for words in ["doctor"], ["status", "--check"]:  # bug 621
        command = control.command(*words)
        done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        assert done.returncode != 0 and "is refused, and runs on gateway old" in done.stdout


def test_scripts_get_the_findings_as_json(binaries, tmp_path):
    words = [program(binaries, "ccr"), "doctor", "--json", f"--secret-file={tmp_path / 'absent'}"]
    done = subprocess.run(words, capture_output=True, text=True, cwd=tmp_path, timeout=60, check=False)
    checks = {check["check"]: check for check in json.loads(done.stdout)["checks"]}
    assert done.returncode == 1
    assert [checks[name]["result"] for name in ("kernel", "cluster", "secret")] == ["ok", "warn", "fail"]
    assert "absent" in checks["secret"]["text"] and "/etc/ccr/ccr.toml" in checks["cluster"]["fix"]
