"""A server that publishes numbered datagrams to 127.0.0.1:4000, and their receiver."""
import socket
import threading


FEED = r"""
static int feed;
static long published;
static void publish(const char* kind, int count, int size) {
  static char text[2000];
  while (count-- > 0) sprintf(text, "%s %ld ", kind, ++published), send(feed, text, size, 0);
}
static void save(void) { dprintf(creat("save", 0644), "x"), exit(0); }
static void setup(int argc, char** argv) {
  struct sockaddr_in to = {AF_INET, htons(4000), {inet_addr("127.0.0.1")}};
  feed = socket(AF_INET, SOCK_DGRAM, 0);
  connect(feed, (struct sockaddr*)&to, sizeof to);
  at_term = save;
  publish("opening", atoi(argv[2]), 30);
}
static void handle(int fd, char* line) {
  if (line[0] == 'b') abort();
  publish("trade", atoi(line), 1000);
  reply(fd, "%ld", published);
}
"""
PUBLISH = ("--publish", "127.0.0.1:4000")


def subscribe():
    """Returns a list that fills with each datagram's kind and number."""
    receiver, heard = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
    receiver.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    receiver.bind(("127.0.0.1", 4000))

    def listen():
        while True:
            kind, number = receiver.recv(30).split()[:2]
            heard.append((kind.decode(), int(number)))

    threading.Thread(target=listen, daemon=True).start()
    return heard


def tells_of_drops(lab):
    return "datagram" in lab.ccr("events", "kv")[1]
