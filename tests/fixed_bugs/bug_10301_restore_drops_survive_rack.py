"""C24, F1, F2: a restored workload keeps its settings, or the command says which it drops.

Trigger: a workload with `--survive rack` is handed over and taken over, as in the drill. Then its rack dies.
The control repeats the flag."""
from contextlib import suppress

from archive_lib import archiver, await_well
from lab import Kv, main, say, until
from site_lib import GATEWAY, run, site


def scenario(lab, trigger):
    racks = dict(zip([f"host{n}" for n in range(1, 8)], "aaabbcc"))
    site(lab, racks.values())
    url = lab.dir / "vault/kv"
    run(
        lab,
        "create",
        "kv",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--survive",
        "rack",
        "--primary",
        "host1",
        "--",
        "ccr-kv",
    )
    first = archiver(lab, url.parent)  # noqa: F841
    await_well(lab)
    Kv(ip=GATEWAY)("INCR", "n")
    run(lab, "archive", "kv", "--to", url.parent, "--hand-over")
    run(lab, "delete", "kv", "--yes")
    code, text = run(
        lab,
        "create",
        "kv",
        "--port",
        9000,
        "--primary",
        "host1",
        "--from",
        url,
        "--take-over",
        *(() if trigger else ("--survive", "rack")),
        must=False,
    )
    if trigger and (code or "survive" in text):
        return None
    assert lab.protected()
    told = [Kv(ip=GATEWAY)("INCR", "n") for _ in range(20)][-1]
    row = lab.status()
    say({key: row.get(key) for key in ("survives", "primary", "standby", "witnesses", "settings")})
    lab.kill(*[host for host, rack in racks.items() if rack == racks[row["primary"]]])

    def count():
        with suppress(OSError):
            return Kv(ip=GATEWAY, timeout=3)("GET", "n")

    got = until(count, 25)
    say("after the rack's death:", got, lab.status()["state"], lab.status()["reason"])
    if got != str(told).encode():
        return (
            f"the take-over dropped --survive rack without a word; after the rack's death count {told} is"
            f" gone, and it is {lab.status()['state']}"
        )


main(scenario, hosts=0)
