"""An archive that `ccr status` calls current can be restored.

Trigger: a bit flips in the memory of a primary that has no standby.
"""

import time

from archive_lib import archiver, await_well
from lab import Counter, Kv, main
from ops_lib import SOUND, SPOILT, spoil, store_balance


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    store_balance(Kv())
    archiver(lab, lab.dir / "vault")
    Counter()
    await_well(lab)
    assert lab.ccr("verify", "kv")[0] == 0
    lab.kill("host2")
    if trigger:
        assert spoil(lab, "host1", SOUND, SPOILT)
    time.sleep(20)
    text = lab.ccr("create", "again", "--port", 9001, "--from", lab.dir / "vault/kv")[1]
    return "differs from the primary's" in text and text


main(scenario)
