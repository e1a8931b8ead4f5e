"""The feed's link has 20 Mbit/s, so a burst of 500 confirmed requests waits there. Then a client sends a bad
request, which is undone.

With --switchover the primary is moved instead. The control does neither."""
import sys

from lab import main, say, sh, until
from posix_lib import Line, build, state
from feed_lib import FEED, PUBLISH, subscribe, tells_of_drops


def scenario(lab, trigger):
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 20mbit",
        "filter add dev lo parent 1: u32 match ip protocol 17 0xff match ip dport 4000 0xffff flowid 1:1",
    ):
        sh("tc", *command.split(), check=True)
    heard = subscribe()
    lab.create(memory="64MiB", flags=PUBLISH, program=(build(lab, FEED), 9000, 0))
    client = Line()
    for count in range(1, 501):  # each waits for its answer, and so has an epoch of its own
        assert client("40") == str(40 * count)
    if trigger and "--switchover" in sys.argv:
        assert lab.ccr("switchover", "kv")[0] == 0
    elif trigger:
        assert Line()("bad") == "CLOSED"
    assert client("1") == "20001" and until(lambda: heard[-1:] == [("trade", 20001)], 120)
    lost = 20001 - len(set(heard))
    say(f"{lost} of 20001 datagrams never arrived;", state(lab))
    if lost > 20 * 40 and not tells_of_drops(lab):
        return f"the datagrams of {lost // 40} released epochs were dropped, with no event"


main(scenario)
