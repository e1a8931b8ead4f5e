"""Building with ccr-cc, and a client that sends a line and reads one.

A build or a `create` that fails raises Refused. With the trigger, `play` takes that for an honest answer if
it has the given words."""
import os
import re
import socket

from lab import BIN, main, say, sh


ENV = {
    **os.environ,
    "PKG_CONFIG_PATH": str(BIN.parent / "lib/pkgconfig"),
    "PATH": f"{BIN}:{os.environ['PATH']}",
}
RUNTIME = "$(pkg-config --cflags --libs ccr-guest)"

# A server with a main, for a source that defines `const char* answer(const char* line)`. Given an argument,
# it prints its answer to that.
SERVER = r"""
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (argc > 1) return puts(answer(argv[1])) < 0;
  struct sockaddr_in address = {AF_INET, htons(7000)};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 8)) return 1;
  for (;;) {
    int client = accept(listener, 0, 0);
    char line[256];
    for (long size; (size = read(client, line, sizeof line)) > 0;) line[size - 1] = 0, dprintf(client, "%s\n", answer(line));
    close(client);
  }
}
"""  # noqa: E501
# The same for a guest with callbacks.
CALLBACKS = r"""
#include <ccr/guest.h>
#include <string.h>
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char line[256] = "";
  memcpy(line, data, size < sizeof line ? size - 1 : 0);
  const char* text = answer(line);
  ccr_send(conn, text, strlen(text));
  ccr_send(conn, "\n", 1);
}
"""
# For a guest with nothing to hand on, whose upgrades keep the heap.
ROOTS = """
void ccr_on_save(void) {}
void ccr_on_load(int argc, char** argv) {}
void ccr_on_save_roots(void) {}
void ccr_on_load_roots(int argc, char** argv) {}
"""


class Refused(Exception):
    pass


def build(lab, command, files={}, env={}):
    """Writes the files, runs a shell command beside them, and returns what it printed."""
    for name, text in files.items():
        (lab.dir / name).parent.mkdir(exist_ok=True)
        (lab.dir / name).write_text(text)
    done = sh("sh", "-ec", command, cwd=lab.dir, env={**ENV, **env})
    if done.returncode:
        raise Refused(done.stdout + done.stderr)
    return done.stdout.strip()


def operate(lab, *argv, timeout=90):
    code, text = lab.ccr(*argv, timeout=timeout)
    if code:
        raise Refused(text)
    return text


def create(lab, program, *flags, name="g", port=9000, memory="64MiB"):
    operate(
        lab,
        "create",
        name,
        "--memory",
        memory,
        "--port",
        port,
        "--primary",
        "host1",
        *flags,
        "--",
        lab.dir / program,
    )
    assert lab.protected(name, 60), lab.status(name)


class Line:
    def __init__(self, port=9000, timeout=15):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.file = self.socket.makefile("r")

    def __call__(self, line="?"):
        try:
            self.socket.sendall(f"{line}\n".encode())
            return self.file.readline().strip() or "CLOSED"
        except TimeoutError:
            return "NO ANSWER"
        except OSError:
            return "CLOSED"


def crash(lab, name="g"):
    """The first crash among the events, for the message only."""
    found = re.search("the guest .*", lab.ccr("events", name)[1])
    return found[0][:140] if found else "no crash"


def play(scenario, refusal=None, hosts=3):
    def judged(lab, trigger):
        try:
            return scenario(lab, trigger)
        except Refused as why:
            if not (trigger and refusal and re.search(refusal, str(why).replace(str(lab.dir), ""), re.I)):
                raise
            say("refused:", why)

    main(judged, hosts)
