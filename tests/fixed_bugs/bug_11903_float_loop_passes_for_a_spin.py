"""A request is acknowledged, and then priced by a loop whose counter is a double. In the control its counter
is a long."""

from lab import main, say
from posix_lib import Line, build, on_linux, state


SOURCE = r"""
static volatile double steps = 2e7, result;
static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
static double price(COUNTER end) {
  double x = 1, v = 0;
  for (COUNTER t = 0; t < end; t += 1) v -= x * 1e-6, x += v * 1e-6;
  return x;
}
static void* serve(void* client) {
  int fd = (long)client;
  for (char line[64]; read(fd, line, sizeof line) > 0;) {
    reply(fd, "ack");
    double began = seconds();
    result = line[0] == 'p' ? 0 : price(steps);
    if (line[0] == 'b') abort();
    reply(fd, "%.2f", seconds() - began);
  }
  close(fd);
  return 0;
}
int main(int argc, char** argv) {
  int listener = listen_on("0.0.0.0", atoi(argv[1]));
  for (pthread_t thread;; pthread_detach(thread)) pthread_create(&thread, 0, serve, (void*)(long)accept(listener, 0, 0));
}
"""  # noqa: E501


def scenario(lab, trigger):
    program = build(lab, SOURCE, "-DCOUNTER=" + ("double" if trigger else "long"), loop=False)
    lab.create(memory="128MiB", program=(program, 9000))
    native, good, bad = on_linux(lab, program), Line(timeout=30), Line(timeout=15)
    linux, guest = [line("order") and float(line.read()) for line in (native, good)]
    say(f"the loop took {linux} s on Linux, and {guest} s as a guest")
    say("a request that aborts after it got", [bad("bad"), bad.read()])
    good.socket.settimeout(5)
    answer = good("ping")
    say("the other client then got", answer, "|", state(lab))
    found = [f"{linux} s of work took {guest} s"] * (guest > 10 * linux + 0.5) + [
        "a crash after it halted the workload"
    ] * (answer != "ack")
    return ", and ".join(found)


main(scenario)
