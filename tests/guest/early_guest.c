/* A guest whose resolver, which libc runs before the runtime's sandbox closes, makes system calls. */
#include <ccr/guest.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

static long results[7];

/* libc does not work yet. */
static long call(long number, long first, long second, long third) {
  register long flags __asm__("r10") = MAP_PRIVATE | MAP_ANONYMOUS;
  register long offset __asm__("r9") = 0;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third), "r"(flags), "r"(offset)
                   : "rcx", "r11", "memory");
  return number;
}

static long* get_results(void) { return results; }

__attribute__((used)) static void* resolve(void) {
#if defined(MAPS)
  call(SYS_mmap, 0, 1 << 20, PROT_READ | PROT_WRITE);
#else
  results[0] = call(SYS_open, (long)"/dev/null", O_RDONLY, 0);
  results[1] = call(SYS_socket, AF_UNIX, SOCK_STREAM, 0);
  results[2] = call(SYS_execve, (long)"/bin/true", 0, 0);
  results[3] = call(SYS_brk, call(SYS_brk, 0, 0, 0) + 1, 0, 0);
  static char target[4096];
  results[4] = call(SYS_readlink, (long)"/proc/self/cwd", (long)target, sizeof target);
  results[5] = call(SYS_kill, 1 << 30, SIGKILL, 0); /* no process has that id */
  results[6] =
      call(SYS_readlink, (long)"/proc/self/exe", (long)target, sizeof target) > 0 && target[0] == '/';
#endif
  return get_results;
}
long* early_results(void) __attribute__((ifunc("resolve")));

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  (void)data, (void)size;
  const long* got = early_results();
  char text[64];
  ccr_send(conn, text,
           (size_t)snprintf(text, sizeof text, "%ld %ld %ld %ld %ld %ld %ld", got[0], got[1], got[2], got[3],
                            got[4], got[5], got[6]));
}
