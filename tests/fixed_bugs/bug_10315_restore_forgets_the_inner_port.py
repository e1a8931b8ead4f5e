"""U14, C6: "A restore under another `--port P` still leads to the old inner port, unless the program listens
on P" (docs/unchanged-servers.md).

Trigger: the original was created with `--port 9000:7000`. The control's has a lone `--port 7000`."""

from lab import main
from site_lib import ask, run, server


def scenario(lab, trigger):
    port = 9000 if trigger else 7000
    run(
        lab,
        "create",
        "first",
        "--memory",
        "32MiB",
        "--port",
        "9000:7000" if trigger else 7000,
        "--",
        server(lab),
    )
    assert ask(port, "127.0.0.1", "")[:2] == ["1", "7000"]
    run(lab, "backup", "first", lab.dir / "backup")
    code, text = run(lab, "create", "kv", "--port", 9100, "--from", lab.dir / "backup", must=False)
    if code == 0 and "7000" not in text and (answer := ask(9100, "127.0.0.1"))[:2] != ["1", "7000"]:
        return (
            f"the restore is protected, and every client gets {answer}; `status --check` exits"
            f" {lab.ccr('status', '--check')[0]}"
        )


main(scenario, hosts=5)
