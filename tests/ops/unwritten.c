// Preloaded into a command, it prints the most bytes that the command ever had waiting for a disk.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static size_t waiting, most;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  waiting += size;
  if (waiting > most) most = waiting;
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int sync_file_range(int fd, off64_t offset, off64_t size, unsigned flags) {
  if (flags == SYNC_FILE_RANGE_WRITE_AND_WAIT) waiting -= size;
  return (int)syscall(SYS_sync_file_range, fd, offset, size, flags);
}

int fdatasync(int fd) {
  waiting = 0;
  return (int)syscall(SYS_fdatasync, fd);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

__attribute__((destructor)) static void report(void) { printf("at most %zu bytes waited\n", most); }
