// A guest that counts its sessions, in lines. A client can make its own close slow or fatal.
#include <ccr/guest.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kMostSessions = 4096 };
static struct Session {
  ccr_conn conn;
  long close_ms;  // below 0 if closing it crashes
} sessions[kMostSessions];

static long now_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void spin(long milliseconds) {
  for (const long end = now_ms() + milliseconds; now_ms() < end;) continue;
}

static struct Session* find(ccr_conn conn) {
  for (int index = 0; index < kMostSessions; ++index) {
    if (sessions[index].conn == conn) return &sessions[index];
  }
  return NULL;
}

// Those whose close crashes are never heard of again.
static int count_sound(void) {
  int count = 0;
  for (int index = 0; index < kMostSessions; ++index)
    count += sessions[index].conn != 0 && sessions[index].close_ms >= 0;
  return count;
}

// Its clients wait for each reply, so a line comes whole.
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[100] = {0};
  memcpy(line, data, size < sizeof line ? size : sizeof line - 1);
  const long number = strtol(line + strcspn(line, " "), NULL, 10);
  if (strncmp(line, "logon ", 6) == 0) *find(0) = (struct Session){conn, number};
  if (strncmp(line, "expire", 6) == 0) ccr_set_timer(100000000);
  if (strncmp(line, "work ", 5) == 0) {
    fputs("working\n", stderr);
    spin(number);
  }
  if (strncmp(line, "abort", 5) == 0) {
    for (long index = 0; index < number; ++index) fprintf(stderr, "%099ld\n", index);
    fputs("giving up\n", stderr);
    abort();
  }
  ccr_send(conn, line, (size_t)snprintf(line, sizeof line, "%d\n", count_sound()));
}

void ccr_on_close(ccr_conn conn) {
  struct Session* session = find(conn);
  if (session == NULL) return;
  if (session->close_ms < 0) abort();
  spin(session->close_ms);
  session->conn = 0;
}

void ccr_on_timer(void) {
  for (int index = 0; index < kMostSessions; ++index) {
    if (sessions[index].conn != 0) ccr_close(sessions[index].conn);
  }
}
