"""A server publishes 100 datagrams as it starts. It is restarted; in the control it is deleted and created
anew."""

from lab import main, say, until
from posix_lib import ask, build
from feed_lib import FEED, PUBLISH, subscribe, tells_of_drops


def scenario(lab, trigger):
    program, heard = build(lab, FEED), subscribe()
    lab.create(memory="64MiB", flags=PUBLISH, program=(program, 9000, 100))
    assert until(lambda: len(heard) == 100, 5), len(heard)
    heard.clear()
    if trigger:
        code, text = lab.ccr("upgrade", "kv", "--restart", "--", program, 9000, 100)
        assert code == 0, text
    else:
        assert lab.ccr("delete", "kv")[0] == 0
        lab.create(memory="64MiB", flags=PUBLISH, program=(program, 9000, 100))
    assert ask("1") == "101" and until(lambda: ("trade", 101) in heard, 5)
    say(f"the new program sent 101 datagrams, and {len(heard)} arrived, from {heard[0]} on")
    if len(heard) < 101 and not tells_of_drops(lab):
        return (
            f"{101 - len(heard)} of the 100 datagrams that the new program sent as it started were dropped,"
            " with no event"
        )


main(scenario)
