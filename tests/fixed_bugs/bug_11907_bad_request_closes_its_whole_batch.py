"""A server reads all its clients at each tick, and then handles what it has read. One request aborts it. The
control sends none."""
import threading
import time

from lab import main, now, say
from posix_lib import Line, build, state


SOURCE = r"""
int main(int argc, char** argv) {
  static int clients[500], count;
  static char requests[500][64];
  long total = 0;
  int listener = listen_on("0.0.0.0", atoi(argv[1]));
  fcntl(listener, F_SETFL, O_NONBLOCK);
  for (;; usleep(5000)) {
    for (int fd; count < 500 && (fd = accept(listener, 0, 0)) >= 0;) clients[count++] = fd;
    for (int at = 0; at < count; ++at)
      if (recv(clients[at], requests[at], 64, MSG_DONTWAIT) <= 0) requests[at][0] = 0;
    for (int at = 0; at < count; ++at) {
      if (requests[at][0] == 'b') abort();
      if (requests[at][0]) reply(clients[at], "%ld", ++total);
    }
  }
}
"""
CLIENTS = 80


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=(build(lab, SOURCE, loop=False), 9000))
    bad, ended, waits, stop = Line(timeout=90), [], [0], []
    assert bad("order") == "1"

    def trade():
        line = Line(timeout=90)
        while not stop:
            began, answer = now(), line("order")
            waits.append(now() - began)
            if not answer.isdigit():
                return ended.append(answer)

    threads = [threading.Thread(target=trade, daemon=True) for _ in range(CLIENTS)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    say("the first client got", bad("bad" if trigger else "order"))
    time.sleep(1)
    stop.append(True)
    for thread in threads:
        thread.join()
    say(f"{len(ended)} of {CLIENTS} others were closed; the longest wait was {max(waits):.1f} s;", state(lab))
    return (
        len(ended) > 0
        and (
            f"one bad request closed {len(ended)} of {CLIENTS} other clients, and one waited "
            f"{max(waits):.1f} s"
        )
    )


main(scenario)
