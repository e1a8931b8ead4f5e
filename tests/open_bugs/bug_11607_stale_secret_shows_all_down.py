"""An operator's machine has missed a change of the secret. `ccr status` there says that a workload which
serves is `down`."""
import os
import time
from pathlib import Path

from lab import Counter, main, say


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    secret = Path(lab.env["CCR_SECRET_FILE"])
    own = lab.dir / "operators-secret"
    own.write_bytes(secret.read_bytes()), own.chmod(0o600)
    counter = Counter()
    new = Path(f"{secret}.next")
    new.write_bytes(os.urandom(32)), new.chmod(0o600), time.sleep(1)
    os.link(secret, f"{secret}.old"), new.rename(secret), time.sleep(1)
    os.unlink(f"{secret}.old"), time.sleep(3)
    assert lab.protected()
    if not trigger:
        own.write_bytes(secret.read_bytes())
    before = counter.last
    code, text = lab.ccr("status", "--check", "--secret-file", own)
    say(code, text)
    time.sleep(0.5)
    assert counter.last > before and not counter.error
    is_down = any(line.split()[:2] == ["kv", "down"] for line in text.splitlines())
    return (
        (is_down or code == 2)
        and (
            "kv serves and is protected, and its hosts are listed, but status shows it as down, and "
            f"--check exits with {code}"
        )
    )


main(scenario, hosts=5)
