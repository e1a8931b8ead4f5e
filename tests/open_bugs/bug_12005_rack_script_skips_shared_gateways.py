"""The manual's script that upgrades a rack, run for every rack, never reaches a gateway with `--rack a,b`, or
one without `--rack`.

A stand-in for ssh notes which daemons the script would patch. The version asked for is one that none has. In
the control the gateways have one rack each."""
import json
import os
import re
import time

from lab import BIN, main, say, sh, until


def scenario(lab, trigger):
    racks = {
        "host1": "a",
        "host2": "a",
        "host3": "a",
        "host4": "b",
        "host5": "b",
        "gateway1": "a,b" if trigger else "a",
        "gateway2": "" if trigger else "b",
    }
    lab.kill(*racks)
    time.sleep(6)
    for name, rack in racks.items():
        lab.start(name, after=["--rack", rack] if rack else [])
    assert until(
        lambda: len(json.loads(lab.ccr("status", "--hosts", "--json")[1]).get("gateways", [])) == 2, 20
    )
    time.sleep(2)
    script = re.search(
        r"### Upgrading a rack.*?```sh\n(.*?)```",
        (BIN.parent / "share/doc/ccr/operating.md").read_text(),
        re.DOTALL,
    )[1]
    (lab.dir / "tools").mkdir()
    (lab.dir / "tools/ssh").write_text(f'#!/bin/sh\necho "$1" >> {lab.dir}/patched\n'), (
        lab.dir / "tools/ssh"
    ).chmod(0o700)
    (lab.dir / "patched").touch()
    env = {**lab.env, "PATH": f"{lab.dir}/tools:{BIN}:{os.environ['PATH']}"}
    codes = {}
    for rack in ("a", "b", "a,b", ""):
        done = sh("sh", "-c", script, "sh", rack, "9.9.9", env=env, timeout=40)
        codes[rack] = done.returncode
        say(repr(rack), done.returncode, done.stderr.strip())
    missed = sorted(set(racks) - set((lab.dir / "patched").read_text().split()))
    return (
        missed and f"no run of the script patches {' or '.join(missed)}; its exit codes by rack are {codes}"
    )


main(scenario, hosts=5)
