// A guest that counts, and whose other callbacks are very long, very large or broken. It is C, so that it
// makes a small sample of an old runtime.
#include <ccr/guest.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kWords = 12 << 20 };

static uint64_t count, seed, pause_us;
static uint64_t* table;
static char report[300 << 10];

static uint64_t noise_at(uint64_t index) {
  index = (index + (seed << 32)) * 0x9e3779b97f4a7c15;
  return (index ^ index >> 29) * 0xbf58476d1ce4e5b9;
}

static void rewrite(void) {
  ++seed;
  for (size_t index = 0; index < kWords; ++index) table[index] = noise_at(index);
}

static void audit(void) {
  for (size_t index = 0; index < kWords; ++index) {
    if (table[index] != noise_at(index)) abort();
  }
}

static void obey(ccr_conn conn, const char* line) {
  if (strcmp(line, "add") == 0 || strcmp(line, "add lazily") == 0) ++count;
  if (strcmp(line, "add lazily") == 0) usleep(250000);
  if (strcmp(line, "audit") == 0) audit();
  if (strncmp(line, "write", 5) == 0) rewrite();
  if (strncmp(line, "send", 4) == 0) ccr_send(conn, report, sizeof report);
  if (strncmp(line, "steps ", 6) == 0) {
    pause_us = strtoul(line + 6, NULL, 10) * 1000;
    ccr_set_timer(100000000);
  }
  if (strstr(line, " slowly") != NULL) {
    puts("written");
    fflush(stdout);
    sleep(4);
  }
  if (strstr(line, " and abort") != NULL) abort();
}

void ccr_on_start(int argc, char** argv) {
  (void)argc;
  (void)argv;
  table = malloc(kWords * sizeof *table);
  rewrite();
}

// Its clients wait for each reply, so a line comes whole.
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[100] = {0};
  memcpy(line, data, size < sizeof line ? size : sizeof line - 1);
  line[strcspn(line, "\n")] = '\0';
  do {
    obey(conn, line);
  } while (strstr(line, " for ever") != NULL);
  ccr_send(conn, line, snprintf(line, sizeof line, "%" PRIu64 "\n", count));
}

// Long steps, one after the other, each with changes early on.
void ccr_on_timer(void) {
  if (pause_us == 0) return;
  for (size_t index = 0; index < kWords; index += 512) table[index] = ~table[index];
  usleep(pause_us);
  for (size_t index = 0; index < kWords; index += 512) table[index] = ~table[index];
  ccr_set_timer(1);
}
