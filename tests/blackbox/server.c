// chain.c as an ordinary server, with a `main`, a thread for each client, a file and a child.
//
// Each turn notes the chain's end in a file, and the next turn reads that back. A child hashes the blocks
// into another file, slowly and again and again, and must see them as they were at its fork.
// "saves" is answered by RIGHT KILLED WRONG: how the children ended. WRONG also counts wrong notes.
// After "journal", each step's reply is also appended to the file of that name.
// "given" is answered by the size of the file of that name, and by how many of its bytes equal its first, and
// that byte.
#define ccr_send queue_reply
#define ccr_publish send_datagram
#define ccr_store copy_bytes
#define ccr_now_ns read_clock
#define ccr_set_timer set_timer
#define ccr_on_start on_start
#define ccr_on_timer on_timer
#define ccr_on_open on_open
#define ccr_on_data on_data
#define ccr_on_close on_close
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "chain.c"

enum { kPort = 9000, kStackBytes = 256 << 10, kBlocksBetweenNaps = 64, kNapUs = 20000 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static _Thread_local FILE* replies;
static int notes, journal;
static _Atomic int right, killed, wrong;

void queue_reply(ccr_conn conn, const void* data, size_t size) { fwrite(data, 1, size, replies); }

#ifdef FEED
void send_datagram(const char* unused, const void* data, size_t size) {
  static int sender;
  if (sender == 0) sender = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in to = {
      .sin_family = AF_INET, .sin_port = htons(kPort), .sin_addr = {inet_addr(FEED)}};
  sendto(sender, data, size, 0, (const void*)&to, sizeof to);
}
#endif

void copy_bytes(void* to, const void* from, size_t size) { memmove(to, from, size); }

void set_timer(uint64_t after_ns) {}

uint64_t read_clock(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return (uint64_t)now.tv_sec * 1000000000 + (uint64_t)now.tv_nsec;
}

static void begin_turn(void) {
  pthread_mutex_lock(&lock);
  uint64_t noted = 0;
  if (pread(notes, &noted, sizeof noted, (off_t)(serial * sizeof noted)) < 0 || noted != last_link) ++wrong;
}

static void end_turn(void) {
  if (pwrite(notes, &last_link, sizeof last_link, (off_t)(serial * sizeof last_link)) < 0) ++wrong;
  pthread_mutex_unlock(&lock);
}

static void describe_given(void) {
  FILE* file = fopen("given", "r");
  const int first = file == NULL ? EOF : getc(file);
  size_t size = 0;
  size_t equal = 0;
  for (int byte = first; byte != EOF; byte = getc_unlocked(file), ++size) equal += byte == first;
  if (file != NULL) fclose(file);
  fprintf(replies, "%zu %zu %d\n", size, equal, first);
}

static void add_to_journal(char* const* output, const size_t* size) {
  if (journal == 0 || fflush(replies) != 0) return;
  if (write(journal, *output, *size) != (ssize_t)*size) ++wrong;
}

static void answer(int client, const char* input, size_t size) {
  char* output = NULL;
  size_t output_size = 0;
  replies = open_memstream(&output, &output_size);
  if (size == 6 && memcmp(input, "saves\n", 6) == 0) {
    fprintf(replies, "%d %d %d\n", right, killed, wrong);
  } else if (size == 6 && memcmp(input, "given\n", 6) == 0) {
    describe_given();
  } else if (size == 8 && memcmp(input, "journal\n", 8) == 0) {
    journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0600);
    fputs("done\n", replies);
  } else {
    begin_turn();
    const uint64_t before = serial;
    on_data((ccr_conn)client, input, size);
    if (serial != before) add_to_journal(&output, &output_size);
    end_turn();
  }
  fclose(replies);
  send(client, output, output_size, MSG_NOSIGNAL);
  free(output);
}

static void* serve(void* descriptor) {
  const int client = (int)(intptr_t)descriptor;
  begin_turn();
  on_open((ccr_conn)client);
  end_turn();
  char input[8192];
  for (ssize_t size; (size = read(client, input, sizeof input)) > 0;) answer(client, input, (size_t)size);
  begin_turn();
  on_close((ccr_conn)client);
  end_turn();
  close(client);
  return NULL;
}

static void* tick(void* unused) {
  for (;;) {
    usleep(kTickNs / 1000);
    begin_turn();
    on_timer();
    end_turn();
  }
}

// It appends, so a write that a failover repeats makes the file too long.
static void save_hashes(void) {
  const int draft = open("draft", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
  for (size_t index = 0; index < kBlocks; ++index) {
    const uint64_t hash = hash_of(&blocks[index]);
    if (write(draft, &hash, sizeof hash) != sizeof hash) _exit(1);
    if (index % kBlocksBetweenNaps == 0) usleep(kNapUs);
  }
  _exit(rename("draft", "saved") != 0);
}

static int is_saved(const uint64_t* hashes) {
  uint64_t found[kBlocks + 1];
  const int saved = open("saved", O_RDONLY);
  const ssize_t size = read(saved, found, sizeof found);
  close(saved);
  return unlink("saved") == 0 && size == kBlocks * sizeof *found && memcmp(found, hashes, (size_t)size) == 0;
}

static void* keep_saving(void* unused) {
  for (uint64_t hashes[kBlocks];;) {
    usleep(10 * kNapUs);
    begin_turn();
    for (size_t index = 0; index < kBlocks; ++index) hashes[index] = hash_of(&blocks[index]);
    const pid_t child = fork();
    if (child == 0) save_hashes();
    end_turn();
    int status = -1;
    if (child > 0) waitpid(child, &status, 0);
    ++*(status == SIGKILL ? &killed : status == 0 && is_saved(hashes) ? &right : &wrong);
  }
}

static void start_thread(void* (*run)(void*), int descriptor) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread;
  if (pthread_create(&thread, &attributes, run, (void*)(intptr_t)descriptor) != 0) abort();
}

int main(int argc, char** argv) {
  on_start(argc, argv);
  notes = open("notes", O_RDWR | O_CREAT | O_TRUNC, 0600);
  const struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(kPort), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const void*)&address, sizeof address) != 0 || listen(listener, kClients) != 0) return 1;
  start_thread(tick, 0);
  start_thread(keep_saving, 0);
  for (;;) {
    const int client = accept(listener, NULL, NULL);
    if (client >= 0) start_thread(serve, client);
  }
}
