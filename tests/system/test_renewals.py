"""Witnesses that take a fresh image from the primary, in place of a merge."""

import random
import socket
from contextlib import suppress
from pathlib import Path

from fault_run.trial import PRIMARY, STANDBY, WITNESS
from harness.processes import run
from harness.scope import wait_for
from test_keeping import PATIENCE, Counter, stop_all
from test_stored_copies import flip_and_verify

LOG_LIMIT = "96MiB"  # a short log is always merged
RENEWED = "its witness has a fresh image"
STEADY_KEYS = 12


def is_renewing(cluster):
    for thread in Path(f"/proc/{cluster.processes[PRIMARY].pid}/task").iterdir():
        with suppress(OSError):  # threads come and go
            if (thread / "comm").read_text() == "renewal\n":
                return True
    return False


class Values:
    """Most of them stay, and two are written over and over."""

    def __init__(self, store):
        self._store, self._values = store, {}
        for key in range(STEADY_KEYS):
            self._set(key)

    def churn_until(self, what, has_happened):
        def look():
            if not is_renewing(self._store.cluster):  # the log must not outrun it
                self._set(STEADY_KEYS + random.randrange(2))
            self._store.count()
            return has_happened()

        wait_for(what, look, 3 * PATIENCE, 0.005)

    def check(self):
        address = (self._store.cluster.address("gateway0"), self._store.port)
        with socket.create_connection(address, PATIENCE) as link, link.makefile("rb") as replies:
            for key, value in self._values.items():
                link.sendall(b"GET %d\r\n" % key)
                expected = b"$%d\r\n%s\r\n" % (len(value), value)
                is_right = replies.read(len(expected)) == expected
                assert is_right, key

    def _set(self, key):
        self._values[key] = random.randbytes(512 << 10)
        assert self._store.ask(b"SET", b"%d" % key, self._values[key]) == "+OK"


def renewed(cluster):
    return [RENEWED in cluster.processes[host].output() for host in (PRIMARY, WITNESS)]


def test_fresh_images_outlast_a_power_cut(start_cluster):
    cluster = start_cluster(hosts=3, log_limit=LOG_LIMIT)
    store = Counter(cluster, "app")
    values = Values(store)
    values.churn_until("fresh images", lambda: all(renewed(cluster)))
    store.wait_until_protected()
    cluster.control.verify("app")
    stop_all(cluster)
    cluster.repair()
    store.count()
    values.check()


def test_a_primary_that_differs_renews_no_witness(start_cluster):
    cluster = start_cluster(hosts=3, log_limit=LOG_LIMIT)
    store = Counter(cluster, "app")
    values = Values(store)
    store.wait_until_protected()
    flip_and_verify(cluster, PRIMARY)
    first_segments = [store.folder_on(host) / "log-00000000" for host in (PRIMARY, WITNESS)]
    values.churn_until("shorter logs", lambda: not any(path.exists() for path in first_segments))
    assert not any(renewed(cluster))
    store.wait_for("its replicas", lambda row: row["in_sync"])
    run(cluster.control.command("switchover", "app"))
    assert store.wait_until_protected()["primary"] == STANDBY
    cluster.control.verify("app")
    values.check()
