"""Two gateways are drained in turn, as for a reboot. etcd's backup is made during the first drain, and
restored during the second."""
import time

from lab import main
from rack_lib import GATEWAY, Racks, ask


def scenario(lab, trigger):
    def roles(host):
        return ("--roles", "standby" if host == "as" else "primary,witness")

    racks, bugs = Racks(lab, "a1 a2 a3 a4 as", flags=roles, gateways=("g1", "g2")), []
    racks.create("kv", "--primary", "a1")
    assert racks.run("drain", "g1")[0] == 0
    racks.save_etcd()
    assert (
        racks.run("drain", "g1", "--undo")[0]
        == racks.run("drain", "g2")[0]
        == racks.run("drain", "a1")[0]
        == 0
    )
    lab.kill("g2")
    assert ask(GATEWAY["g1"], 9000, "PING")
    if trigger:
        racks.restore_etcd()
    time.sleep(30)
    if not ask(GATEWAY["g1"], 9000, "PING", seconds=3):
        bugs.append(
            "30 s after the restore the only running gateway, which nobody has drained, refuses every client"
        )
    status = racks.brief()
    if "a1" in (status["primary"], status["standby"], *status["witnesses"]):
        bugs.append(
            "a1, which is drained and may be stopped, has copies again (the primary is on"
            f" {status['primary']})"
        )
    return "; ".join(bugs)


main(scenario, hosts=0)
