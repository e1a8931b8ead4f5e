"""An event loop answers at once. Trigger: it also signals a thread that gathers changes for 50 ms before it
writes them. Every epoch now waits for that sleep, and lets no input in. In the control that thread sleeps
in a loop of its own."""
import statistics

from lab import main, now, say
from posix_lib import Line, build


SOURCE = r"""
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static long count, written;
static void* flush(void* awaits_signal) {
  for (int file = open("count", O_WRONLY | O_CREAT, 0600);;) {
    pthread_mutex_lock(&lock);
    while (awaits_signal && written == count) pthread_cond_wait(&changed, &lock);
    pthread_mutex_unlock(&lock);
    usleep(50000);
    written = count;
    pwrite(file, &written, sizeof written, 0);
  }
}
static void setup(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, 0, flush, (void*)atol(argv[2]));
}
static void handle(int fd, char* line) {
  pthread_mutex_lock(&lock);
  reply(fd, "%ld", ++count);
  pthread_cond_signal(&changed);
  pthread_mutex_unlock(&lock);
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE), 9000, int(trigger)))
    client, waits = Line(), []
    for count in range(1, 101):
        began = now()
        assert client("next") == str(count)
        waits.append(1000 * (now() - began))
    say(f"typically {statistics.median(waits):.1f} ms, and at best {min(waits):.1f}")
    rate = 1000 / statistics.mean(waits)
    return sorted(waits)[10] > 45 and f"a lone client gets {rate:.0f} answers a second"


main(scenario)
