"""`down` means that no primary runs.

Trigger: the primary's host is behind a queue of a second for the command, and goes on serving its
clients. The control has no queue.
"""

import json

from lab import BIN, Counter, main, sh


GROUP = 4242  # marks the command's sockets


def scenario(lab, trigger):
    lab.create()
    counter = Counter()
    argv = lab.processes["host1"]["argv"]
    port = argv[argv.index("--listen") + 1].split(":")[1]
    rule = f"meta skgid {GROUP} tcp dport {port} meta priority set 1:2"
    sh(
        "nft",
        "-f",
        "-",
        input=f"table inet slow {{ chain out {{ type filter hook output priority 0;\n{rule}\n}}\n}}",
        check=True,
    )
    if trigger:
        sh(
            "sh",
            "-ec",
            (
                "tc qdisc add dev lo root handle 1: htb direct_qlen 10000; tc class add dev lo parent 1:"
                " classid 1:2 htb rate 4kbit burst 1 cburst 1"
            ),
            check=True,
        )
    before = counter.last or 0
    done = sh(
        "setpriv", "--regid", GROUP, "--clear-groups", BIN / "ccr", "status", "kv", "--json", env=lab.env
    )
    state = json.loads(done.stdout)["workloads"][0]
    return (
        state["state"] == "down"
        and counter.last > before
        and f"it confirmed {counter.last - before} writes while status said down: {state['reason']}"
    )


main(scenario)
