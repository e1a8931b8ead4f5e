"""A second thread holds a mutex for 8 s, while it retries something with sleeps between. Trigger: a request
needs that mutex meanwhile. It neither computes nor deadlocks, but is taken for a hang twice, and its client
is closed. In the control the request comes afterwards."""
import time

from lab import main, say
from posix_lib import Line, build


SOURCE = r"""
static pthread_mutex_t book = PTHREAD_MUTEX_INITIALIZER;
static void* retry(void* unused) {
  while (access("go", F_OK) != 0) usleep(200000);
  usleep(500000);
  pthread_mutex_lock(&book);
  for (time_t end = time(0) + 8; time(0) < end;) usleep(200000);
  pthread_mutex_unlock(&book);
  return 0;
}
static void setup(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, 0, retry, 0);
}
static void handle(int fd, char* line) {
  pthread_mutex_lock(&book);
  close(creat(line, 0600));
  pthread_mutex_unlock(&book);
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE), 9000), flags=("--hang-limit", "2s"))
    client = Line(timeout=40)
    assert client("go") == "ok"
    time.sleep(1.5 if trigger else 10)
    answer = client("order")
    say(answer, *[line for line in lab.ccr("events", "kv")[1].splitlines() if "hung" in line][-1:])
    return answer != "ok" and f"a client that only waited for a lock got {answer}"


main(scenario)
