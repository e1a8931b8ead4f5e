"""Only one site serves after a forced take-over.

Trigger: the old site's archiver cannot reach the store. In the control it can.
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
        url.parent.rename(lab.dir / "unmounted")
    archiver(lab, url.parent)
    time.sleep(8)
    before = old.last
    time.sleep(2)
    return old.last > before and f"the old workload has confirmed {old.last - before} more writes"


main(scenario)
