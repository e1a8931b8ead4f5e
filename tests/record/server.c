// A server with a `main`, a thread for each client, and a file. It answers "w ID SLOT" with
// "COUNT PREVIOUS_ID SLOT'S_ID CLOCK", and "r - 0" with "COUNT LAST_ID - CLOCK". A damaged slot's id is
// "torn".
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kSlots = 64, kRepeats = 256, kIdSize = 24 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static char slots[kSlots][kRepeats][kIdSize];
static char last[kIdSize] = "-";
static long count;
static int file;

static void exchange(int slot, const char* id, char* old) {
  char stored[kIdSize] = {0};
  int is_torn = pread(file, stored, kIdSize, slot * kIdSize) < 0;
  for (int i = 0; i < kRepeats; ++i) {
    is_torn |= memcmp(slots[slot][i], stored, kIdSize) != 0;
    memcpy(slots[slot][i], id, kIdSize);
  }
  is_torn |= pwrite(file, id, kIdSize, slot * kIdSize) != kIdSize;
  strcpy(old, is_torn ? "torn" : stored[0] ? stored : "-");
}

static void* serve(void* socket) {
  FILE* client = fdopen((int)(long)socket, "r");
  for (char line[99]; fgets(line, sizeof line, client);) {
    char verb, id[kIdSize] = {0}, previous[kIdSize], old[kIdSize] = "-";
    unsigned slot;
    struct timespec now;
    if (sscanf(line, "%c %23s %u", &verb, id, &slot) != 3 || slot >= kSlots) break;
    pthread_mutex_lock(&mutex);
    strcpy(previous, last);
    if (verb == 'w') {
      exchange(slot, id, old);
      strcpy(last, id);
      ++count;
    }
    const long number = count;
    clock_gettime(CLOCK_MONOTONIC, &now);
    pthread_mutex_unlock(&mutex);
    dprintf(fileno(client), "%ld %s %s %ld\n", number, previous, old, now.tv_sec * 1000000000 + now.tv_nsec);
  }
  fclose(client);
  return NULL;
}

int main(void) {
  const struct sockaddr_in address = {AF_INET, htons(9002)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  signal(SIGPIPE, SIG_IGN);
  file = open("slots", O_RDWR | O_CREAT, 0600);
  if (file < 0 || bind(listener, (const struct sockaddr*)&address, sizeof address) || listen(listener, 64))
    return 1;
  for (pthread_t thread;;) {
    const long client = accept(listener, NULL, NULL);
    if (client >= 0 && pthread_create(&thread, NULL, serve, (void*)client) == 0) pthread_detach(thread);
  }
}
