"""A host of 0.3.2 would undo a newer guest's epoch wrongly, but takes no copy whose features it lacks."""

import json
import lzma

from harness.processes import run
from operating import ROOT, create

# Every bit that such a host can publish.
OLD_FEATURES = (1 << 24) - 1 | sum(1 << bit for bit in (32, 50, 51, 54, 62))


def test_only_old_guests_may_run_on_old_hosts(cluster, binaries, tmp_path):
    control = cluster.control

    def fits_an_old_host(name):
        get = ["etcdctl", "--endpoints", control.etcd, "get", "--print-value-only", f"/ccr/workloads/{name}"]
        features = json.loads(run(["env", "ETCDCTL_API=3", *get]))["value"]["spec"]["cpu_features"]
        assert features & OLD_FEATURES
        return features & ~OLD_FEATURES == 0

    old = tmp_path / "tally"
    old.write_bytes(lzma.decompress((ROOT / "tests/samples/guest-v1/tally.xz").read_bytes()))
    old.chmod(0o755)
    create(cluster, "old", old)
    assert fits_an_old_host("old")

    create(cluster, "new", binaries / "ccr-kv")
    backup = tmp_path / "new.ccr"
    run(control.command("backup", "new", backup))
    for name, port, program in (
        ("restored", cluster.workload_ports[2], []),
        ("converted", cluster.workload_ports[3], ["--", binaries / "ccr-kv"]),
    ):
        run([*control.command("create", name, "--port", port, "--from", backup), *program])
    assert not any(map(fits_an_old_host, ["new", "restored", "converted"]))
