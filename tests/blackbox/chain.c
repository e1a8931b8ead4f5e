// A guest whose history cannot be replayed: each reply chains the clock, fresh random bits and a hash of
// memory read back.
//
// A line "step BYTES TEXT" checks and changes one block of the heap, writes BYTES of noise, and is answered
// by
//   SERIAL CLOCK TICKS PREVIOUS LINK BLOCK WRITER FOUND LEFT LINE
// WRITER is the serial that last changed the block. FOUND and LEFT are its hashes before and after.
// "where" is answered by ARGUMENT SERIAL LINK. It is no part of the chain, and nor are other lines, which
// make the guest misbehave. The argument "dozing" slows its timer until "wake", "hot" keeps the noise to 1
// MiB, and with "scattering" each step also counts on 1,000 cache lines, and aborts if one of those is wrong.
// Built with FEED, each step also publishes SERIAL LINK.
#include <ccr/guest.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

enum {
  kBlocks = 1024,
  kMostWords = 2048,
  kNoiseWords = 2 << 20,
  kLongestLine = 4000,
  kClients = 256,
  kTickNs = 20000000,
  kMebibyte = 1 << 20,
  kScatteredLines = 1000,
};

typedef struct {
  uint64_t* words;
  size_t count;
  uint64_t writer;
} Block;

typedef struct {
  int open;
  ccr_conn conn;
  size_t size;
  char line[kLongestLine];
} Client;

static Block blocks[kBlocks];
static Client clients[kClients];
static uint64_t* noise;
static size_t noise_cursor;
static uint64_t serial;
static uint64_t last_link;
static uint64_t ticks;
static char argument[32];
static uint64_t scattered[kScatteredLines][16];

static uint64_t mix(uint64_t hash, uint64_t value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15U + 1;
  return hash ^ (hash >> 29);
}

static uint64_t hash_of(const Block* block) {
  uint64_t hash = 0;
  for (size_t index = 0; index < block->count; ++index) hash = mix(hash, block->words[index]);
  return hash;
}

// Changes the block by a new allocation, a plain store, a declared store, both on one page, or a shift.
static void change(Block* block, uint64_t dice) {
  const uint64_t way = (dice >> 16) % 8;
  if (way == 0 || block->count == 0) {
    free(block->words);
    block->count = 1 + (dice >> 24) % kMostWords;
    block->words = malloc(block->count * sizeof dice);
    for (size_t index = 0; index < block->count; ++index) block->words[index] = dice + index / 4;
    return;
  }
  const size_t at = (dice >> 24) % block->count;
  if (way <= 4) ccr_store(&block->words[at], &dice, sizeof dice);
  if (way >= 4) block->words[at / 2] += dice;
  if (way == 7) memmove(block->words + 1, block->words, at * sizeof dice);
}

static void write_noise(size_t words, uint64_t dice) {
  const size_t span =
      words < kNoiseWords && strcmp(argument, "hot") == 0 ? kMebibyte / sizeof dice : kNoiseWords;
  for (; words > 0; --words) noise[noise_cursor++ % span] = dice = mix(dice, words);
}

static void scatter(void) {
  for (size_t line = 0; line < kScatteredLines; ++line) {
    if (scattered[line][0]++ != serial) abort();
  }
}

static void step(ccr_conn conn, const char* line, size_t noise_bytes) {
  uint64_t fresh = 0;
  if (getrandom(&fresh, sizeof fresh, 0) != sizeof fresh) abort();
  const uint64_t clock = ccr_now_ns();
  const uint64_t dice = mix(mix(last_link, clock), fresh);
  Block* block = &blocks[dice % kBlocks];
  const uint64_t found = hash_of(block);
  const uint64_t link = mix(dice, found);
  change(block, dice);
  write_noise(noise_bytes / sizeof dice, dice);
  if (strcmp(argument, "scattering") == 0) scatter();

  char reply[kLongestLine + 256];
  const int size = snprintf(reply, sizeof reply,
                            "%" PRIu64 " %" PRIu64 " %" PRIu64 " %" PRIx64 " %" PRIx64 " %td %" PRIu64
                            " %" PRIx64 " %" PRIx64 " %s\n",
                            ++serial, clock, ticks, last_link, link, block - blocks, block->writer, found,
                            hash_of(block), line);
  ccr_send(conn, reply, (size_t)size);
  block->writer = serial;
  last_link = link;
#ifdef FEED
  ccr_publish(NULL, reply, (size_t)snprintf(reply, sizeof reply, "%" PRIu64 " %" PRIx64, serial, link));
#endif
}

