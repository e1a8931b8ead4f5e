"""What a guest's author sees of the stores that still fault."""

import re
import subprocess

import pytest
from harness.local_cluster import LocalCluster
from harness.processes import run
from operating import Client, create, fetch, metrics_address

# A timer writes a new page through each of three kinds of code. No compiler sees the store in `by_hand`.
GUEST = r"""
#include <ccr/guest.h>
#include <stdio.h>
#include <string.h>

char pages[1024][4096];
unsigned turn;
static char* next_page(void) { return pages[++turn * 7 % 1024]; }

__attribute__((noinline)) void by_hand(char* to) { __asm__ volatile("incb %0" : "+m"(*to)); }
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  ccr_set_timer(0);
  ccr_send(conn, data, size);
}
void ccr_on_timer(void) {
  char* text = next_page();
  snprintf(text, 64, "%u", turn);
  strcpy(next_page(), text);
  by_hand(next_page());
  ccr_set_timer(1000000);
}
"""


@pytest.fixture
def cluster(scope, binaries, tmp_path):
    return LocalCluster(scope, binaries / "ccr", tmp_path, ["--hosts", 3, "--with-metrics"])


@pytest.fixture
def start(scope, cluster, binaries, tmp_path):
    run(["cmake", "--install", binaries.parent, "--prefix", tmp_path / "a prefix, moved"])
    (tmp_path / "prefix").symlink_to("a prefix, moved")
    (tmp_path / "guest.c").write_text(GUEST)
    libraries = run(["pkg-config", "--cflags", "--libs", tmp_path / "prefix/lib/pkgconfig/ccr-guest.pc"])

    def start(name, *compiler):
        run([*compiler, "-O2", tmp_path / "guest.c", "-o", tmp_path / name, *libraries.split()])
        assert Client(scope, create(cluster, name, tmp_path / name, primary="host1")).ask("go") == "go"

    return start


def functions(cluster, name):
    lines = run(cluster.control.command("faults", name, "--seconds", 1)).splitlines()
    assert re.fullmatch(rf"{name}: [1-9]\d* faults in \d+\.\d s", lines[0])
    return {line.split(maxsplit=2)[2]: float(line.split()[1].rstrip("%")) for line in lines[2:]}


def test_only_what_no_compiler_saw_faults(cluster, start, tmp_path):
    driver = tmp_path / "prefix/bin/ccr-cc"
    start("gcc", driver)
    start("clang", "env", "CCR_CC=clang-19", driver, "-D_FORTIFY_SOURCE=3", "-flto")
    start("plain", "cc")
    start("stripped", driver, "-s")

    assert functions(cluster, "gcc") == functions(cluster, "clang") == {"by_hand": 100}
    plain = functions(cluster, "plain")
    assert plain["by_hand"] < 50 and any("strcpy" in name for name in plain)
    (address,) = functions(cluster, "stripped")
    assert run(["addr2line", "-fe", tmp_path / "gcc", address]).startswith("by_hand\n")

    row = cluster.control.status()["gcc"]
    assert row["faults"] > 0 and row["faults_per_second"] > 0
    page = fetch(metrics_address(cluster, "host1"), "/metrics")[1]
    assert float(re.search(r'^ccr_primary_faults_total\{.*"gcc".*\} (\S+)', page, re.M)[1]) >= row["faults"]
    for name in "gcc", "clang":
        cluster.control.verify(name)

    unknown = subprocess.run(list(map(str, cluster.control.command("faults", "nobody"))), capture_output=True)
    assert unknown.returncode == 1 and b"nobody" in unknown.stderr
