"""A failover at an address pauses a client for under a second, beside its own timer of 200 ms.

Trigger: a client waits at a full window, and the server begins to read just as the primary's client link
fails. So the checkpoint has an open window, of which the client has not heard. In the control that link fails
two seconds earlier."""
import socket
import threading
import time

from address_lib import ip
from lab import BIN, main, now, say, sh
from network_lib import V4, site, try_create

SERVER = r"""
#include <arpa/inet.h>
#include <unistd.h>
int main(void) {
  static char buffer[65536];
  struct sockaddr_in at = {AF_INET, htons(9000)};
  int door = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(door, (void*)&at, sizeof at) || listen(door, 9)) return 1;
  for (int client; (client = accept(door, 0, 0)) >= 0; close(client)) {
    write(client, "?", 1);
    sleep(15);  // it is busy with something else
    while (read(client, buffer, sizeof buffer) > 0) continue;
    write(client, "!", 1);
  }
}
"""


def scenario(lab, trigger):
    site(lab)
    (lab.dir / "server.c").write_text(SERVER)
    sh(BIN / "ccr-cc", "-O2", "-w", lab.dir / "server.c", "-o", lab.dir / "server", check=True)
    code, text = try_create(lab, program=(lab.dir / "server",))
    assert code == 0 and lab.protected(), text
    client = socket.create_connection((V4, 9000), 60)
    assert client.recv(1) == b"?"
    wakes = now() + 15
    time.sleep(0.01)
    threading.Timer(14.85 if trigger else 13, ip, ("link set c-host1 down",)).start()
    client.sendall(b"x" * 1_000_000)
    client.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b"!"
    wait = now() - wakes
    row = lab.status()
    say(f"{wait:.2f} s", row["state"], row["primary"])
    assert row["primary"] == "host2"
    return wait > 3 and f"a client went on waiting at a shut window for {wait:.0f} s after the failover"


main(scenario, hosts=0)
