"""Asks the same file, run by itself and as a guest, about a few calls. The control asks only about one that
is alike."""
import time

from lab import main, say
from posix_lib import Line, build, on_linux


SOURCE = r"""
#include <netdb.h>
#include <sys/timerfd.h>
static void* nap(void* unused) { return usleep(20000), unused; }
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) {
  long result = 0;
  if (!strcmp(line, "pthread_setname_np")) {
    pthread_t thread;
    pthread_create(&thread, 0, nap, 0);
    result = pthread_setname_np(thread, "engine");
    pthread_join(thread, 0);
  } else if (!strcmp(line, "timerfd")) {
    struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
    timerfd_settime(timer.fd, TFD_TIMER_ABSTIME, &(struct itimerspec){{0, 0}, {0, 1}}, 0);
    for (long spin = 0; spin < 200000; ++spin) __asm__ volatile("");
    result = poll(&timer, 1, 0);
  } else if (!strcmp(line, "getsockname")) {
    struct sockaddr_in address = {AF_INET, 0, {inet_addr("127.0.0.1")}};
    int udp = socket(AF_INET, SOCK_DGRAM, 0);
    bind(udp, (struct sockaddr*)&address, sizeof address);
    getsockname(udp, (struct sockaddr*)&address, &(socklen_t){sizeof address});
    result = address.sin_port != 0;
  } else if (!strcmp(line, "getaddrinfo")) {
    struct addrinfo* found;
    result = getaddrinfo("127.0.0.1", "http", &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &found);
  } else if (line[0] == '/') {
    struct stat status;
    result = stat(line, &status) ? -1 : status.st_mode & 077;
  }
  reply(fd, "%ld", result);
}
"""  # noqa: E501


def scenario(lab, trigger):
    program, key = build(lab, SOURCE), lab.dir / "key"
    key.touch(0o600)
    lab.create(memory="64MiB", flags=("--file", f"{key}:{key}"), program=(program, 9000))
    native, guest, differing = on_linux(lab, program), Line(), []
    for call in (
        ("pthread_setname_np", "timerfd", "getsockname", "getaddrinfo", str(key)) if trigger else ("nothing",)
    ):
        events = lab.ccr("events", "kv")[1].count("refused")
        answers = native(call), guest(call)
        time.sleep(0.5)
        is_told = lab.ccr("events", "kv")[1].count("refused") > events
        say(call, "gives %s on Linux and %s in a guest" % answers, "(with an event)" * is_told)
        if answers[0] != answers[1] and not is_told:
            differing.append("a file's mode" if call[0] == "/" else call)
    return differing and f"these differ from Linux with no event: {differing}"


main(scenario)
