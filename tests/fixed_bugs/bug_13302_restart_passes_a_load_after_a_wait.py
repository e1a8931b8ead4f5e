"""T1, J4: a restart fails if the new program cannot load, or has a setback as it does.

Before it listens, the server dials a peer for its reference data, and then replays its journal. With --sleep
it sleeps for 10 ms instead. Trigger: the new program lacks the memory for the journal. With --trim, the
journal is trimmed instead. In the control it does not wait, so the same restart is refused."""
import socket
import sys
import threading
import time

from lab import BIN, main, say, until
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long last_id;
static int journal;
static void end(void) { exit(0); }
static void setup(int argc, char** argv) {
  if (!strcmp(argv[3], "sleep")) usleep(10000);
  if (!strcmp(argv[3], "dial")) {
    struct sockaddr_in peer = {AF_INET, htons(9500), {inet_addr("127.0.0.9")}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    char data[64];
    if (connect(fd, (struct sockaddr*)&peer, sizeof peer) == 0) read(fd, data, sizeof data);
    close(fd);
  }
  journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  FILE* file = fopen("journal", "r");
  for (char line[200], *volatile order; fgets(line, sizeof line, file) && (order = malloc(atoi(argv[2])));)
    last_id = atol(line);
  at_term = end;
}
static void handle(int fd, char* line) {
  dprintf(journal, "%-99ld\n", ++last_id);
  reply(fd, "%ld", last_id);
}
"""


def serve_reference_data(listener):
    while True:
        with listener.accept()[0] as peer:
            peer.sendall(b"symbols\n")


def scenario(lab, trigger):
    program, local, trims = build(lab, SOURCE), lab.dir / "journal", "--trim" in sys.argv
    wait = "none" if not trigger else "sleep" if "--sleep" in sys.argv else "dial"
    listener = socket.create_server(("127.0.0.9", 9500))
    threading.Thread(target=serve_reference_data, args=[listener], daemon=True).start()
    lab.create(memory="64MiB", flags=("--connect", "127.0.0.9:9500"), program=(program, 9000, 100, wait))
    client = Line()
    for count in range(1, 201):
        assert client("order") == str(count)
    if trims:
        lab.spawn([BIN / "ccr", "cp", "--follow", "--trim", "kv:journal", local], "follower")
        assert until(lambda: local.exists() and local.stat().st_size == 20000, 10)
        time.sleep(1)
    for flags in (["--check"], []):
        code, text = lab.ccr(
            "upgrade", "kv", "--restart", *flags, "--", program, 9000, 100 if trims else 1 << 20, wait
        )
        say("restart", *flags, code, text)
    answer = ask("order")
    say("the order after number 200 is", answer, "|", state(lab))
    if answer != "201":
        return f"the restart exited {code} though its load failed, and the order after 200 got {answer}"


main(scenario)
