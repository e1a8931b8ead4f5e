"""`set` and `apply` check all that they are given before they change anything, and `--dry-run` makes the
same checks.

Triggers: `set --memory` is below what the guest uses; a fleet's file replaces one workload by another,
whose host's name is misspelt.
"""

import os

from lab import Kv, main, say


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    kv, found = Kv(), []
    for key in range(20):
        kv("SET", key, os.urandom(1 << 20))
    (fleet := lab.dir / "fleet.toml").write_text(
        '[workloads.next]\nprogram = "ccr-kv"\nmemory = "64MiB"\nport = 9000\nprimary = '
        f'"{"hots1" if trigger else "host1"}"\n'
    )
    for argv in (
        ("set", "kv", "--memory", "2MiB" if trigger else "48MiB"),
        ("apply", fleet, "--prune", "--yes"),
    ):
        dry, real = lab.ccr(*argv, "--dry-run"), lab.ccr(*argv)
        say(argv[0], dry, real)
        if dry[0] == 0 and real[0] != 0:
            found.append(
                f"{argv[0]} --dry-run exited with 0, and the same without it said "
                f"'{real[1].splitlines()[-1]}'"
            )
    if lab.get(seconds=3) == "NO ANSWER":
        found.append("the apply that failed had first deleted kv, so nobody serves its port")
    return "; ".join(found)


main(scenario)
