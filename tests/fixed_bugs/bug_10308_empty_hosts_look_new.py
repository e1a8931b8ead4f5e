"""S1, C8: ccr never goes on from an older history by itself, even if etcd is lost and any hosts stay away.

Trigger: the site loses power. etcd comes back empty, the workload's five hosts stay away, three new hosts are
started, and so are the gateways. The usual `ccr apply` of the unchanged file runs. In the control one old
host is back too. A refusal is right."""
import shutil
import time

from moving_disk_lib import show
from lab import BIN, Kv, main, say, until


STORE, GATEWAYS = ("etcd1", "etcd2", "etcd3"), ("gateway1", "gateway2")


def scenario(lab, trigger):
    fleet = lab.dir / "fleet.toml"
    fleet.write_text('[workloads.kv]\nprogram = "ccr-kv"\nmemory = "64MiB"\nport = 9000\n')
    code, text = lab.ccr("apply", fleet)
    assert code == 0, text
    kv = Kv()
    told, row = [kv("INCR", "n") for _ in range(200)][-1], show(lab, "before")
    lab.kill(*lab.processes)
    for name in STORE:
        shutil.rmtree(lab.data(name))
    lab.start(*STORE)
    assert until(lambda: lab.ccr("status")[0] == 0, 20)
    for n in range(1, 4):
        lab.processes[f"new{n}"] = {
            "pid": 0,
            "argv": [
                BIN / "ccr",
                "host",
                "--name",
                f"new{n}",
                "--listen",
                f"127.0.0.1:{12100 + n}",
                "--data",
                lab.data(f"new{n}"),
            ],
        }
        lab.start(f"new{n}")
    lab.start(*GATEWAYS, *([] if trigger else [row["primary"]]))
    time.sleep(5)
    code, text = lab.ccr("apply", fleet, timeout=60)
    say("apply:", code, text)
    got = lab.get(seconds=3)
    if got != "NO ANSWER" and int(got or 0) < told:
        return (
            f"a client was told {told}; `apply` exits {code}, and the same port then answers {got}, in the"
            f" state {lab.status()['state']}"
        )


main(scenario, hosts=5)
