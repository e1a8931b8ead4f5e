"""C31, C32, C38, F1: `recover --force` gives up replies, and says so. It does not undo `ccr set`, or take
another workload's port.

Trigger: the copy that force takes is from before a `resize`. The control has no resize."""
import time
from contextlib import suppress

from lab import Kv, main, until
from release_lib import GATEWAYS, recover, wipe


def who(port):
    with suppress(OSError):
        return Kv(port, timeout=3)("GET", "who")


def scenario(lab, trigger):
    lab.create("kv", 9000, "64MiB", flags=["--publish", "127.0.0.1:4000"])
    Kv()("SET", "who", "kv")
    lab.kill("host3")
    assert until(lambda: "host3" not in lab.status()["witnesses"], 20) and lab.protected()
    if trigger:
        assert lab.ccr("resize", "kv", "--memory", "128MiB")[0] == 0
    assert lab.ccr("set", "kv", "--port", 9005, "--unset", "publish,witness")[0] == 0
    row = lab.status()
    lost = {row["primary"], row["standby"], *row["witnesses"]}
    lab.kill(*lost), wipe(lab, *lost), lab.start("host3", *lost)
    time.sleep(5)
    lab.create("other", 9000, "64MiB", on=())
    Kv()("SET", "who", "other")
    code, text = recover(lab, "--force", "--yes")
    if code:
        return None
    time.sleep(3)
    after, answers = lab.status(), set()
    answers.add(who(9000))
    lab.kill(*GATEWAYS), time.sleep(6), lab.start(*GATEWAYS), time.sleep(3)
    answers.add(who(9000))
    changes = {key: (row[key], after[key]) for key in ("ports", "publish") if row[key] != after[key]}
    if changes and not all(word in text for word in ("9000", "publish")):
        return (
            f"force changed {changes} without a word; port 9005 answers {who(9005)}, and port 9000, which is"
            f" other's, {answers}"
        )


main(scenario, hosts=5)
