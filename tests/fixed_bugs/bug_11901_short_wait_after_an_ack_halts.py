"""A request is acknowledged, waits for 5 ms, and then crashes. The manual says that replies wait 250 ms for
that. The control does not wait."""

from lab import main, say
from posix_lib import Line, build, state


SOURCE = r"""
#include <sched.h>
static long count;
static char* how;
static void* serve(void* client) {
  int fd = (long)client;
  for (char line[64]; read(fd, line, sizeof line) > 0;) {
    reply(fd, "ack");
    if (!strcmp(how, "usleep")) usleep(5000);
    if (!strcmp(how, "poll")) poll(0, 0, 5);
    if (!strcmp(how, "sched_yield")) sched_yield();
    if (line[0] == 'b') abort();
    reply(fd, "%ld", ++count);
  }
  close(fd);
  return 0;
}
int main(int argc, char** argv) {
  int listener = listen_on("0.0.0.0", atoi(argv[1]));
  how = argv[2];
  for (pthread_t thread;; pthread_detach(thread)) pthread_create(&thread, 0, serve, (void*)(long)accept(listener, 0, 0));
}
"""  # noqa: E501


def scenario(lab, trigger):
    program, halted = build(lab, SOURCE, loop=False), []
    for port, how in enumerate(["usleep", "poll", "sched_yield"] if trigger else ["nothing"], 9000):
        name = f"w{port}"
        lab.create(name, port, "128MiB", program=(program, port, how))
        good, bad = Line(port, 5), Line(port, 2)
        assert (good("order"), good.read()) == ("ack", "1")
        told = [bad("bad"), bad.read()]
        answer = [good("order"), good.read()]
        say(f"{how}: the bad client got {told}, and the other {answer};", state(lab, name))
        if answer != ["ack", "2"]:
            halted.append(how)
    return (
        halted
        and f"a crash at most 5 ms after its request's first answer halted the workload, after {halted}"
    )


main(scenario)
