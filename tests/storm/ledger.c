/* A guest whose every reply proves which history it came from.
 *
 * A request is "TAG VERB SIZE PADDING\n". Each takes one step of a hash chain, which mixes in random bytes,
 * so a step that is run again differs. Each also checks and changes some of many blobs on the heap.
 * The reply is "TAG STEP BEFORE AFTER CONN COUNT NOW TICKS RESTORES DAMAGED BUILD INPUT PADDING\n".
 * Verbs: w asks for SIZE bytes of padding, q closes after that, s subscribes to the feed, a audits 1024 blobs
 * from SIZE on, m changes SIZE blobs, f frees them, x changes them and crashes, and g borrows SIZE MiB.
 * The feed, "STEP AFTER\n" for each step, also goes to a peer that the guest dials. */
#include <ccr/guest.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

enum { kClients = 512, kGlobals = 1 << 15, kMaxWords = 4096 };
typedef unsigned long u64;

struct Blob {
  u64 *words, size, sum;
};
struct Client {
  ccr_conn conn;
  u64 count, input, subscribed;
  char head[64];
};

static struct {
  u64 step, hash, ticks, restores, damaged, blob_count, globals[kGlobals];
  ccr_conn peer;
  struct Blob* blobs;
  struct Client clients[kClients];
} s;

