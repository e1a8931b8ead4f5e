"""`apply` makes the cluster match its file, whose keys are the flags of `create`.

Triggers: `without-cpu` is added to the file of a workload that exists; then `apply --upgrade` gives it a
new build. The control has the key from the start, and one build. An `apply` that fails is right too.
Whether the waiver is in force shows in whether `set` would still change anything.
"""

from lab import main, say
from ops_lib import build

WAIVER = 'without-cpu = ["avx2"]\n'


def scenario(lab, trigger):
    def apply(program, waiver):
        (lab.dir / "fleet.toml").write_text(
            f'[workloads.kv]\nprogram = "{program}"\nmemory = "64MiB"\nport = 9000\n{waiver}'
        )
        return lab.ccr("apply", lab.dir / "fleet.toml", "--upgrade")

    old, new = build(lab, 1), build(lab, 2)
    assert (done := apply(old, "" if trigger else WAIVER))[0] == 0, done
    waive, missed = ("set", "kv", "--without-cpu", "avx2"), []
    for when, program in ("the key was added", old), ("an upgrade", new if trigger else old):
        code, text = apply(program, WAIVER)
        before, done, after = lab.ccr(*waive, "--dry-run"), lab.ccr(*waive), lab.ccr(*waive, "--dry-run")
        say("apply:", (code, text), before, done, after)
        assert done[0] == 0
        if code == 0 and before != after:
            missed.append(when)
    if missed:
        return (
            f"the file waives avx2 and apply exited with 0, but the workload still needs it after: {missed}"
        )


main(scenario)
