"""A server runs each request on a fiber, whose stack lies above its book with a guard between. A deep request
overflows the stack. Trigger: the guard is what is left of a PROT_NONE mapping, or with --fixed is mapped over
it by MAP_FIXED. The overflow then passes it, and changes the book. The control makes it by mprotect."""
import sys

from lab import main, say
from posix_lib import Line, ask, build, on_linux


SOURCE = r"""
#include <ucontext.h>
enum { PAGE = 4096, STACK = 16 * PAGE, BOOK = 16 * PAGE, OPEN = PROT_READ | PROT_WRITE };
static long *book, depth;
static char* stack;
static long parse(long left) {
  volatile long frame[32];
  for (int at = 0; at < 32; ++at) frame[at] = 666;
  return left ? parse(left - 1) + frame[left % 32] : 0;
}
static void run(void) { parse(depth); }
static void setup(int argc, char** argv) {
  int is_reserved = !strcmp(argv[2], "reserve"), flags = MAP_PRIVATE | MAP_ANONYMOUS;
  book = mmap(0, BOOK + PAGE + STACK, is_reserved ? PROT_NONE : OPEN, flags, -1, 0);
  char* guard = (char*)book + BOOK;
  stack = guard + PAGE;
  if (is_reserved && (mprotect(book, BOOK, OPEN) || mprotect(stack, STACK, OPEN))) exit(3);
  if (!strcmp(argv[2], "fixed") && mmap(guard, PAGE, PROT_NONE, flags | MAP_FIXED, -1, 0) != guard) exit(3);
  if (!strcmp(argv[2], "mprotect") && mprotect(guard, PAGE, PROT_NONE)) exit(3);
}
static void handle(int fd, char* line) {
  static ucontext_t fiber, caller;
  getcontext(&fiber);
  fiber.uc_stack = (stack_t){stack, 0, STACK};
  fiber.uc_link = &caller;
  depth = atol(line);
  makecontext(&fiber, run, 0);
  swapcontext(&caller, &fiber);
  long sum = 0;
  for (int at = 0; at < BOOK / sizeof *book; ++at) sum += book[at];
  reply(fd, "balance %ld", sum);
}
"""


def scenario(lab, trigger):
    way = "mprotect" if not trigger else "fixed" if "--fixed" in sys.argv else "reserve"
    server = build(lab, SOURCE, "-fno-inline")
    assert on_linux(lab, server, way)("300") == "CLOSED"
    lab.create(memory="64MiB", program=(server, 9000, way))
    assert ask("10") == "balance 0"
    deep, after = Line()("300"), ask("10")
    say(deep, "|", after)
    return after != "balance 0" and f"a request that crashes on Linux changed the book, which says: {after}"


main(scenario)
