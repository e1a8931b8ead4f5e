"""A store that lists in another order, fails a listing or lets two writers win gives no wrong answer."""

import signal

import pytest
from archiving import await_archive, outcome, start_archiver
from harness.scope import wait_for
from mock_s3 import MockS3
from operating import ROOT, Client, create, expect, signal_host
from test_two_sites import Site, is_silent

URL = "s3://vault/ccr"


@pytest.fixture
def store(scope, monkeypatch):
    return MockS3(scope, monkeypatch)


@pytest.mark.parametrize("page_size", [1, 1000])
def test_a_listing_in_another_order_is_refused_however_it_is_paged(binaries, store, page_size):
    sample = ROOT / "tests/samples/archive-setback-v1"
    for file in filter(lambda path: path.is_file(), sample.rglob("*")):
        store.objects[f"ccr/kv/{file.relative_to(sample)}"] = file.read_bytes()
    store.page_size = page_size
    printed = outcome([binaries / "ccr", "replies", sample]).stdout
    assert printed and outcome([binaries / "ccr", "replies", f"{URL}/kv"]).stdout == printed

    store.sort = lambda keys: sorted(keys, reverse=True)
    done = outcome([binaries / "ccr", "replies", f"{URL}/kv"])
    assert (done.returncode, done.stdout) == (1, "") and "does not list its keys in order" in done.stderr


def test_a_store_that_lets_writes_that_overlap_all_win_is_refused(binaries, cluster, store):
    create(cluster, "kv", binaries / "ccr-kv")
    hand_over = "archive", "kv", "--to", URL, "--hand-over"
    for store.checks_condition in "before the body", "after the body":
        assert "on writes that overlap" in expect(cluster, 1, *hand_over)
        assert [name for name in store.objects if not name.endswith("/NOT-ATOMIC")] == ["ccr/kv/README"]
        store.objects.clear()  # or the marks would decide the next round

    store.checks_condition, store.denies = "atomically", lambda method, *_: method == "DELETE"
    expect(cluster, 0, *hand_over)
    store.checks_condition = "before the body"
    take_over = "create", "next", "--port", cluster.workload_ports[1], "--from", f"{URL}/kv", "--take-over"
    assert "on writes that overlap" in expect(cluster, 1, *take_over)


def test_a_store_that_was_caught_once_passes_no_later_race(scope, binaries, tmp_path, cluster, store):
    create(cluster, "kv", binaries / "ccr-kv")
    store.checks_condition = "before the body"
    archiver = start_archiver(scope, cluster, tmp_path, "--all", "--to", URL)
    archiver.wait_for_output("cannot archive kv: .*on writes that overlap")
    store.checks_condition = "atomically"
    create(cluster, "next", binaries / "ccr-kv")
    archiver.wait_for_output("cannot archive next: .*on writes that overlap")
    archiver.kill()
    refused = outcome(cluster.control.command("archive", "next", "--to", URL))  # bug 10405
    assert refused.returncode == 1 and "on writes that overlap" in refused.stderr
    assert [name for name in store.objects if not name.endswith("/NOT-ATOMIC")] == ["ccr/kv/README"]


def test_without_etcd_an_archiver_finds_claims_or_says_why_not(scope, binaries, tmp_path, cluster, store):
    store.sort = lambda keys: sorted(keys, key=lambda key: key.split("/"))  # as SeaweedFS does
    store.page_size = 2
    store.objects.update({f"ccr/{name}/README": b"" for name in ("a", "b", "kv-2")})
    old = Client(scope, create(cluster, "kv", binaries / "ccr-kv"))
    archiver = start_archiver(scope, cluster, tmp_path, "--all", "--to", URL)
    await_archive(cluster)
    archiver.kill()
    west = Site(scope, binaries, tmp_path / "west")
    port = west.workload_ports[0]
    expect(west, 0, "create", "kv", "--port", port, "--from", f"{URL}/kv", "--take-over", "--force")
    for member in "etcd1", "etcd2":
        signal_host(cluster, member, signal.SIGSTOP)
        scope.callback(signal_host, cluster, member, signal.SIGCONT)

    store.denies = lambda method, key, query: query.get("prefix") == "ccr/"
    archiver.restart()
    archiver.wait_for_output(f"warning.*cannot see whether another site has claimed {URL}: .*AccessDenied")
    store.denies = lambda method, key, query: "/hosts/" in key
    archiver.wait_for_output(f"warning.*cannot see whether another site has claimed {URL}/kv: .*AccessDenied")
    store.denies = lambda *_: False
    wait_for("the old site to fall silent", lambda: is_silent(old), 60)
