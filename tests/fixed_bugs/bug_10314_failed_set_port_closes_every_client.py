"""C38, V13, U14: if `set --port` fails, the old ports return, and lead where they did.

Trigger: a server that was restored under another lone --port gets a `set --port` that a gateway cannot open.
The control has no `set`."""
import socket
import time

from lab import main
from site_lib import ask, run, server


def scenario(lab, trigger):
    run(lab, "create", "first", "--memory", "32MiB", "--port", 7000, "--", server(lab))
    ask(7000, "127.0.0.1", "")
    run(lab, "backup", "first", lab.dir / "backup")
    run(lab, "create", "kv", "--port", 9100, "--from", lab.dir / "backup")
    assert (before := ask(9100, "127.0.0.1"))[:2] == ["1", "7000"], before
    taken = socket.create_server(("127.0.0.2", 9200))  # noqa: F841
    if trigger:
        code, text = run(lab, "set", "kv", "--port", "9200:7000", must=False)
        assert code == 1
    time.sleep(1)
    if (after := ask(9100, "127.0.0.1")) != before:
        return (
            f"`set` failed with '{text.splitlines()[-1]}', and a new client of the old port now gets {after};"
            f" `status --check` exits {lab.ccr('status', '--check')[0]}"
        )


main(scenario, hosts=5)
