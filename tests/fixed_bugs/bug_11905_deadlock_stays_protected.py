"""An error path forgets to unlock, so the next request waits for that lock for ever. The control unlocks."""
import time

from lab import main, say
from posix_lib import Line, build


SOURCE = r"""
static long count;
static int forgets;
static pthread_mutex_t book = PTHREAD_MUTEX_INITIALIZER;
static void setup(int argc, char** argv) { forgets = atoi(argv[2]); }
static void reject(int fd) {
  pthread_mutex_lock(&book);
  reply(fd, "rejected");
  pthread_mutex_unlock(&book);
}
static void handle(int fd, char* line) {
  pthread_mutex_lock(&book);
  if (!strcmp(line, "bad")) {
    if (!forgets) pthread_mutex_unlock(&book);
    return reject(fd);
  }
  reply(fd, "%ld", ++count);
  pthread_mutex_unlock(&book);
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", flags=("--hang-limit", "2s"), program=(build(lab, SOURCE), 9000, int(trigger)))
    good, bad = Line(timeout=1), Line()
    assert good("order") == "1"
    bad.send("bad")
    time.sleep(0.05)
    good.send("order")
    new, checks = Line(), []
    new.send("order")
    for _ in range(20):
        if (answer := good.read()) != "SILENT":
            say("the other client got", answer)
            return None if answer.isdigit() else f"an innocent client got {answer}"
        checks.append((lab.status()["state"], lab.ccr("status", "--check")[0]))
    say("states and exit codes of `status --check`:", checks)
    say("doctor exits", lab.ccr("doctor")[0])
    if checks[-5:] == [("protected", 0)] * 5:
        return (
            "no client was answered for ten times --hang-limit, and the state is protected and `status"
            " --check` exits 0"
        )


main(scenario)
