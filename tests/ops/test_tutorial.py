"""The tutorial's guests, built in each of its three ways, survive a failover."""

import os
import re
import subprocess

from harness.processes import run
from operating import NICE, ROOT, Client, create, create_server, signal_host

EXAMPLES = ROOT / "examples"
TUTORIAL = ROOT / "docs" / "tutorial.md"
GUESTS = ("tickets", "tally")


def install_and_move(binaries, folder):
    run(["cmake", "--install", binaries.parent, "--prefix", folder / "first"])
    return (folder / "first").rename(folder / "moved")


def build_with_pkg_config(prefix, folder):
    """By the very commands that the tutorial gives."""
    folder.mkdir()
    for source in ("counter.c", "tickets.c", "tally.cpp"):
        (folder / source).symlink_to(EXAMPLES / source)
    environment = {**os.environ, "PKG_CONFIG_PATH": str(prefix / "lib" / "pkgconfig")}
    environment["PATH"] = f"{prefix / 'bin'}:{os.environ['PATH']}"
    for command in re.findall(r"^    (ccr-c[c+].*)$", TUTORIAL.read_text(), re.MULTILINE):
        subprocess.run(command, shell=True, cwd=folder, env=environment, check=True)
    return folder


def build_with_cmake(source, folder, *flags):
    run(["cmake", "-G", "Ninja", "-S", source, "-B", folder, *flags], 120)
    run([*NICE, "cmake", "--build", folder], 300)
    return folder


def check_failover(scope, cluster, folders, *servers):
    programs = [folder / guest for folder in folders for guest in GUESTS]
    assert all("__ccr_mark" in run(["nm", "--defined-only", program]) for program in programs)  # instrumented
    programs += servers
    clients = []
    for program in programs:
        name = f"{program.parent.name}-{program.name}"
        creator = create_server if program in servers else create
        clients.append(Client(scope, creator(cluster, name, program, primary="host1")))
    cluster.control.wait_until_protected(60)
    for client in clients:
        assert [client.ask("apple"), client.ask("apple")] == ["1", "2"]
    signal_host(cluster, "host1")
    for program, client in zip(programs, clients):
        assert client.ask("apple") == "3"
        assert client.ask("pear") == ("1" if program.name == "tally" else "4")


def test_the_tutorial_shows_the_examples():
    for name in ("counter.c", "tickets.c", "tally.cpp", "CMakeLists.txt"):
        assert (EXAMPLES / name).read_text() in TUTORIAL.read_text()


def test_guests_built_against_a_moved_install(scope, cluster, binaries, tmp_path):
    prefix = install_and_move(binaries, tmp_path)
    by_pkg_config = build_with_pkg_config(prefix, tmp_path / "pkg-config")
    by_cmake = build_with_cmake(EXAMPLES, tmp_path / "find-package", f"-DCMAKE_PREFIX_PATH={prefix}")
    check_failover(scope, cluster, [by_pkg_config, by_cmake], by_pkg_config / "counter")


def test_guests_built_by_fetch_content(scope, cluster, tmp_path):
    commit = run(["git", "-C", ROOT, "rev-parse", "HEAD"]).strip()
    folder = build_with_cmake(
        EXAMPLES / "fetch", tmp_path / "fetch", f"-DCCR_URL={ROOT.as_uri()}", f"-DCCR_COMMIT={commit}"
    )
    built = sorted(library.name for library in folder.rglob("*.a"))
    scripts = ["libccr-guest-needs.a"] * 2
    assert built == ["ccr-instances.a", "ccr-libc.a", "ccr-libstdcxx.a", *scripts, "libccr-guest.a"]
    assert not re.search(r"^\w+_DIR:PATH=.*/usr/", (folder / "CMakeCache.txt").read_text(), re.MULTILINE)
    check_failover(scope, cluster, [folder])
