"""`ccr up`, started again on its folder, keeps its workloads. Trigger: it was made with --hosts 3, and is
started with --hosts 5.

An `up` that refuses the other number is right, if the old number then works.
"""

import json

from lab import BIN, Kv, main, say, until


def restart(lab, hosts):
    lab.children[-1].terminate()
    lab.children[-1].wait(60)
    (log := lab.dir / "up").write_text("")
    up = lab.spawn([BIN / "ccr", "up", "--dir", lab.dir / "c", "--hosts", hosts, "--with-metrics"], "up")
    assert until(lambda: up.poll() is not None or "ready" in log.read_text().split(), 60)
    lab.processes = (
        {p["name"]: p for p in json.loads((lab.dir / "c/cluster.json").read_text())["processes"]}
        if up.poll() is None
        else {}
    )
    say(f"up --hosts {hosts}:", log.read_text().splitlines()[-1], list(lab.processes))
    return up.poll() is None


def scenario(lab, trigger):
    lab.create(memory="64MiB", on=())
    assert Kv()("INCR", "n") == 1
    assert restart(lab, 5 if trigger else 3) or restart(lab, 3)
    if (got := lab.get(seconds=30)) != b"1":
        row = lab.status()
        say("recover:", recovered := lab.ccr("recover", "kv"))
        return (
            f"up said ready, but a client gets {got} for 30 s, and recover exits with {recovered[0]}; "
            f"kv is {row['state']}: {row['reason']}"
        )


main(scenario)
