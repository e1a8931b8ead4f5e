/* Preloaded into a host, so that it meets limits that are the whole machine's, and that a test must not
 * lower. With SPARE_MAPS it has only about that many memory maps left. While the file NO_WATCHES exists, it
 * can watch no more descriptors. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void use_up_maps(void) {
  const char* spare = getenv("SPARE_MAPS");
  long limit = 0;
  FILE* file = fopen("/proc/sys/vm/max_map_count", "r");
  if (spare == NULL || fscanf(file, "%ld", &limit) != 1) limit = 0;
  fclose(file);
  if (limit == 0) return;
  const long pages = limit - atol(spare);
  char* room = mmap(NULL, pages * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  for (long page = 0; page < pages; page += 2) mprotect(room + page * 4096, 4096, PROT_READ);
}

int epoll_ctl(int epoll, int operation, int fd, struct epoll_event* event) {
  const char* mark = getenv("NO_WATCHES");
  if (operation == EPOLL_CTL_ADD && mark != NULL && access(mark, F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return (int)syscall(SYS_epoll_ctl, epoll, operation, fd, event);
}
