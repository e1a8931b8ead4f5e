"""An old site halts once its archiver can read the claim, even while its etcd is down.

Trigger: the archiver starts during that outage. In the control etcd is up.
"""

import time

from archive_lib import archiver, await_well
from lab import Counter, main


def scenario(lab, trigger):
    url = lab.dir / "vault/kv"
    lab.create(memory="64MiB")
    first, old = archiver(lab, url.parent), Counter()
    await_well(lab)
    first.kill()
    code, text = lab.ccr("create", "next", "--port", 9001, "--from", url, "--take-over", "--force")
    assert code == 0, text
    if trigger:
        lab.kill("etcd1", "etcd2", "etcd3")
    archiver(lab, url.parent)
    time.sleep(8)
    before = old.last
    time.sleep(2)
    return old.last > before and f"the old workload has confirmed {old.last - before} more writes"


main(scenario)
