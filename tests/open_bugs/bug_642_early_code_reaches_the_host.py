"""A guest reaches no file of its host.

Trigger: it reads a symbolic link in an ifunc resolver, rather than in `main`.
"""

from lab import main
from posix_lib import Line, build

SERVER = r"""
#include <sys/syscall.h>
static char target[4096];
static char* get_target(void) { return target; }

static void look(void) { /* libc cannot be used yet */
  long call = SYS_readlink;
  __asm__ volatile("syscall" : "+a"(call) : "D"(LINK), "S"(target), "d"(4096L) : "rcx", "r11", "memory");
}

static void* resolve(void) {
  if (EARLY) look();
  return get_target;
}
char* seen(void) __attribute__((ifunc("resolve")));

static void setup(int argc, char** argv) { look(); }
static void handle(int fd, char* line) { reply(fd, "%s", seen()); }
"""


def scenario(lab, trigger):
    (lab.dir / "link").symlink_to("of-the-host")
    server = build(lab, SERVER, f'-DLINK="{lab.dir}/link"', f"-DEARLY={int(trigger)}")
    lab.create(memory="64MiB", program=[server, 9000])
    return Line()("?") == "of-the-host" and "a guest told its client the target of a link of its host"


main(scenario)
