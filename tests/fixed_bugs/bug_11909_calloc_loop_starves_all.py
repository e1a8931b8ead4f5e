"""A worker thread takes a zeroed buffer for each job, and frees it. The main thread must go on answering
meanwhile."""

from lab import main, now, say
from posix_lib import Line, build, state


SERVER = r"""
static int uses_calloc;
static void setup(int argc, char** argv) { uses_calloc = atoi(argv[2]); }

static void* work(void* unused) {
  free(memset(malloc(1 << 20), 1, 1 << 20));
  for (;;) {
    volatile char* buffer = uses_calloc ? calloc(1, 1 << 20) : memset(malloc(1 << 20), 0, 1 << 20);
    buffer[0] = 1;
    free((void*)buffer);
  }
}

static void handle(int fd, char* line) {
  pthread_t thread;
  if (!strcmp(line, "start")) pthread_create(&thread, 0, work, 0);
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=[build(lab, SERVER, "-fno-builtin"), 9000, int(trigger)])
    client, worst, end, request = Line(timeout=30), 0, now() + 20, "start"
    while now() < end:
        began, answer, request = now(), client(request), "ping"
        worst = max(worst, now() - began)
        if answer != "ok":
            break
    say(f"the longest wait was {worst:.3f} s")
    if worst > 2 or answer != "ok":
        return (
            f"while one thread looped over calloc and free, a client of another waited {worst:.1f} s, its"
            f" last answer was {answer}, and the workload is {state(lab)}"
        )


main(scenario, hosts=3)
