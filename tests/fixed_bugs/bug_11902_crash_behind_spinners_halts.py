"""A request crashes a thread that spins for its work, within microseconds. The control has two stages that
spin on `pause`."""
import time

from lab import main, say
from posix_lib import Line, build, state


SOURCE = r"""
#include <immintrin.h>
#include <sched.h>
#include <stdatomic.h>
static struct Ring { struct Job { int fd, is_bad; } jobs[1024]; atomic_uint in, out; } rings[8];
static int stages, backs_off;
static long count;
static void put(struct Ring* ring, struct Job job) { ring->jobs[ring->in % 1024] = job, ++ring->in; }
static struct Job take(struct Ring* ring) {
  for (int tries = 0; ring->in == ring->out; ++tries) {
    if (!backs_off || tries < 2000) _mm_pause();
    else if (tries < 2050) sched_yield();
    else usleep(100);
  }
  return ring->jobs[ring->out++ % 1024];
}
static void* stage(void* number) {
  for (long at = (long)number;;) {
    struct Job job = take(&rings[at]);
    if (at + 1 < stages) put(&rings[at + 1], job);
    else if (job.is_bad) abort();
    else reply(job.fd, "%ld", ++count);
  }
}
static void setup(int argc, char** argv) {
  stages = atoi(argv[2]), backs_off = atoi(argv[3]);
  pthread_t thread;
  for (long at = 0; at < stages; ++at) pthread_create(&thread, 0, stage, (void*)at);
}
static void handle(int fd, char* line) {
  reply(fd, "ack");
  put(rings, (struct Job){fd, line[0] == 'b'});
}
"""


def scenario(lab, trigger):
    program, halted = build(lab, SOURCE), []
    cases = [("eight stages", 8, 0), ("one that backs off", 1, 1)] if trigger else [("two stages", 2, 0)]
    for port, (what, stages, backs_off) in enumerate(cases, 9000):
        name = f"w{port}"
        lab.create(name, port, "256MiB", program=(program, port, stages, backs_off))
        good = Line(port, 5)
        for count in range(1, 31):
            bad = Line(port, 2)
            time.sleep(0.2)
            told = [bad("bad"), bad.read()]
            if (answer := [good("order"), good.read()]) != ["ack", str(count)]:
                say(
                    f"{what}: bad request {count} got {told}, and the other client {answer};",
                    state(lab, name),
                )
                halted.append(what)
                break
    return halted and f"the crash was not undone, and the other client lost its service, behind {halted}"


main(scenario)
