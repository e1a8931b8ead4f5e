"""C32, C38: `recover --force` gives up replies, but undoes no `ccr set`.

Trigger: force takes a standby that has been frozen since before `set --address`. The control has no `set`."""
import shutil
import signal
import time

from lab import main, until
from rack_lib import Racks, ask

OLD, NEW = "10.98.9.1", "10.98.9.2"


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5 a6")
    racks.create("kv", "--address", f"{OLD}/16", "--primary", "a1", "--standby", "a2", "--witness", "a3")
    assert ask(OLD, 9000, "SET", "who", "kv")
    lab.signal("a2", signal.SIGSTOP)
    assert until(lambda: lab.status()["standby"] not in ("a2", "", None), 60) and lab.protected("kv", 60)
    if trigger:
        assert racks.run("set", "kv", "--address", f"{NEW}/16")[0] == 0
    others = [host for host in lab.hosts if host != "a2"]
    lab.kill(*others)
    for host in others:
        for folder in "witness", "stopgaps":
            shutil.rmtree(lab.data(host) / folder, ignore_errors=True)
    lab.start(*others)
    lab.signal("a2", signal.SIGCONT)
    time.sleep(6)
    code, text = racks.run("recover", "kv", "--force", "--yes")
    assert "the copy on a2" in text, text
    if ask(NEW if trigger else OLD, 9000, "GET", "who") != [b"kv"]:
        return f"force exits {code}, and the workload's address does not answer"


main(scenario, hosts=0)
