"""C31, C32, C38, X5: `recover --force` gives up replies, and says so. It does not undo `ccr set`.

Every host that holds the last record loses its disk, and force takes the copy of a host that was away. etcd
is unharmed. Trigger: the cluster's secret was changed, by the manual's steps, since the last `set`."""
import os
import time
from contextlib import suppress
from pathlib import Path

from lab import Kv, main, say, until
from release_lib import recover, wipe


def change_secret(lab):
    secret = Path(lab.env["CCR_SECRET_FILE"])
    following, old = Path(f"{secret}.next"), Path(f"{secret}.old")
    following.touch(0o600)
    following.write_text(os.urandom(32).hex())
    time.sleep(2)
    os.link(secret, old), following.rename(secret)
    time.sleep(2)
    old.unlink()
    time.sleep(3)


def who(port):
    with suppress(OSError):
        return Kv(port, timeout=3)("GET", "who")


def scenario(lab, trigger):
    lab.create("kv", 9000, "64MiB", flags=["--publish", "127.0.0.1:4000"])
    Kv()("SET", "who", "kv")
    lab.kill("host3")
    assert until(lambda: "host3" not in lab.status()["witnesses"], 20) and lab.protected()
    assert lab.ccr("set", "kv", "--port", 9005, "--unset", "publish,witness")[0] == 0
    time.sleep(10)  # for the last swaps of the repair
    if trigger:
        change_secret(lab)
    assert lab.protected()
    row = lab.status()
    lost = [name for name in (*lab.hosts, *lab.notaries) if name != "host3"]
    lab.kill(*lost), wipe(lab, *lost), lab.start("host3", *lost)
    time.sleep(7)
    code, text = recover(lab, "--force", "--yes")
    if code:
        return f"force fails: {text}"
    time.sleep(3)
    after = lab.status()
    say(after["state"], after["reason"])
    changes = {key: (row[key], after[key]) for key in ("ports", "publish") if row[key] != after[key]}
    if changes:
        return f"force changed {changes} without a word; port 9005 answers {who(9005)}, and 9000 {who(9000)}"


main(scenario, hosts=5)
