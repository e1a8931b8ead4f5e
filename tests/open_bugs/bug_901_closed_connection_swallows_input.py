"""A server closes a client that is behind with its replies. The client's next writes must fail (U3).

Trigger: 200 KB of replies are unread. The control has 1 KB.
"""

import socket
import time

from lab import main, now
from posix_lib import Line, build, on_linux

SERVER = r"""
static int door;
static void setup(int argc, char** argv) { door = listen_on("0.0.0.0", atoi(argv[1]) + 1); }

static void handle(int fd, char* size) {
  static char replies[200000];
  int client = accept(door, 0, 0);
  write(client, replies, atoi(size));
  close(client);
  reply(fd, "closed");
}
"""


def writes_go_on(control, port, size):
    with socket.create_connection(("127.0.0.1", port + 1), 10) as client:
        assert control(size) == "closed"
        end = now() + 20
        try:
            while now() < end:
                client.sendall(b"a record\n" * 1000)
                time.sleep(0.01)
        except ConnectionError:
            return False
    return True


def scenario(lab, trigger):
    server, size = build(lab, SERVER), "200000" if trigger else "1000"
    assert not writes_go_on(on_linux(lab, server), 9100, size)
    lab.create(memory="128MiB", program=[server, 9000], flags=["--port", 9001])
    return writes_go_on(Line(), 9000, size) and "20 s after the server's close, its client's writes succeed"


main(scenario)
