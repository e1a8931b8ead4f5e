"""Programs of runtime version 1. The sample is tests/ops/tally_guest.c, as ccr 0.3.2 linked it."""

import lzma
import socket

from harness.control import ROLES, Workload
from harness.scope import wait_for
from harness.usage import children

PORT = 9000


def test_an_old_guest_is_parked_only_after_its_fill_and_fails_over(start_cluster, scope, root, tmp_path):
    """It protects single pages as soon as it is parked, and a fill's threads can make Linux forget that."""
    cluster = start_cluster(hosts=4)
    program = tmp_path / "tally"
    program.write_bytes(lzma.decompress((root / "tests/samples/guest-v1/tally.xz").read_bytes()))
    program.chmod(0o755)
    cluster.control.create(Workload("tally", PORT, "128MiB", [program]), dict(zip(ROLES, cluster.hosts)))
    connection = scope.enter_context(socket.create_connection((cluster.address("gateway0"), PORT), 60))
    replies = scope.enter_context(connection.makefile("rb"))

    def ask(line):
        connection.sendall(line + b"\n")
        return replies.readline().strip()

    def is_well_under_way():
        resync = cluster.status().get("tally", {}).get("resync")
        return resync and resync["done_bytes"] > 4 << 20

    assert [ask(b"fill 100"), ask(b"add")] == [b"ok", b"1"]
    cluster.control.wait_until_protected(60)
    cluster.network.limit("host3", 3e6)
    cluster.kill("host1")
    wait_for("the fill", is_well_under_way)
    assert children(cluster.processes["host3"].pid) == []

    cluster.network.unlimit("host3")
    assert cluster.control.wait_until_protected(60)["tally"]["standby"] == "host3"
    cluster.kill("host0")
    assert [ask(b"add"), ask(b"audit")] == [b"2", b"sound"]
