"""An event loop answers at once, beside idle workers that look at their queue each millisecond. Trigger:
there are sixteen. Every reply then waits for sixteen naps in a row, or more. In the control there is one."""
import statistics

from lab import main, now, say
from posix_lib import Line, build


SOURCE = r"""
static void* work(void* unused) {
  for (;;) usleep(1000);
}
static void setup(int argc, char** argv) {
  pthread_t thread;
  for (int left = atoi(argv[2]); left > 0; --left) pthread_create(&thread, 0, work, 0);
}
static void handle(int fd, char* line) { reply(fd, "ok"); }
"""


def quickest_tenth(lab, program, port, workers):
    lab.create(f"w{port}", port, "256MiB", program=(program, port, workers))
    client, waits = Line(port), []
    for _ in range(200):
        began = now()
        assert client("ping") == "ok"
        waits.append(1000 * (now() - began))
    say(f"{workers} workers: typically {statistics.median(waits):.1f} ms")
    return sorted(waits)[20]


def scenario(lab, trigger):
    program = build(lab, SOURCE)
    alone = quickest_tenth(lab, program, 9000, 0)
    beside = quickest_tenth(lab, program, 9001, 16 if trigger else 1)
    return beside > alone + 10 and f"even quick replies take {beside:.1f} ms, and {alone:.1f} with no workers"


main(scenario)
