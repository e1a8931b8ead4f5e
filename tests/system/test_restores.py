"""A whole witness restores, and protection returns, whatever is wrong with other disks."""

from fault_run.trial import PRIMARY, STANDBY, WITNESS
from test_keeping import Counter


def test_a_restore_passes_over_a_host_whose_disk_is_stalled(start_cluster):
    flags = {WITNESS: ["--roles=witness"], "host4": ["--roles=standby"]}  # so host3 is the first choice
    cluster = start_cluster(hosts=5, disks=True, flags=flags)
    store = Counter(cluster)
    cluster.disks["host3"].stall()
    cluster.freeze(PRIMARY, STANDBY)
    cluster.kill(PRIMARY, STANDBY)
    store.count()
    assert cluster.status()["kv"]["primary"] == "host4"
