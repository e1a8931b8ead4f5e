// A guest that counts, in lines, and has bugs on request. It is C, so that its backup makes a small sample.
#include <ccr/guest.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static uint64_t count, connections, ticks, timer_is_buggy;
static uint64_t* noise;
static size_t noise_words;
static int* volatile nowhere;

__attribute__((noinline)) void store_nowhere(void) { *nowhere = 1; }

__attribute__((noinline)) void go_wrong(void) {
  store_nowhere();
  ++count;
}

static uint64_t noise_at(uint64_t index) {
  index *= 0x9e3779b97f4a7c15;
  return (index ^ index >> 29) * 0xbf58476d1ce4e5b9;
}

static const char* fill(size_t mebibytes) {
  noise_words = mebibytes << 17;
  noise = malloc(noise_words * sizeof *noise);
  for (size_t index = 0; index < noise_words; ++index) noise[index] = noise_at(index);
  return "ok";
}

static const char* audit(void) {
  for (size_t index = 0; index < noise_words; ++index) {
    if (noise[index] != noise_at(index)) return "damaged";
  }
  return "sound";
}

// Leaves a resync time to read what it has written, before the crash undoes that.
static void scribble(void) {
  for (size_t index = 0; index < noise_words; index += 1 << 17) ++((volatile uint64_t*)noise)[index];
  for (const uint64_t end = ccr_now_ns() + 150000000; ccr_now_ns() < end;) continue;
  abort();
}

static const char* number(uint64_t value) {
  static char text[24];
  snprintf(text, sizeof text, "%" PRIu64, value);
  return text;
}

static const char* obey(ccr_conn conn, const char* line) {
  if (strcmp(line, "add") == 0) return number(++count);
  if (strcmp(line, "open") == 0) return number(connections);
  if (strcmp(line, "id") == 0) return number(conn);
  if (strcmp(line, "ticks") == 0) return number(ticks);
  if (strcmp(line, "audit") == 0) return audit();
  if (strncmp(line, "fill ", 5) == 0) return fill(strtoul(line + 5, NULL, 10));
  if (strncmp(line, "say ", 4) == 0) puts(line + 4);
  if (strncmp(line, "crash", 5) == 0) go_wrong();
  if (strcmp(line, "abort") == 0) abort();
  if (strcmp(line, "scribble") == 0) scribble();
  if (strncmp(line, "timer ", 6) == 0) {
    timer_is_buggy = strcmp(line + 6, "buggy") == 0;
    ccr_set_timer(300000000);
  }
  return "ok";
}

// Its clients wait for each reply, so a line comes whole.
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[100] = {0};
  memcpy(line, data, size < sizeof line ? size : sizeof line - 1);
  line[strcspn(line, "\r\n")] = '\0';
  const char* reply = obey(conn, line);
  ccr_send(conn, reply, strlen(reply));
  ccr_send(conn, "\n", 1);
}

void ccr_on_open(ccr_conn conn) { connections += conn != 0; }
void ccr_on_close(ccr_conn conn) { connections -= conn != 0; }

void ccr_on_timer(void) {
  if (timer_is_buggy) go_wrong();
  ++ticks;
  ccr_set_timer(10000000);
}
