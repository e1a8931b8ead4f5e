"""AWS_ENDPOINT_URL has a user and a password in it. While the store is down, `ccr status` shows them to the
read-only secret."""
import json
import os
import time
from pathlib import Path

from lab import BIN, main, say


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    reader = Path(lab.env["CCR_SECRET_FILE"] + ".read-only")
    reader.write_bytes(os.urandom(32)), reader.chmod(0o600)
    lab.env.update(
        AWS_ACCESS_KEY_ID="archiver",
        AWS_SECRET_ACCESS_KEY="swordfish",
        # where nothing listens
        AWS_ENDPOINT_URL=f"http://{'archiver:swordfish@' * trigger}127.0.0.1:9099",
    )
    lab.spawn([BIN / "ccr", "archive", "kv", "--to", "s3://vault/ccr"], "archiver")
    time.sleep(8)
    via = json.loads(lab.ccr("status", "--hosts", "--json")[1])["hosts"][0]["address"]
    shown = {
        command: lab.ccr(command, "--secret-file", reader, "--via", via)[1]
        for command in ("status", "events")
    }
    say(shown["status"])
    assert "kv" in shown["status"]
    leaks = [command for command, text in shown.items() if "swordfish" in text]
    return leaks and f"the read-only secret is shown the store's password by {' and '.join(leaks)}"


main(scenario, hosts=5)
