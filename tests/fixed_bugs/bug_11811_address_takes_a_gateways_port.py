"""A gateway with `--bind 0.0.0.0` shares host1's machine. A workload with an address has a client on the same
port. The gateway restarts."""
import time
from contextlib import suppress

from address_lib import SERVICE, create_at_address, machines
from lab import BIN, Kv, main, until


def scenario(lab, trigger):
    machines(lab)
    lab.processes["gateway1"] = {
        "pid": 0,
        "argv": [*lab.inside["host1"], BIN / "ccr", "gateway", "--name", "gateway1", "--bind", "0.0.0.0"],
    }
    lab.start("gateway1")
    time.sleep(1)
    lab.create("plain", on=("host4", "host5", "host3"))
    create_at_address(lab, "addressed")
    assert lab.protected("plain") and lab.protected("addressed")
    assert Kv(ip="10.98.0.11")("INCR", "n") == 1
    if trigger:
        client = Kv(ip=SERVICE)
        assert client("INCR", "n") == 1
    lab.kill("gateway1"), lab.start("gateway1")

    def served():
        with suppress(OSError):
            return Kv(ip="10.98.0.11", timeout=3)("GET", "n") == b"1"

    if not until(served, 30):
        return f"30 s after its restart the gateway serves nobody: {lab.log('gateway1', 1)}"


main(scenario, hosts=0)
