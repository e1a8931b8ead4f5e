"""As in examples/desk.cpp, the engine's thread loads the state while the main one listens. It takes 0.2 s,
and then replays its journal.

That journal is trimmed, so the restart must fail. With --memory it is whole, but the new program lacks the
memory to load it. The control has neither."""
import sys
import time

from lab import BIN, main, say, until
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long last_id;
static int journal, each;
static pthread_mutex_t book = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int is_loading;
static void* engine(void* unused) {
  pthread_mutex_lock(&book);
  is_loading = 1;
  compute(200); /* reference data */
  FILE* file = fopen("journal", "r");
  for (char line[200], *volatile order; file && fgets(line, sizeof line, file) && (order = malloc(each));) last_id = atol(line);
  pthread_mutex_unlock(&book);
  return 0;
}
static void end(void) { exit(0); }
static void setup(int argc, char** argv) {
  journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  each = atoi(argv[2]), at_term = end;
  pthread_t thread;
  pthread_create(&thread, 0, engine, 0);
}
static void handle(int fd, char* line) {
  while (!is_loading) sched_yield();
  pthread_mutex_lock(&book);
  dprintf(journal, "%-99ld\n", ++last_id);
  reply(fd, "%ld", last_id);
  pthread_mutex_unlock(&book);
}
"""  # noqa: E501


def scenario(lab, trigger):
    program, local, lacks_memory = build(lab, SOURCE), lab.dir / "journal", trigger and "--memory" in sys.argv
    lab.create(memory="64MiB", program=(program, 9000, 100))
    client = Line()
    for count in range(1, 201):
        assert client("order") == str(count)
    follower = lab.spawn(  # noqa: F841
        [BIN / "ccr", "cp", "--follow", *["--trim"] * (trigger and not lacks_memory), "kv:journal", local],
        "follower",
    )
    assert until(lambda: local.exists() and local.stat().st_size == 20000, 10)
    time.sleep(1)
    for flags in (["--check"], []):
        code, text = lab.ccr(
            "upgrade", "kv", "--restart", *flags, "--", program, 9000, 1 << 20 if lacks_memory else 100
        )
        say("restart", *flags, code, text)
    answer = ask("order")
    say("the order after number 200 is", answer, "|", state(lab))
    if answer != "201":
        return (
            f"the restart exited {code} though its load failed, and the order after number 200 got {answer}"
        )


main(scenario)
