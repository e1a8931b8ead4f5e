"""An event loop answers at once, and a second thread, which no request touches, does jobs of about half a
second. Trigger: it pauses for 1 ms between them, as a compactor does. It then passes for a spinner that
was handed work, and replies wait for a whole job. In the control it pauses for 50 ms."""
from lab import main, now, say
from posix_lib import Line, build, state


SOURCE = r"""
static unsigned char table[1 << 20];
static void* compact(void* pause) {
  for (uint64_t x = 1;; usleep((long)pause)) {
    for (long step = 0; step < 200000000; ++step) x = x * 6364136223846793005u + 1 + table[x >> 54];
    table[x >> 54] = x;
  }
}
static void setup(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, 0, compact, (void*)atol(argv[2]));
}
static void handle(int fd, char* line) { reply(fd, "ok"); }
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE), 9000, 1000 if trigger else 50000))
    client, waits, end = Line(), [], now() + 12
    while (began := now()) < end:
        assert client("ping") == "ok"
        waits.append(now() - began)
    slow = [wait for wait in waits if wait > 0.3]
    say(f"{len(waits)} answers, the slowest in {max(waits):.2f} s, {len(slow)} over 0.3 s;", state(lab))
    return sum(slow) > 4 and f"a lone client spent {sum(slow):.0f} s of 12 in waits of over 0.3 s"


main(scenario)
