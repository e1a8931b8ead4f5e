"""A request is acknowledged, sleeps for 5 ms, and then crashes, as in bug 11901. Trigger: the thread that
accepts clients polls with a timeout of 20 ms, as one that checks a flag does. The deadline takes that for a
client about to time out, and ends at once, so the workload halts. In the control it polls with no timeout."""
from lab import main, say
from posix_lib import Line, build, state


SOURCE = r"""
static long count;
static void* serve(void* client) {
  int fd = (long)client;
  for (char line[64]; read(fd, line, sizeof line) > 0;) {
    reply(fd, "ack");
    if (line[0] == 'b') usleep(5000), abort();
    reply(fd, "%ld", ++count);
  }
  close(fd);
  return 0;
}
int main(int argc, char** argv) {
  struct pollfd listener = {listen_on("0.0.0.0", atoi(argv[1])), POLLIN};
  for (pthread_t thread;;) {
    if (poll(&listener, 1, atoi(argv[2])) != 1) continue;
    pthread_create(&thread, 0, serve, (void*)(long)accept(listener.fd, 0, 0));
    pthread_detach(thread);
  }
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE, loop=False), 9000, 20 if trigger else -1))
    good, bad = Line(timeout=8), Line(timeout=3)
    assert (good("order"), good.read()) == ("ack", "1")
    told = [bad("bad"), bad.read()]
    answer = [good("order"), good.read()]
    say(f"the bad client got {told}, and the other {answer};", state(lab))
    return answer != ["ack", "2"] and f"a crash 5 ms after its request's first answer left it {state(lab)}"


main(scenario)
