"""A request that crashes a server costs only its own connection.

Trigger: its thread first waits for a semaphore, which another thread holds. In the control that is free.
"""

from lab import main, until
from server_lib import ask, build

SERVER = r"""
static sem_t lock;
static int count;

static void* serve(void* argument) {
  const int fd = (long)argument;
  char verb = 0;
  read(fd, &verb, 1);
  sem_wait(&lock);
  if (verb == 'x') abort();
  dprintf(fd, "%d", count += verb == '+');
  if (verb == 'l') {
    usleep(1000);
    for (const time_t end = time(NULL) + 2; time(NULL) < end;) continue;
  }
  sem_post(&lock);
  return NULL;
}

int main(void) {
  pthread_t thread;
  sem_init(&lock, 0, 1);
  for (const int listener = listen_on(9000);; pthread_detach(thread))
    pthread_create(&thread, NULL, serve, (void*)(long)accept(listener, NULL, NULL));
}
"""


def scenario(lab, trigger):
    lab.create(memory="256MiB", program=[build(lab, SERVER)])
    assert ask("+") == ask("l" if trigger else "?") == "1"
    ask("x")
    if not until(lambda: ask("?") == "1", 5):
        return f"one request left the workload {lab.status()['state']}, and its count cannot be read"


main(scenario)
