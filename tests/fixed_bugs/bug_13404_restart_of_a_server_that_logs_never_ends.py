"""A server loads its counter at once, and has a thread that wakes now and then. Trigger: that thread appends
to a log, or with --header looks at its store's first bytes. That passes for a load that gets on, so clients
wait for the whole --timeout and the restart fails, even by force. In the control the thread only sleeps."""
import sys

from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static int store;
static long count;
static void* tend(void* how) {
  FILE* log = fopen("metrics.log", "a");
  for (long header;; usleep(20000)) {
    if (!strcmp(how, "header")) pread(store, &header, sizeof header, 0);
    if (!strcmp(how, "log")) fprintf(log, "%0200ld\n", count), fflush(log);
  }
}
static void end(int number) { _exit(0); }
static void setup(int argc, char** argv) {
  pthread_t thread;
  store = open("store", O_RDWR | O_CREAT, 0600);
  ftruncate(store, 8192);
  pread(store, &count, sizeof count, 0);
  signal(SIGTERM, end);
  pthread_create(&thread, 0, tend, argv[2]);
}
static void handle(int fd, char* line) {
  ++count;
  pwrite(store, &count, sizeof count, 0);
  reply(fd, "%ld", count);
}
"""


def scenario(lab, trigger):
    how = "idle" if not trigger else "header" if "--header" in sys.argv else "log"
    program = (build(lab, SOURCE), 9000, how)
    lab.create(memory="256MiB", program=program)
    assert ask("next") == "1"
    code, text = lab.ccr("upgrade", "kv", "--restart", "--force", "--timeout", "20s", "--", *program)
    say(code, text)
    assert ask("next") == "2" and (code == 0 or "longer than --timeout" in text)
    return code != 0 and f"clients waited for 20 s, and the restart failed: {text.splitlines()[-1]}"


main(scenario)
