"""A whole witness restores, however little of its disk is free.

Trigger: the witness's disk fills, so that a bridge backs replies, and then every host restarts. The control
frees the disk first.
"""

import os

from lab import Kv, main, say, sh, until


def scenario(lab, trigger):
    lab.kill("host3")
    lab.mount(lab.data("host3"), "400M")
    lab.start("host3")
    assert until(lambda: lab.log("host3", 100).count("is listening on") > 1, 20)
    lab.create(memory="64MiB")
    filler = lab.data("host3") / "filler"
    sh("dd", "if=/dev/zero", f"of={filler}", "bs=1M")
    kv = Kv()
    for _ in range(4):
        kv("SET", "value", os.urandom(1 << 20))
    told = kv("INCR", "n")
    say(lab.status()["reason"])
    lab.kill(*lab.hosts)
    if not trigger:
        filler.unlink()
    lab.start(*lab.hosts)
    got = lab.get(seconds=20)
    return got != b"%d" % told and f"told {told}, and now {got}: {lab.status()['reason']}"


main(scenario)
