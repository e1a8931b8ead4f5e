"""The engine's thread waits a second, and then loads its journal, while the main thread listens. The new
program lacks the memory for that, so the restart must fail. Trigger: it waits on a condition variable, as
wait_for does. The start then ends with no doubt, though no file has been read. The control calls sleep."""
from lab import main, say
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long last_id, way;
static int journal, each;
static pthread_mutex_t book = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int is_loading;
static void wait_a_second(void) {
  static pthread_cond_t stop = PTHREAD_COND_INITIALIZER;
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  struct timespec end;
  clock_gettime(CLOCK_REALTIME, &end);
  ++end.tv_sec;
  pthread_mutex_lock(&mutex);
  pthread_cond_timedwait(&stop, &mutex, &end);
}
static void* engine(void* unused) {
  pthread_mutex_lock(&book);
  is_loading = 1;
  if (way == 1) sleep(1);
  if (way == 2) wait_a_second();
  struct stat status;
  fstat(journal, &status);
  char *text = status.st_size ? mmap(0, status.st_size, PROT_READ, MAP_PRIVATE, journal, 0) : 0;
  char* volatile order;
  for (long at = 0; at < status.st_size && (order = malloc(each)); at += 100) last_id = atol(text + at);
  if (text) munmap(text, status.st_size);
  pthread_mutex_unlock(&book);
  return 0;
}
static void end(void) { exit(0); }
static void setup(int argc, char** argv) {
  journal = open("journal", O_RDWR | O_CREAT | O_APPEND, 0644);
  each = atoi(argv[2]), way = atoi(argv[3]), at_term = end;
  pthread_t thread;
  pthread_create(&thread, 0, engine, 0);
}
static void handle(int fd, char* line) {
  while (!is_loading) sched_yield();
  pthread_mutex_lock(&book);
  dprintf(journal, "%-99ld\n", ++last_id);
  reply(fd, "%ld", last_id);
  pthread_mutex_unlock(&book);
}
"""


def scenario(lab, trigger):
    program = build(lab, SOURCE)
    lab.create(memory="64MiB", program=(program, 9000, 100, 0))
    client = Line()
    for count in range(1, 201):
        assert client("order") == str(count)
    arguments = (9000, 1 << 20, 2 if trigger else 1)
    code, text = lab.ccr("upgrade", "kv", "--restart", "--", program, *arguments)
    answer = ask("order", seconds=20, timeout=15)
    say(code, text, "|", answer, "|", state(lab))
    return answer != "201" and (
        f"the restart exited {code} though its load failed, and the order after number 200 got {answer}"
    )


main(scenario)
