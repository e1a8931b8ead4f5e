"""The Debian package, unpacked away from the checkout."""

import os
import re
import shutil
import subprocess
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness.local_cluster import LocalCluster
from harness.processes import Process, run
from harness.scope import Failure, temporary_directory
from operating import ROOT, Client, create, signal_host

NOBODY = 65534


@pytest.fixture(scope="module")
def unpacked(binaries):
    with ExitStack() as stack:
        folder = temporary_directory(stack)
        folder.chmod(0o755)
        run(["cpack", "--config", binaries.parent / "CPackConfig.cmake", "-B", folder], 300)
        run(["dpkg-deb", "--raw-extract", *folder.glob("ccr_*.deb"), folder / "root"])
        yield folder / "root"


def test_it_has_what_an_operator_needs(unpacked):
    for name in (
        "ccr/alerts.yml",
        "ccr/dashboard.json",
        "doc/ccr/operating.md",
        "doc/ccr/examples/tickets.c",
    ):
        assert (unpacked / "usr/share" / name).is_file()
    assert sorted(os.listdir(unpacked / "usr/bin")) == ["ccr", "ccr-c++", "ccr-cc", "ccr-kv", "ccr-matcher"]
    assert "libzstd1" in (unpacked / "DEBIAN/control").read_text()
    assert (unpacked / (unpacked / "DEBIAN/conffiles").read_text().strip("/\n")).is_file()
    assert "Creating user 'ccr'" in subprocess.getoutput(
        f"systemd-sysusers --dry-run --root {unpacked} ccr.conf"
    )


def test_its_manual_has_no_dead_link(unpacked):
    manual = unpacked / "usr/share/doc/ccr"
    assert (manual / "README.md").is_file() and (manual / "CHANGELOG.md").is_file()
    for page in manual.rglob("*.md"):
        for target in re.findall(r"\]\((?!https?:)([\w./-]+)[#)]", page.read_text()):
            assert (page.parent / target).exists(), page


@pytest.mark.parametrize("compiler", ["g++-12", "clang++-19"])
def test_its_compilers_build_a_guest(unpacked, tmp_path, compiler):
    flags = run(["pkg-config", "--cflags", "--libs", unpacked / "usr/lib/pkgconfig/ccr-guest.pc"]).split()
    source, guest = unpacked / "usr/share/doc/ccr/examples/tally.cpp", tmp_path / "tally"
    run(["env", f"CCR_CXX={compiler}", unpacked / "usr/bin/ccr-c++", source, "-o", guest, *flags], 120)
    assert "__ccr_mark" in run(["nm", "--defined-only", guest])


@pytest.mark.parametrize("daemon", ["host", "gateway", "archive"])
def test_units_are_valid_and_unprivileged(unpacked, tmp_path, daemon):
    text = (unpacked / f"usr/lib/systemd/system/ccr-{daemon}.service").read_text()
    granted = "CAP_BPF CAP_NET_ADMIN CAP_NET_RAW CAP_NET_BIND_SERVICE" * (daemon == "host")
    assert {"User=ccr", "NoNewPrivileges=yes", f"CapabilityBoundingSet={granted}"} <= set(text.splitlines())
    assert "\nPrivateTmp" not in text  # a folder under /var/tmp would be wiped at each stop
    unit = tmp_path / f"ccr-{daemon}.service"
    unit.write_text(text.replace("=/usr/bin/", f"={unpacked}/usr/bin/"))
    verified = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert verified.returncode == 0 and unit.name not in verified.stderr, verified.stderr


def test_the_hosts_unit_waits_for_its_process(scope, tmp_path):
    unit = (ROOT / "packaging/systemd/ccr-host.service").read_text()
    line = re.search(r"^ExecStop=-(.*)", unit, re.MULTILINE)[1].replace("$$", "$")
    script = "trap 'sleep 0.3; echo stopped; exit' TERM; echo $$; while sleep 0.05; do :; done"
    slow = Process(scope, "slow", ["sh", "-c", 'sh -c "$0"; true', script], tmp_path)
    slow.wait_for_output(r"^\d+$")
    run(["env", f"MAINPID={slow.output().strip()}", "sh", "-c", line])
    assert "stopped" in slow.output()


@pytest.mark.parametrize("daemon", ["host", "gateway"])
def test_the_configuration_says_what_it_lacks(unpacked, tmp_path, daemon):
    shipped, edited = unpacked / "etc/ccr/ccr.toml", tmp_path / "ccr.toml"
    with pytest.raises(Failure, match="--name is required"):
        run([unpacked / "usr/bin/ccr", daemon, "--config", shipped])
    edited.write_text(re.sub(r"^#(?=\w)", "", shipped.read_text(), flags=re.MULTILINE))
    with pytest.raises(Failure, match=f"{tmp_path}/secret"):  # which is read before anything is contacted
        run([unpacked / "usr/bin/ccr", daemon, "--config", edited, "--etcd", "https://127.0.0.1:1"])


def test_each_example_in_the_configuration_is_a_flag_of_its_table(unpacked):
    text = re.sub(r"^#(?=\w)", "", (unpacked / "etc/ccr/ccr.toml").read_text(), flags=re.MULTILINE)
    for command in ("host", "gateway", "archive"):
        flags = re.findall(r"^  --([\w-]+)", run([unpacked / "usr/bin/ccr", command, "--help"]), re.MULTILINE)
        assert set(tomllib.loads(text)[command]) <= set(flags)


def test_an_ordinary_user_fails_a_workload_over(scope, unpacked):
    home = temporary_directory(scope)
    enter = ["env", "--ignore-environment", f"--chdir={home}", "PATH=/usr/bin:/bin"]
    if os.geteuid() == 0:
        shutil.chown(home, NOBODY, NOBODY)
        enter += ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--no-new-privs"]
        enter += ["--pdeathsig=keep"]
    cluster = LocalCluster(scope, unpacked / "usr/bin/ccr", home, ["--hosts", 4], enter)
    assert Path(f"/proc/{cluster.process('host1')['pid']}").stat().st_uid != 0

    client = Client(scope, create(cluster, "kv", "ccr-kv", primary="host1"))
    assert client.ask("INCR visits") == ":1"
    signal_host(cluster, "host1")
    assert client.ask("INCR visits") == ":2"
    assert cluster.control.wait_until_protected(60)["kv"]["primary"] != "host1"
    cluster.control.verify("kv")