static void say_where(ccr_conn conn) {
  char reply[128];
  const int size = snprintf(reply, sizeof reply, "%s %" PRIu64 " %" PRIx64 "\n", argument, serial, last_link);
  ccr_send(conn, reply, (size_t)size);
}

static void exhaust_heap(void) {
  void** newest = NULL;
  for (void** next; (next = malloc(kMebibyte)) != NULL; newest = next) {
    memset(next, 1, kMebibyte);
    *next = newest;
  }
  while (newest != NULL) {
    void** older = *newest;
    free(newest);
    newest = older;
  }
}

static void misbehave(ccr_conn conn, const char* line) {
  if (strcmp(line, "crash") == 0 || strcmp(line, "hang") == 0) {
    // Damage that the judge will see unless it is rolled back.
    for (size_t index = 0; index < kBlocks; ++index) change(&blocks[index], mix(ccr_now_ns(), index));
    while (line[0] == 'h') ccr_now_ns();
    abort();
  }
  if (strcmp(line, "wake") == 0) {
    argument[0] = '\0';
    ccr_set_timer(kTickNs);
  }
  if (strcmp(line, "dirty") == 0) write_noise(kNoiseWords, ccr_now_ns());
  if (strcmp(line, "heap") == 0) exhaust_heap();
  if (strcmp(line, "flood") == 0) ccr_send(conn, noise, kMebibyte);
  ccr_send(conn, "done\n", 5);
}

static Client* find_client(int open, ccr_conn conn) {
  for (Client* client = clients; client < clients + kClients; ++client) {
    if (client->open == open && (!open || client->conn == conn)) return client;
  }
  abort();
}

static void begin(int argc, char** argv) {
  snprintf(argument, sizeof argument, "%s", argc > 1 ? argv[1] : "first");
  noise = calloc(kNoiseWords, sizeof *noise);
}

void ccr_on_start(int argc, char** argv) {
  begin(argc, argv);
  ccr_set_timer(kTickNs);
}

#ifdef UPGRADABLE
static void save(void* data, size_t size) { ccr_save(data, size); }

static void load(void* data, size_t size) {
  if (ccr_load(data, size) != size) abort();
}

static void carry_state(void (*carry)(void*, size_t)) {
  carry(&serial, sizeof serial);
  carry(&last_link, sizeof last_link);
  carry(&ticks, sizeof ticks);
  carry(clients, sizeof clients);
  carry(noise, kNoiseWords * sizeof *noise);
  for (Block* block = blocks; block < blocks + kBlocks; ++block) {
    carry(&block->count, sizeof block->count);
    carry(&block->writer, sizeof block->writer);
    if (block->count == 0) continue;
    if (block->words == NULL) block->words = malloc(block->count * sizeof *block->words);
    carry(block->words, block->count * sizeof *block->words);
  }
}

void ccr_on_save(void) { carry_state(save); }

void ccr_on_load(int argc, char** argv) {
  begin(argc, argv);
  carry_state(load);
}
#endif

void ccr_on_timer(void) {
  ++ticks;
  ccr_set_timer(strcmp(argument, "dozing") == 0 ? UINT64_C(100) * kTickNs : kTickNs);
}

void ccr_on_open(ccr_conn conn) { *find_client(0, 0) = (Client){.open = 1, .conn = conn}; }

void ccr_on_close(ccr_conn conn) { find_client(1, conn)->open = 0; }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  Client* client = find_client(1, conn);
  for (const char* byte = data; size > 0; ++byte, --size) {
    if (*byte != '\n') {
      if (client->size < kLongestLine - 1) client->line[client->size++] = *byte;
      continue;
    }
    client->line[client->size] = '\0';
    client->size = 0;
    if (strncmp(client->line, "step ", 5) == 0) {
      step(conn, client->line, strtoul(client->line + 5, NULL, 10));
    } else if (strcmp(client->line, "where") == 0) {
      say_where(conn);
    } else {
      misbehave(conn, client->line);
    }
  }
}
