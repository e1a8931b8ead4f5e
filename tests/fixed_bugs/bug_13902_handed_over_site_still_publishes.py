"""S3, P2: one site serves at a time, and datagrams arrive in order.

Trigger: the feed's link has 10 Mbit/s, and a burst waits there as the workload is handed over. The other site
then takes over without force, and publishes. In the control the burst has left before the hand-over."""
import time

from feed_lib import FEED, PUBLISH, subscribe
from lab import BIN, main, say, sh, until
from posix_lib import Line, build, state


def scenario(lab, trigger):
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 10mbit",
        "filter add dev lo parent 1: u32 match ip protocol 17 0xff match ip dport 4000 0xffff flowid 1:1",
    ):
        sh("tc", *command.split(), check=True)
    heard, store = subscribe(), lab.dir / "store"
    lab.create(memory="64MiB", flags=PUBLISH, program=(build(lab, FEED), 9000, 0))
    lab.spawn([BIN / "ccr", "archive", "kv", "--to", store], "archiver")
    time.sleep(4)
    client = Line()
    for count in range(1, 16):
        assert client("1000") == str(1000 * count)
    assert trigger or until(lambda: len(heard) == 15000, 60)
    code, text = lab.ccr("archive", "kv", "--to", store, "--hand-over")
    assert code == 0, text
    say(f"{len(heard)} of 15000 have arrived;", state(lab))
    flags = ("--port", "9001:9000", *PUBLISH, "--from", store / "kv", "--take-over")
    code, text = lab.ccr("create", "west", *flags)
    assert code == 0, text
    assert Line(9001)("1") == "15001" and until(lambda: ("trade", 15001) in heard, 60)
    until(lambda: len(heard) > 15000, 30)
    late = heard[heard.index(("trade", 15001)) + 1:]
    if len(late) > 200:  # the kernel may hold that many
        return f"the halted site published {len(late)} datagrams, from {late[0][1]} on, after the new one's"


main(scenario, hosts=4)
