"""What the scripts about servers with a `main` share."""

import socket
from contextlib import suppress

from lab import BIN, sh

PRELUDE = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int listen_on(int port) {
  const struct sockaddr_in address = {AF_INET, htons(port)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) || listen(listener, 16)) exit(1);
  return listener;
}
"""


def build(lab, source):
    (lab.dir / "server.c").write_text(PRELUDE + source)
    sh(BIN / "ccr-cc", "-O2", "-w", lab.dir / "server.c", "-o", lab.dir / "server", check=True)
    return lab.dir / "server"


def ask(verb):
    """On a new connection. None if no answer comes."""
    with suppress(OSError), socket.create_connection(("127.0.0.1", 9000), 4) as client:
        client.sendall(verb.encode())
        return client.recv(64).decode()
