"""Under `--survive rack` with three racks, commands move a witness. The control has `--survive host`."""

from lab import main, say, until
from rack_lib import Racks


def scenario(lab, trigger):
    racks, bugs = Racks(lab, "a1 a2 a3 b1 b2 c1"), []
    racks.create(
        "kv",
        "--primary",
        "a1",
        "--standby",
        "a2",
        "--witness",
        "c1",
        "--survive",
        "rack" if trigger else "host",
    )
    assert racks.run("set", "kv", "--unset", "standby,witness")[0] == 0 and lab.protected()
    racks.brief()
    if racks.run("set", "kv", "--primary", "c1", "--dry-run")[0] == 0:
        code, text = racks.run("set", "kv", "--primary", "c1", timeout=90)
        say(lab.ccr("events", "kv")[1][-900:])
        status = racks.brief()
        if code:
            bugs.append(
                "`set --primary c1` passed its dry run, and failed with all hosts well and empty"
                f" ({text.splitlines()[-1][:70]}); its named primary is now {status['settings']['primary']!r}"
            )
    assert racks.run("delete", "kv", "--yes")[0] == 0

    for n in range(4):
        racks.create(
            f"k{n}",
            "--primary",
            f"a{n % 3 + 1}",
            "--witness",
            "b1",
            "--survive",
            "rack" if trigger else "host",
            port=9100 + n,
        )
        assert racks.run("set", f"k{n}", "--unset", "witness")[0] == 0
    for attempt in range(4):
        assert until(lambda: lab.ccr("status", "--check")[0] == 0, 30)
        code, text = racks.run("rebalance")
    if code == 0 and (moves := racks.json("rebalance", "--dry-run")["moves"]):
        bugs.append(f"`rebalance` has exited 0 four times, and still has the same to move: {moves}")
    return "; ".join(bugs)


main(scenario, hosts=0)
