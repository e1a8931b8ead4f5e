"""A request that crashes a server is undone, and costs only its client's connection.

One thread reads orders, and hands them to a worker. A client sends three at once: one that is answered,
100 ms of work, and one that aborts. Trigger: the worker spins for its orders, and counts its loops. In
the control it has a `pause` there instead.
"""

from lab import main, say, until
from posix_lib import Line, build

SERVER = r"""
static struct { int fd; char kind; } orders[256];
static _Atomic unsigned queued;
static volatile long loops;

static void* work(void* counts) {
  for (unsigned taken = 0, count = 0;; ++taken) {
    if (counts) while (taken == queued) ++loops;
    else while (taken == queued) __builtin_ia32_pause();
    switch (orders[taken % 256].kind) {
      case 'n': reply(orders[taken % 256].fd, "%u", ++count); break;
      case 'w': compute(100); break;
      case 'x': abort();
    }
  }
}

static void setup(int argc, char** argv) {
  pthread_t worker;
  pthread_create(&worker, 0, work, strstr(argv[2], "counts"));
}

static void handle(int fd, char* line) {
  orders[queued % 256].fd = fd;
  orders[queued % 256].kind = line[0];
  ++queued;
}
"""


def scenario(lab, trigger):
    lab.create(port="9000:7000", program=(build(lab, SERVER), 7000, "counts" if trigger else "pauses"))
    bystander, culprit = Line(), Line()
    assert (bystander("next"), culprit("next")) == ("1", "2")
    assert lab.protected()
    culprit.send("next\nwork\nx")
    if until(lambda: "timer crashed it" in lab.status()["reason"], 10):
        return f"the workload is {lab.status()['state']}: {lab.status()['reason']}"
    answers = culprit.read(), bystander("next")
    say("the culprit and a bystander heard", answers)
    assert answers == ("CLOSED", "3"), "the batch was not undone"


main(scenario)
