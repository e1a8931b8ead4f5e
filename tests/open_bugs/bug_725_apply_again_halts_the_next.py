"""`apply --upgrade` tries one workload first, and none after a failure, so a bad build costs one workload.

The new build halts as soon as it runs. Trigger: the failed command is run again, twice, as a job that
retries would.
"""

from lab import main, say
from ops_lib import ask, build

PORTS = {"a": 9001, "b": 9002, "c": 9003}


def scenario(lab, trigger):
    fleet = lab.dir / "fleet.toml"
    workloads = "".join(f"[workloads.{name}]\nport = {port}\n" for name, port in PORTS.items())

    def describe(program):
        return fleet.write_text(f'[defaults]\nprogram = "{program}"\nmemory = "64MiB"\n{workloads}')

    describe(build(lab, 1))
    assert (done := lab.ccr("apply", fleet))[0] == 0, done
    describe(build(lab, 2, "-DCRASHES"))
    for _ in range(3 if trigger else 1):
        say("apply --upgrade:", lab.ccr("apply", fleet, "--upgrade"))
        say({name: lab.status(name)["state"] for name in PORTS})
    silent = [name for name, port in PORTS.items() if not ask(port, 3)]
    if len(silent) > 1:
        return (
            "each run of the failed `apply --upgrade` halted one more workload with the build that "
            f"had halted the first: {silent} serve nobody"
        )


main(scenario)
