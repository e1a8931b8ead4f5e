/* Preloaded into a gateway that takes over. Just before the call that FAULT_AT names, such as "recvmsg 3", it
 * sends the signal FAULT_SIGNAL to the process FAULT_PID, or to itself. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

static void reach(const char* call, int count) {
  char place[64];
  snprintf(place, sizeof place, "%s %d", call, count);
  if (strcmp(place, getenv("FAULT_AT")) != 0) return;
  fprintf(stderr, "fault at %s\n", place);
  const char* pid = getenv("FAULT_PID");
  const int number = atoi(getenv("FAULT_SIGNAL"));
  pid != NULL ? kill(atoi(pid), number) : raise(number);
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  static int count;
  if (flags & MSG_CMSG_CLOEXEC) reach("recvmsg", ++count);
  return ((ssize_t(*)(int, struct msghdr*, int))dlsym(RTLD_NEXT, "recvmsg"))(socket, message, flags);
}

int eventfd_read(int token, eventfd_t* value) {
  reach("token", 1);
  return read(token, value, sizeof *value) == sizeof *value ? 0 : -1;
}
