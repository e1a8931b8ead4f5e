"""A busy server leaves a client's input unread. The client sends an urgent byte, to interrupt it. Then the
workload switches over."""
import socket
import time

from address_lib import SERVICE, create_at_address, machines
from lab import BIN, main, now, sh


SERVER = r"""
#include <netinet/in.h>
#include <unistd.h>
int main() {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, htons(9000)};
  bind(listener, (sockaddr*)&address, sizeof address), listen(listener, 1);
  for (int client = accept(listener, nullptr, nullptr);; usleep(50000)) send(client, ".", 1, MSG_NOSIGNAL);
}
"""


def scenario(lab, trigger):
    machines(lab)
    (lab.dir / "server.cpp").write_text(SERVER)
    sh(BIN / "ccr-c++", "-O2", lab.dir / "server.cpp", "-o", lab.dir / "server", check=True)
    create_at_address(lab, program=(lab.dir / "server",))
    assert lab.protected()
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, 32, 4_000_000)  # SO_SNDBUFFORCE
    s.settimeout(80), s.connect((SERVICE, 9000))
    s.sendall(bytes(1_000_000)), s.send(b"!", socket.MSG_OOB if trigger else 0)
    time.sleep(2)
    assert len(s.recv(1000)) > 20
    code, text = lab.ccr("switchover", "kv")
    assert code == 0, text
    try:
        for _ in range(40):
            last = now()
            assert s.recv(1000)
            if now() - last > 2:
                return f"the client heard nothing for {now() - last:.0f} s"
    except OSError as error:
        return f"after a switchover the client heard nothing for {now() - last:.0f} s, and then got {error!r}"


main(scenario, hosts=0)
