"""P3: released datagrams outlast a guest's crash, and events count all that ccr drops.

Trigger: the feed's link has 5 Mbit/s, and a confirmed burst waits there when a thread of the server crashes,
which halts the workload. In the control the thread does not crash."""
import time

from feed_lib import FEED, PUBLISH, subscribe, tells_of_drops
from lab import main, say, sh, until
from posix_lib import Line, build, state

BOMB = r"""
static volatile time_t due;
static void* bomb(void* unused) {
  while (!due || time(0) < due) usleep(100000);
  abort();
}
"""
SERVER = BOMB + FEED.replace("abort();", "due = time(0) + 2;").replace(
    "at_term = save;", "pthread_t thread; pthread_create(&thread, 0, bomb, 0);"
)


def scenario(lab, trigger):
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 5mbit",
        "filter add dev lo parent 1: u32 match ip protocol 17 0xff match ip dport 4000 0xffff flowid 1:1",
    ):
        sh("tc", *command.split(), check=True)
    heard = subscribe()
    lab.create(memory="64MiB", flags=PUBLISH, program=(build(lab, SERVER), 9000, 0))
    client = Line()
    for count in range(1, 11):
        assert client("1000") == str(1000 * count)
    if trigger:
        assert client("bomb") == "10000"
        assert until(lambda: lab.status()["state"] == "down", 20), state(lab)
    until(lambda: len(heard) == 10000, 30)
    time.sleep(1)
    say(f"{len(heard)} of 10000 have arrived;", state(lab))
    say(lab.ccr("events", "kv")[1])
    if len(heard) < 10000 and not tells_of_drops(lab):
        return f"{10000 - len(heard)} datagrams of confirmed requests were never sent, and no event says so"


main(scenario)
