"""Gateways that a firewall can tell apart, a peer to dial, and a program
that dials."""
import signal
import socket
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress

from lab import BIN, sh, until


GROUP = {"gateway1": 4241, "gateway2": 4242}  # marks each gateway's sockets

# For each line "ADDRESS PORT" it dials, waits 1.5 s at most, and answers "ok" or the error.
DIALLER = r"""
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(void) {
  int listener = socket(AF_INET, SOCK_STREAM, 0), port;
  struct sockaddr_in at = {AF_INET, htons(9000)};
  if (bind(listener, (void*)&at, sizeof at) || listen(listener, 8)) return 1;
  for (char line[99], host[99];;) {
    FILE* client = fdopen(accept(listener, 0, 0), "r");
    while (fgets(line, sizeof line, client) && sscanf(line, "%s %d", host, &port) == 2) {
      struct sockaddr_in to = {AF_INET, htons(port), {inet_addr(host)}};
      struct pollfd dial = {socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLOUT};
      int error = connect(dial.fd, (void*)&to, sizeof to) ? errno : 0;
      socklen_t size = sizeof error;
      if (error == EINPROGRESS && poll(&dial, 1, 1500) < 1) error = ETIMEDOUT;
      if (error == EINPROGRESS) getsockopt(dial.fd, SOL_SOCKET, SO_ERROR, &error, &size);
      close(dial.fd);
      dprintf(fileno(client), "%s\n", error ? strerror(error) : "ok");
    }
    fclose(client);
  }
}
"""


def server(lab, source, name="server"):
    """Builds C text that has a `main`."""
    (lab.dir / f"{name}.c").write_text(source)
    built = sh(BIN / "ccr-cc", "-O1", "-w", lab.dir / f"{name}.c", "-o", lab.dir / name)
    assert built.returncode == 0, built.stderr
    return lab.dir / name


def flag(lab, name, key):
    argv = lab.processes[name]["argv"]
    return argv[argv.index(key) + 1]


def stop(lab, *names):
    for name in names:
        lab.signal(name, signal.SIGTERM)
    time.sleep(1)
    lab.kill(*names)


def start_marked(lab, name):
    lab.start(name, before=("setpriv", "--regid", GROUP[name], "--clear-groups"))
    assert until(lambda: health(lab, name) == 200, 20), lab.log(name)


def firewall(*rules):
    done = sh(
        "nft",
        "-f",
        "-",
        input="table inet wall { chain out { type filter hook output priority 0;\n%s\n}\n}"
        % "\n".join(rules),
    )
    assert done.returncode == 0, done.stderr


def mark_links(lab, name):
    """Restarts that gateway, so that its links to hosts have the mark 1, and packets have an Ethernet's
    size."""
    sh("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1", check=True)
    ports = ", ".join(flag(lab, host, "--listen").split(":")[1] for host in lab.hosts)
    firewall(f"meta skgid {GROUP[name]} tcp dport {{ {ports} }} ct mark set 1")
    stop(lab, name)
    start_marked(lab, name)


def lose_large_packets(direction):
    """As a tunnel with too small an MTU does, on marked links: "original" is towards the hosts, and "reply"
    from them."""
    sh(
        "nft",
        "-f",
        "-",
        check=True,
        input=(
            "table inet hole { chain in { type filter hook input priority 0;\n"
            f"ct mark 1 ct direction {direction} meta length > 1400 drop\n}}\n}}"
        ),
    )


def health(lab, name):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{flag(lab, name, '--metrics')}/health", timeout=3)
            .status
        )
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


class Lines:
    """A client that sends a line and reads one."""

    def __init__(self, ip="127.0.0.1", port=9000, source=None, timeout=20):
        self.socket = socket.create_connection((ip, port), timeout, source and (source, 0))
        self.file = self.socket.makefile("r")

    def __call__(self, line):
        self.socket.sendall(line.encode() + b"\n")
        return self.file.readline().strip()


class Peer:
    """Listens, and keeps in `got` what each connection has sent."""

    def __init__(self, ip, port):
        self.listener, self.got = socket.create_server((ip, port)), []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            connection = self.listener.accept()[0]
            self.got.append(bytearray())
            threading.Thread(target=self.read, args=(connection, self.got[-1]), daemon=True).start()

    def read(self, connection, into):
        with suppress(OSError), connection:
            while piece := connection.recv(65536):
                into += piece

    def lines(self):
        return [line for one in self.got for line in one.decode().splitlines()]


def dialler_through_gateway1(lab, *destinations):
    """Starts DIALLER while only gateway1 runs, and then gateway2. Returns a client."""
    stop(lab, "gateway1", "gateway2")
    start_marked(lab, "gateway1")
    lab.create(
        program=(server(lab, DIALLER),), flags=[word for one in destinations for word in ("--connect", one)]
    )
    client = Lines()
    start_marked(lab, "gateway2")
    time.sleep(2)
    return client
