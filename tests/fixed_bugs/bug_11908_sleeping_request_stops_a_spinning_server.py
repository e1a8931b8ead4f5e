"""A thread polls its sockets in a spin, and a pool of eight handles requests. One sleeps for 2 s. In the
control the reader blocks."""
import time

from lab import main, now, say
from posix_lib import Line, build, state


SOURCE = r"""
#include <semaphore.h>
#include <sys/epoll.h>
static struct Job { int fd, is_slow; } jobs[1024];
static _Atomic unsigned in, out;
static sem_t waiting;
static void* work(void* unused) {
  for (;;) {
    sem_wait(&waiting);
    struct Job job = jobs[out++ % 1024];
    if (job.is_slow) sleep(2);
    reply(job.fd, "done");
  }
}
int main(int argc, char** argv) {
  int listener = listen_on("0.0.0.0", atoi(argv[1])), epoll = epoll_create1(0);
  struct epoll_event event = {EPOLLIN, {.fd = listener}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, listener, &event);
  pthread_t thread;
  for (int at = 0; at < 8; ++at) pthread_create(&thread, 0, work, 0);
  for (char line[64];;) {
    if (epoll_wait(epoll, &event, 1, atoi(argv[2])) != 1) continue;
    if (event.data.fd == listener) event.data.fd = accept(listener, 0, 0), epoll_ctl(epoll, EPOLL_CTL_ADD, event.data.fd, &event);
    else if (read(event.data.fd, line, sizeof line) <= 0) close(event.data.fd);
    else jobs[in % 1024] = (struct Job){event.data.fd, line[0] == 's'}, ++in, sem_post(&waiting);
  }
}
"""  # noqa: E501


def scenario(lab, trigger):
    lab.create(memory="256MiB", program=(build(lab, SOURCE, loop=False), 9000, 0 if trigger else -1))
    slow, other, waits = Line(), Line(), []
    assert slow("fast") == other("fast") == "done"
    for _ in range(4):
        slow.send("slow")
        time.sleep(0.1)
        began = now()
        assert other("fast") == "done"
        waits.append(round(now() - began, 2))
        assert slow.read() == "done"
    say("the other client waited", waits, "s;", state(lab))
    return min(waits) > 0.5 and f"each request that slept kept another client waiting, for {waits} s"


main(scenario)
