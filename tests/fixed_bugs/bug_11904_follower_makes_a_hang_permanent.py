"""One request sends a server into an endless loop, while `ccr cp --follow` copies its journal. The next
client comes after --hang-limit.

With --leave there is no follower, and the looping request's client only gives up and closes. The control has
neither."""
import sys
import time

from lab import BIN, main, say, until
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long count;
static int journal;
static void save(void) { exit(0); }
static void setup(int argc, char** argv) {
  journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  at_term = save;
}
static void handle(int fd, char* line) {
  while (!strcmp(line, "bad")) compute(1);
  dprintf(journal, "%ld\n", ++count);
  reply(fd, "%ld", count);
}
"""


def scenario(lab, trigger):
    program = build(lab, SOURCE)
    lab.create(memory="64MiB", flags=("--hang-limit", "2s"), program=(program, 9000))
    good, bad = Line(timeout=20), Line()
    assert (good("order"), bad("order")) == ("1", "2")
    leaves = "--leave" in sys.argv
    if trigger and not leaves:
        lab.spawn([BIN / "ccr", "cp", "--follow", "--trim", "kv:journal", lab.dir / "journal"], "follower")
        assert until((lab.dir / "journal").exists, 10)
    bad.send("bad")
    time.sleep(0.5)
    if trigger and leaves:
        bad.socket.close()
    time.sleep(4)
    answer = good("order")
    say("the other client's next order:", answer, "|", state(lab))
    if answer == "3":
        return None
    say("recover:", lab.ccr("recover", "kv"))
    say("restart:", lab.ccr("upgrade", "kv", "--restart", "--force", "--timeout", "5s", "--", program, 9000))
    return (
        f"the hang was not undone: another client got {answer} in ten times --hang-limit, and then a new one"
        f" got {ask('order', seconds=3)}; it is {state(lab)}"
    )


main(scenario)
