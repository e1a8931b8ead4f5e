"""A request makes a thread fill an array that is larger than its stack. On Linux that hits the guard. The
control's array fits."""

from lab import main, say
from posix_lib import Line, ask, build, fail_over, on_linux, state


SOURCE = r"""
enum { kAccounts = 100000 };
static long* balances;
static void setup(int argc, char** argv) {}
static void* pad(void* size) {
  char text[(long)size];
  memset(text, ' ', sizeof text);
  __asm__ volatile("" : : "r"(text) : "memory");
  return 0;
}
static void handle(int fd, char* line) {
  if (!balances) {
    balances = malloc(kAccounts * sizeof *balances);
    for (int at = 0; at < kAccounts; ++at) balances[at] = 1;
  }
  if (atol(line)) {
    pthread_t thread;
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 256 << 10);
    pthread_create(&thread, &small, pad, (void*)atol(line));
    pthread_join(thread, 0);
  }
  unsigned long sum = 0;
  for (int at = 0; at < kAccounts; ++at) sum += balances[at];
  reply(fd, "%lu", sum);
}
"""


def scenario(lab, trigger):
    program = build(lab, SOURCE, "-fno-stack-clash-protection")
    lab.create(memory="64MiB", program=(program, 9000))
    size = str((300 if trigger else 200) << 10)
    for where, line in (("Linux", on_linux(lab, program)), ("a guest", Line())):
        assert line("sum") == "100000"
        say(f"as {where}, an array of {size} bytes is answered with", line(size))
    fail_over(lab)
    after = ask("sum")
    say("the sum after a failover:", after, "|", state(lab))
    if after != "100000":
        return (
            "a write through a stack's guard did not crash, and was committed: the balances went from 100000"
            f" to {after}"
        )


main(scenario, 4)
