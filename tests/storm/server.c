/* ledger.c as an unchanged server: a main, two threads for each connection, and blocking sockets. */
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <time.h>
#include <unistd.h>

#define ccr_on_start on_start
#define ccr_on_open on_open
#define ccr_on_data on_data
#define ccr_on_close on_close
#define ccr_on_timer on_timer
#define ccr_send queue_output
#define ccr_send_many queue_for_many
#define ccr_close end_output
#define ccr_connect dial_nobody
#define ccr_set_timer set_no_timer
#define ccr_now_ns read_clock
#define HAS_MAIN
#include "ledger.c"

struct Link {
  ccr_conn conn;
  int fd, ends;
  char* output;
  size_t size;
  pthread_cond_t changed;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct Link links[kClients]; /* by descriptor, which is also an id's remainder */

void queue_output(ccr_conn conn, const void* data, size_t size) {
  if (!conn) return;
  struct Link* link = &links[conn % kClients];
  link->output = realloc(link->output, 2ul << (63 - __builtin_clzl(link->size + size)));
  memcpy(link->output + link->size, data, size);
  link->size += size;
  pthread_cond_signal(&link->changed);
}

void queue_for_many(const ccr_conn* conns, size_t count, const void* data, size_t size) {
  while (count--) queue_output(*conns++, data, size);
}

void end_output(ccr_conn conn) {
  links[conn % kClients].ends = 1;
  pthread_cond_signal(&links[conn % kClients].changed);
}

ccr_conn dial_nobody(const char* address) { return 0; }
void set_no_timer(uint64_t after_ns) {}

uint64_t read_clock(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000ul + now.tv_nsec;
}

static void* write_all(void* argument) {
  struct Link* link = argument;
  for (int ends = 0; !ends;) {
    pthread_mutex_lock(&lock);
    while (!link->size && !link->ends) pthread_cond_wait(&link->changed, &lock);
    char* output = link->output;
    const size_t size = link->size;
    link->output = NULL, link->size = 0, ends = link->ends;
    pthread_mutex_unlock(&lock);
    for (ssize_t done = 0, part = 0; done < size && part >= 0; done += part)
      part = write(link->fd, output + done, size - done);
    free(output);
  }
  shutdown(link->fd, SHUT_WR);
  return NULL;
}

static void* read_all(void* argument) {
  struct Link* link = argument;
  pthread_t writer;
  if (pthread_create(&writer, NULL, write_all, link)) abort();
  char input[16384];
  for (ssize_t size = 1; size > 0;) {
    size = read(link->fd, input, sizeof input);
    pthread_mutex_lock(&lock);
    if (size > 0)
      on_data(link->conn, input, size);
    else
      on_close(link->conn), end_output(link->conn);
    pthread_mutex_unlock(&lock);
  }
  pthread_join(writer, NULL);
  close(link->fd);
  return NULL;
}

static void* tick(void* unused) {
  for (;; usleep(50000)) {
    pthread_mutex_lock(&lock);
    on_timer();
    pthread_mutex_unlock(&lock);
  }
}

int main(int argc, char** argv) {
  signal(SIGPIPE, SIG_IGN);
  on_start(argc, argv);
  const struct sockaddr_in address = {AF_INET, htons(9000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) || listen(listener, 128)) return 1;
  pthread_t thread;
  pthread_create(&thread, NULL, tick, NULL);
  for (u64 serial = 1;; serial++) {
    const int fd = accept(listener, NULL, NULL);
    if (fd < 0) continue;
    pthread_mutex_lock(&lock);
    links[fd] = (struct Link){.conn = serial * kClients + fd, .fd = fd, .changed = PTHREAD_COND_INITIALIZER};
    on_open(links[fd].conn);
    pthread_mutex_unlock(&lock);
    if (pthread_create(&thread, NULL, read_all, &links[fd]) || pthread_detach(thread)) abort();
  }
}
