"""A forked child only reads a stream, while its parent writes nothing and has 1 MB of data (U8).

Trigger: a client sends the child 200 MB. The control sends 20.
"""

from contextlib import suppress

from lab import main, say
from posix_lib import Line, build

SERVER = r"""
static void setup(int argc, char** argv) {}

static void handle(int fd, char* line) {
  static char bytes[65536];
  int status = -1;
  if (fork() == 0) {
    write(fd, "go\n", 3);
    for (long left = atol(line), got; left > 0; left -= got) {
      if ((got = read(fd, bytes, sizeof bytes)) <= 0) _exit(1);
    }
    _exit(0);
  }
  wait(&status);
  reply(fd, "%d", status);
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=[build(lab, SERVER), 9000])
    client, size = Line(timeout=30), 200_000_000 if trigger else 20_000_000
    assert client(str(size)) == "go"
    with suppress(OSError):
        client.socket.sendall(b"x" * size)
    status = client.read()
    say(lab.ccr("events", "kv")[1].splitlines()[-1])
    return status != "0" and f"a child that only read {size} bytes ended with status {status}"


main(scenario)
