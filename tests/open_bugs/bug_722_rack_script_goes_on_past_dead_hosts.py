"""The manual's script that upgrades a rack stops at the first failure.

Trigger: a rack of six hosts runs 0.4.0. On two of them the new daemon exits at once, for a wrong setting.
A stand-in for ssh does what systemd does with the packaged unit, which has `Type=exec`: `restart` succeeds
once the program has been started. Should the unit come to wait for the daemon, as its file in the checkout
shows, so does the stand-in. In the control every daemon starts.
"""

import os
import re
import signal
import time
from pathlib import Path

from lab import BIN, main, now, say, until
from release_lib import as_old, install

BROKEN = ("host1", "host2")


def scenario(lab, trigger):
    as_old(lab.up, 6)
    as_old(lab.create, memory="64MiB")
    script = re.search(
        r"### Upgrading a rack.*?```sh\n(.*?)```",
        (BIN.parent / "share/doc/ccr/operating.md").read_text(),
        re.DOTALL,
    )[1]
    waits = any("Type=exec" not in unit.read_text() for unit in Path("packaging").rglob("ccr-host.service"))
    tools = lab.dir / "tools"
    tools.mkdir()
    (tools / "ssh").write_text(
        '#!/bin/sh\ncd "${0%/*}"; echo "$*" > new; mv new request\nuntil [ -s answer ]; do sleep '
        "0.05; done\ncode=$(cat answer); rm answer; exit $code\n"
    )
    (tools / "ssh").chmod(0o700)
    shell = lab.spawn(
        [
            "env",
            f"PATH={tools}:{BIN}:{os.environ['PATH']}",
            "sh",
            "-c",
            script,
            "sh",
            "",
            lab.ccr("--version")[1].split()[-1],
        ],
        "script",
    )
    patched, last = [], now()
    while shell.poll() is None and now() - last < 40:
        if not until((tools / "request").exists, 0.5):
            continue
        words = (tools / "request").read_text().split()
        (tools / "request").unlink()
        name, is_broken = words[0], trigger and words[0] in BROKEN
        if "restart" in words or "reload" in words:
            if "restart" in words:
                lab.signal(name, signal.SIGTERM)
                time.sleep(1)
            install(lab, BIN, name)
            lab.start(name, after=["--take-over"] * ("reload" in words) + ["--uplink", "wrong"] * is_broken)
            time.sleep(2 if waits or "reload" in words else 0)
            patched.append(name)
            last = now()
        (tools / "answer").write_text(
            str(int(is_broken and (waits or "restart" not in words or "is-active" in words)))
        )
    say(f"it patched {patched}, and exits with {shell.poll()}\n" + (lab.dir / "script").read_text())
    assert trigger or (shell.poll() == 0 and len(patched) == 8)
    dead = [name for name in patched if trigger and name in BROKEN]
    return (
        dead
        and patched[-1] != dead[0]
        and (
            f"{' and '.join(dead)} never came back, yet the script patched {len(patched)} daemons, and "
            f"exited with {shell.poll()}"
        )
    )


main(scenario, hosts=0)
