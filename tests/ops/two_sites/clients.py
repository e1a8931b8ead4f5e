"""Clients of tests/system/chain_guest.cpp that record all they get, and a server with a main like it."""

import random
import socket
import threading
import time
from collections import namedtuple
from contextlib import suppress

from harness.local_cluster import GATEWAYS

Reply = namedtuple("Reply", "asked heard number previous link recalled damaged")

SERVER = r"""
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static unsigned long count, last;
static int links;

static void *serve(void *socket) {
  FILE *in = fdopen((long)socket, "r"), *out = fdopen(dup((long)socket), "w");
  char command[20];
  for (unsigned long recall, size; fscanf(in, "%*s %lu %19s %lu", &recall, command, &size) == 3;) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    pthread_mutex_lock(&lock);
    unsigned long recalled = 0, previous = last, number = ++count, link = last = last * 31 + now.tv_nsec;
    pread(links, &recalled, 8, 8 * recall);
    pwrite(links, &link, 8, 8 * number);
    pthread_mutex_unlock(&lock);
    fprintf(out, "0 %lu %lu %lu 0 %lu 0 %0*d\n", number, previous, link, recalled, (int)size, 0);
    fflush(out);
  }
  fclose(in);
  fclose(out);
  return 0;
}

int main(void) {
  struct sockaddr_in address = {AF_INET, htons(PORT)};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  signal(SIGPIPE, SIG_IGN);
  links = fileno(fopen("links", "w+"));
  bind(listener, (void *)&address, sizeof address);
  listen(listener, 10);
  for (pthread_t thread;; pthread_detach(thread))
    pthread_create(&thread, 0, serve, (void *)(long)accept(listener, 0, 0));
}
"""


class Caller:
    def __init__(self, port, gateway=GATEWAYS[0]):
        self._socket = socket.create_connection((gateway, port), timeout=300)
        self._stream = self._socket.makefile("rb")
        self.address = "{}:{}".format(*self._socket.getsockname())
        self.received, self.replies = bytearray(), []
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._call, daemon=True)

    def ask(self, command="step", argument=0, recall=0):
        asked = time.time()
        self._socket.sendall(f"0 {recall} {command} {argument}\n".encode())
        line = self._stream.readline()
        self.received += line
        if not line.endswith(b"\n"):
            raise ConnectionResetError
        _, number, previous, link, _, recalled, damaged = map(int, line.split()[:7])
        self.replies.append(Reply(asked, time.time(), number, previous, link, recalled, damaged))
        return self.replies[-1]

    def start(self):
        self._thread.start()
        return self

    def _call(self):
        with suppress(OSError):
            while not self._stopping.wait(0.002):
                self.ask(*(["flood", random.randrange(300_000)] if random.random() < 0.003 else []))

    def stop(self, hang_up=False):
        """Unless it hangs up, it waits for its last reply."""
        self._stopping.set()
        if hang_up:
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RD)
        if self._thread.is_alive():
            self._thread.join()
        self._stream.close()
        self._socket.close()
