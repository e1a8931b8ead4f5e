"""400 ordinary Linux clients upload to a server that has yet to read from them. Then every host loses power
for a moment, in which another client sends 10 KB."""
import socket
import time
from contextlib import suppress

from address_lib import SERVICE, create_at_address, machines
from lab import BIN, main, now, say, sh


SERVER = r"""
#include <netinet/in.h>
#include <unistd.h>
int main() {  // it serves its first client, and the others wait for their turn
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, htons(9000)};
  bind(listener, (sockaddr*)&address, sizeof address), listen(listener, 1000);
  for (;;) {
    char byte;
    int client = accept(listener, nullptr, nullptr);
    while (read(client, &byte, 1) == 1) write(client, &byte, 1);
    close(client);
  }
}
"""


def scenario(lab, trigger):
    machines(lab)
    (lab.dir / "server.cpp").write_text(SERVER)
    sh(BIN / "ccr-c++", "-O2", lab.dir / "server.cpp", "-o", lab.dir / "server", check=True)
    create_at_address(lab, program=(lab.dir / "server",))
    assert lab.protected()
    first = socket.create_connection((SERVICE, 9000), 40)
    first.sendall(b"a"), first.recv(1)
    uploads = [socket.create_connection((SERVICE, 9000), 5) for _ in range(400 if trigger else 200)]
    for _ in range(30):
        for s in uploads:
            s.setblocking(False)
            with suppress(BlockingIOError):
                s.send(bytes(100_000))
        time.sleep(0.1)
    time.sleep(5)
    say(lab.status()["state"], lab.status()["clients"])
    lab.kill(*lab.hosts), lab.start(*lab.hosts)
    began = now()
    first.sendall(b"b" * 10_000)
    try:
        assert first.recv(1) == b"b"
    except TimeoutError:
        return (
            "40 s after a power cut nobody is served, though every client is a Linux that answers:"
            f" {lab.status()['reason']}"
        )
    say(f"the first reply took {now() - began:.1f} s")


main(scenario, hosts=0)
