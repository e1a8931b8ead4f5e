"""A pool of threads takes turns at accept under a mutex, as textbooks have it. Trigger: a client is served,
and says "quit", which has no answer. Its thread then waits for that mutex, and the idle server is `holding`
until somebody is answered.
In the control the client stays."""
import time

from lab import main, say
from posix_lib import Line, build, state


SOURCE = r"""
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static int listener;
static void* serve(void* unused) {
  for (;;) {
    pthread_mutex_lock(&turn);
    int fd = accept(listener, 0, 0);
    pthread_mutex_unlock(&turn);
    for (char line[64]; read(fd, line, sizeof line) > 0 && line[0] != 'q';) reply(fd, "ok");
    close(fd);
  }
}
int main(int argc, char** argv) {
  pthread_t thread;
  listener = listen_on("0.0.0.0", atoi(argv[1]));
  for (int count = 0; count < 4; ++count) pthread_create(&thread, 0, serve, 0);
  pthread_join(thread, 0);
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE, loop=False), 9000), flags=("--hang-limit", "2s"))
    client = Line()
    assert client("hello") == "ok"
    if trigger:
        assert client("quit") == "CLOSED"
    time.sleep(4)
    states = []
    for _ in range(4):
        states.append(state(lab))
        time.sleep(1)
    code = lab.ccr("status", "--check")[0]
    say(states, "and --check exits with", code)
    assert Line()("hello") == "ok"
    is_held = all(one.startswith("holding") and "--hang-limit" in one for one in states)
    return is_held and f"with no client at all, it is {states[-1]}, and status --check exits with {code}"


main(scenario)
