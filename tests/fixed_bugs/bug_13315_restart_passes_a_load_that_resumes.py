"""T1: a restart fails if the new program has a setback as it loads.

Trigger: before it listens, the server reads its journal into a buffer, dials a peer for its reference data,
and then replays the buffer, for which it lacks the memory. With --listens it reads a small file of its own
and listens, and then dials and reads the journal. In the control it does not dial, so the restart is
refused."""
import socket
import sys
import threading

from lab import main, say
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long last_id, each, dials;
static int journal;
static char text[1 << 20];
static void end(void) { exit(0); }
static void slurp(const char* name) {
  int fd = open(name, O_RDONLY);
  text[fd < 0 ? 0 : read(fd, text, sizeof text - 1)] = 0;
  close(fd);
}
static void fetch(void) {
  struct sockaddr_in peer = {AF_INET, htons(9500), {inet_addr("127.0.0.9")}};
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  char data[64];
  if (dials && connect(fd, (struct sockaddr*)&peer, sizeof peer) == 0) read(fd, data, sizeof data);
  close(fd);
}
static void replay(void) {
  char* volatile order;
  for (char* line = strtok(text, "\n"); line && (order = malloc(each)); line = strtok(0, "\n"))
    last_id = atol(line);
}
static void load_late(void) { fetch(), slurp("journal"), replay(); }
static void setup(int argc, char** argv) {
  each = atol(argv[2]), dials = atol(argv[3]), at_term = end;
  journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (!atol(argv[4])) return slurp("journal"), fetch(), replay();
  slurp("session");
  dprintf(open("session", O_WRONLY | O_CREAT, 0644), "1");
  after_listen = load_late;
}
static void handle(int fd, char* line) {
  dprintf(journal, "%ld\n", ++last_id);
  reply(fd, "%ld", last_id);
}
"""


def serve_reference_data(listener):
    while True:
        with listener.accept()[0] as peer:
            peer.sendall(b"symbols\n")


def scenario(lab, trigger):
    program, habits = build(lab, SOURCE), (int(trigger), int("--listens" in sys.argv))
    listener = socket.create_server(("127.0.0.9", 9500))
    threading.Thread(target=serve_reference_data, args=[listener], daemon=True).start()
    lab.create(memory="64MiB", flags=("--connect", "127.0.0.9:9500"), program=(program, 9000, 100, *habits))
    client = Line()
    for count in range(1, 201):
        assert client("order") == str(count)
    code, text = lab.ccr("upgrade", "kv", "--restart", "--", program, 9000, 1 << 20, *habits)
    say("restart:", code, text)
    if (answer := ask("order")) != "201":
        return f"the restart exited {code}, the order after 200 got {answer}, and it is {state(lab)}"


main(scenario)
