"""Two `ccr set --port` of one workload at once, and then two `ccr set --address`. The control runs them in
turn."""
import time

from lab import main, say
from ops_lib import Command
from rack_lib import Racks


def both(lab, at_once, *argvs):
    """The exit codes."""
    if at_once:
        results = [one.result() for one in [Command(lab, *argv) for argv in argvs]]
    else:
        results = [Command(lab, *argv).result() for argv in argvs]
    say(results)
    return [code for code, text in results]


def scenario(lab, trigger):
    racks, bugs = Racks(lab, "a1 a2 a3 a4 a5 a6"), []
    racks.create("kv", "--primary", "a4", port=9100)
    for ports in ((9101, 9102), (9103, 9104), (9105, 9106)):
        codes = both(lab, trigger, *(("set", "kv", "--port", port) for port in ports))
        done, has = [port for port, code in zip(ports, codes) if code == 0], lab.status()["port"]
        if done and has not in done:
            bugs.append(
                f"`set --port {done[0]}` exited 0, and the other, which failed, has since put kv back on"
                f" {has}"
            )
            break
    racks.create("v", "--address", "10.98.9.1/16", "--primary", "a1", "--standby", "a2", "--witness", "a3")
    both(lab, trigger, *(("set", "v", "--address", f"10.98.9.{n}/16") for n in (2, 3)))
    assert lab.protected("v")
    status = lab.status("v")
    hosts = {status["primary"], status["standby"], *status["witnesses"]}
    lab.kill(*hosts)  # v is down for a while, so nobody answers ARP for it
    time.sleep(6)
    if (
        racks.run(
            "create",
            "other",
            "--memory",
            "64MiB",
            "--port",
            9000,
            "--address",
            status["address"],
            "--",
            "ccr-kv",
        )[0]
        == 0
    ):
        lab.start(*hosts), lab.protected("v")
        bugs.append(
            f"after two `set --address`, `create` gave v's {status['address']} to another workload: v is"
            f" {lab.status('v')['state']}, and the other {lab.status('other')['state']}"
        )
    return "; ".join(bugs)


main(scenario, hosts=0)
