"""After etcd's loss and `recover --all`, `apply` calls a server unchanged whose password and file the fleet's
file has changed."""
import time

from lab import main, say, sh
from obedient_lib import ask, build_probe


def scenario(lab, trigger):
    build_probe(lab)

    def apply(token, *flags):
        (lab.dir / "limits").write_text(token + "\n")
        (lab.dir / "fleet.toml").write_text(
            '[workloads.kv]\nprogram = "./probe"\nmemory = "64MiB"\nport = "9000:7000"\nfile = "limits"\nenv'
            f' = {{ TOKEN = "{token}" }}\n'
        )
        return lab.ccr("apply", lab.dir / "fleet.toml", *flags)

    assert apply("leaked")[0] == 0
    if trigger:
        members = [name for name in lab.processes if name.startswith("etcd")]
        lab.kill(*members)
        for name in members:
            sh("rm", "-rf", lab.data(name), check=True)
        lab.start(*members)
        time.sleep(12)
        say(lab.ccr("recover", "--all"))
        assert lab.protected()
    code, text = apply("fresh")
    say(code, text)
    return (
        code == 0
        and ask(9000, "env TOKEN") == "leaked"
        and (
            "the server keeps its old variable and file, yet apply exits 0 with "
            f"'{[line for line in text.splitlines() if 'unchanged' in line][0]}'"
        )
    )


main(scenario, hosts=5)
