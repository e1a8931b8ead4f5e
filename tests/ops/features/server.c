// The ledger as an ordinary server, with a thread for each client. It keeps its links in a file too, and
// nearly always has a child that saves its blocks.
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include "ledger.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int links;

static void* serve(void* argument) {
  const int client = (int)(long)argument;
  char line[kLongestLine], reply[kLongestLine];
  for (long size; (size = read(client, line, sizeof line - 1)) > 0;) {
    line[size] = '\0';
    pthread_mutex_lock(&lock);
    size = answer(line, reply);
    const Word at = ledger->serial;
    ledger->damage += pwrite(links, &ledger->links[at], sizeof at, at * sizeof at) != sizeof at;
    pthread_mutex_unlock(&lock);
    if (write(client, reply, size) != size) break;
  }
  close(client);
  return NULL;
}

// By way of its own allocations, which must not meet its parent's.
static int save_as_child(Word serial) {
  FILE* dump = fopen("dump.new", "w");
  for (int index = 0; index < kBlocks; ++index) {
    const Block* block = &ledger->blocks[index];
    const size_t size = block->count * sizeof(Word);
    fwrite(&block->count, sizeof block->count, 1, dump);
    fwrite(memcpy(malloc(size + 5000), block->words, size), 1, size, dump);
    if (index % 32 == 0) usleep(50000);
  }
  return fclose(dump) != 0 || rename("dump.new", "dump") != 0 || ledger->serial != serial || is_damaged();
}

static Word sum_of_dump(void) {
  static Word words[100000];
  Word sum = 0;
  FILE* dump = fopen("dump", "r");
  for (size_t count; fread(&count, sizeof count, 1, dump) == 1;)
    sum += sum_of(words, fread(words, sizeof(Word), count, dump));
  fclose(dump);
  return sum;
}

static void* keep_saving(void* unused) {
  for (;; usleep(50000)) {
    pthread_mutex_lock(&lock);
    const Word serial = ledger->serial, sum = ledger->sum - sum_of(ledger->noise, kNoiseWords);
    const int child = fork();
    if (child == 0) _exit(save_as_child(serial));
    pthread_mutex_unlock(&lock);
    int status = 0;
    if (child < 0 || waitpid(child, &status, 0) != child) continue;
    const int is_wrong = status != SIGKILL && (status != 0 || sum_of_dump() != sum);
    pthread_mutex_lock(&lock);
    ledger->killed_children += status == SIGKILL;
    ledger->damage += is_wrong;
    pthread_mutex_unlock(&lock);
  }
}

int main(void) {
  const struct sockaddr_in address = {AF_INET, htons(PORT)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  ledger = calloc(1, sizeof *ledger);
  links = open("links", O_RDWR | O_CREAT, 0600);
  const long kept = read(links, ledger->links, sizeof ledger->links);
  ledger->serial = kept > 0 ? kept / sizeof(Word) - 1 : 0;
  if (bind(listener, (const void*)&address, sizeof address) != 0 || listen(listener, 10) != 0) return 1;
  pthread_t thread;
  pthread_create(&thread, NULL, keep_saving, NULL);
  for (;; pthread_detach(thread))
    pthread_create(&thread, NULL, serve, (void*)(long)accept(listener, NULL, NULL));
}