static u64 mix(u64 x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 + 1;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

static u64 sum_of(const struct Blob* blob) {
  u64 sum = blob->size;
  for (u64 i = 0; i < blob->size; i++) sum += blob->words[i] * (2 * i + 1);
  return sum;
}

/* The sums are also folded into globals, so that a page which goes back as a whole shows too. */
static void change(u64 index, u64 seed) {
  struct Blob* blob = &s.blobs[index];
  s.damaged += sum_of(blob) != blob->sum;
  const u64 size = 2 + mix(seed) % (seed % 4001 ? kMaxWords : 64 * kMaxWords);
  switch (blob->size ? seed % 8 : 0) {
    case 0:
      free(blob->words);
      blob->words = malloc(8 * (blob->size = size));
      for (u64 i = 0; i < size; i++) blob->words[i] = seed & 8 ? mix(seed + i) : seed + i / 3;
      break;
    case 1:
      blob->words = realloc(blob->words, 8 * size);
      for (u64 i = blob->size; i < size; i++) blob->words[i] = (u64)&blob->words[i];
      blob->size = size;
      break;
    case 2:
      free(blob->words);
      blob->words = calloc(blob->size = size, 8);
      s.damaged += sum_of(blob) != size;
      break;
    case 3:
      memmove(blob->words + 1, blob->words, 8 * (blob->size - 1));
      break;
    default:
      blob->words[size % blob->size] += seed;
  }
  s.globals[index % kGlobals] -= blob->sum;
  s.globals[index % kGlobals] += blob->sum = sum_of(blob);
}

static void release(u64 index) {
  s.globals[index % kGlobals] -= s.blobs[index].sum;
  free(s.blobs[index].words);
  s.blobs[index] = (struct Blob){0};
}

static void borrow(u64 mib, size_t written) {
  if (!mib) return;
  char* volatile piece = malloc(1 << 20);
  if (!piece) abort();
  memset(piece, 1, written);
  borrow(mib - 1, written);
  free(piece);
}

static void audit(u64 first) {
  for (u64 i = first; i < first + 1024 && i < s.blob_count; i++) {
    u64 total = 0;
    for (u64 j = i % kGlobals; j < s.blob_count; j += kGlobals) total += s.blobs[j].sum;
    s.damaged += sum_of(&s.blobs[i]) != s.blobs[i].sum || total != s.globals[i % kGlobals];
  }
}

static struct Client* find(ccr_conn conn) {
  for (int i = 0; i < kClients; i++)
    if (s.clients[i].conn == conn) return &s.clients[i];
  s.damaged += 1000000; /* a callback for a connection that is not open */
  return &s.clients[kClients - 1];
}

static void publish(void) {
  ccr_conn to[kClients + 1];
  size_t count = 0;
  if (s.peer) to[count++] = s.peer;
  for (int i = 0; i < kClients; i++)
    if (s.clients[i].subscribed) to[count++] = s.clients[i].conn;
  char line[64];
  ccr_send_many(to, count, line, sprintf(line, "%lu %lu\n", s.step, s.hash));
}

static void serve(struct Client* client) {
  char tag[64] = "?", verb = 0, line[4096];
  u64 size = 0, noise, before = s.hash;
  sscanf(client->head, "%s %c %lu", tag, &verb, &size);
  if (getrandom(&noise, sizeof noise, 0) != sizeof noise) abort();
  s.step++;
  s.hash = mix(s.hash ^ noise);
  change(mix(s.hash) % s.blob_count, noise);
  if (verb == 'a') audit(size);
  if (verb == 'g') borrow(size, noise % 2 ? 1 : 1 << 20);
  for (u64 i = 0; strchr("mx", verb) && i < size; i++) change((noise + i) % s.blob_count, mix(noise + i));
  for (u64 i = 0; verb == 'f' && i < size; i++) release((noise + i) % s.blob_count);
  if (!strchr("wq", verb)) size = 0;
  ccr_send(client->conn, line,
           sprintf(line, "%s %lu %lu %lu %lu %lu %lu %lu %lu %lu %d %lu ", tag, s.step, before, s.hash,
                   client->conn, ++client->count, ccr_now_ns(), s.ticks, s.restores, s.damaged, BUILD,
                   client->input));
  for (u64 part = 0; part * sizeof line < size; part++) {
    const u64 left = size - part * sizeof line;
    memset(line, 'a' + (s.hash % 26 + part) % 26, sizeof line);
    ccr_send(client->conn, line, left < sizeof line ? left : sizeof line);
  }
  ccr_send(client->conn, "\n", 1);
  publish();
  if (verb == 's') client->subscribed = 1;
  if (verb == 'q') ccr_close(client->conn);
  if (verb == 'x') s.damaged++, abort();
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  struct Client* client = find(conn);
  for (const char* next = data; size--; next++) {
    if (client->input < sizeof client->head - 1) client->head[client->input] = *next;
    client->input++;
    if (*next != '\n') continue;
    serve(client);
    client->input = 0;
    memset(client->head, 0, sizeof client->head);
  }
}

void ccr_on_open(ccr_conn conn) {
  if (conn != s.peer) find(0)->conn = conn;
}

void ccr_on_close(ccr_conn conn) {
  if (conn == s.peer)
    s.peer = 0;
  else
    memset(find(conn), 0, sizeof(struct Client));
}

void ccr_on_timer(void) {
  if (++s.ticks % 20 == 0 && !s.peer && !s.restores) {
    char line[32];
    s.peer = ccr_connect("127.0.0.1:8000");
    ccr_send(s.peer, line, sprintf(line, "%lu\n", s.peer));
  }
  ccr_set_timer(50000000);
}

void ccr_on_start(int argc, char** argv) {
  s.blobs = calloc(s.blob_count = atol(argv[argc - 1]), sizeof *s.blobs);
  for (u64 i = 0; i < s.blob_count; i++) change(i, mix(i));
  ccr_on_timer();
}

#ifndef HAS_MAIN
void ccr_on_restore(void) { s.restores++; }
void ccr_on_save_roots(void) { ccr_save(&s, sizeof s); }

/* It takes a step, which must reach the feeds only if the upgrade is made. */
void ccr_on_load_roots(int argc, char** argv) {
  ccr_load(&s, sizeof s);
  s.step++;
  s.hash = mix(s.hash ^ ccr_now_ns());
  publish();
}

void ccr_on_save(void) {
  ccr_save(&s, sizeof s);
  ccr_save(s.blobs, s.blob_count * sizeof *s.blobs);
  for (u64 i = 0; i < s.blob_count; i++) ccr_save(s.blobs[i].words, 8 * s.blobs[i].size);
}

void ccr_on_load(int argc, char** argv) {
  ccr_on_load_roots(argc, argv);
  ccr_load(s.blobs = malloc(s.blob_count * sizeof *s.blobs), s.blob_count * sizeof *s.blobs);
  for (struct Blob* blob = s.blobs; blob < s.blobs + s.blob_count; blob++)
    ccr_load(blob->words = malloc(8 * blob->size), 8 * blob->size);
}
#endif
