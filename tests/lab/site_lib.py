"""Machines with racks and gateways on one switch, and a small server
with a `main`."""
import os
import socket
import time
from pathlib import Path

from address_lib import ETCD, add_namespace, ip
from lab import BIN, say, sh, until


GATEWAY = ETCD


def previous_bin():
    return Path(os.environ["CCR_PREVIOUS_BIN"]).resolve()


def site(lab, racks=("",) * 5, disk="2G", flags=(), old=(), gateway_flags=()):
    """As `machines`, with a rack for each host and `gateway1` on the switch. The daemons in `old` run the
    previous release."""
    (lab.dir / "c").mkdir()
    (lab.dir / "secret").write_bytes(os.urandom(32)), (lab.dir / "secret").chmod(0o600)
    ip(
        "link add switch type bridge",
        "link set switch address 02:00:00:00:00:01",
        f"addr add {ETCD}/24 dev switch",
        "link set switch up",
    )
    url = f"http://{ETCD}:2379"
    lab.env.update(CCR_ETCD=url, CCR_SECRET_FILE=str(lab.dir / "secret"))
    lab.processes["etcd1"] = {
        "pid": 0,
        "argv": [
            "etcd",
            "--data-dir",
            lab.dir / "etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
        ],
    }
    lab.start("etcd1")
    lab.hosts, lab.inside, lab.flags = [f"host{n}" for n in range(1, len(racks) + 1)], {}, {}
    for n, (host, rack) in enumerate(zip(lab.hosts, racks), 11):
        lab.inside[host] = add_namespace(lab, host, f"10.98.0.{n}")
        lab.data(host).mkdir(), lab.mount(lab.data(host), disk)
        lab.flags[host] = [
            "host",
            "--name",
            host,
            "--listen",
            f"10.98.0.{n}:7000",
            "--data",
            lab.data(host),
            "--overcommit",
            *(["--rack", rack] if rack else []),
            *flags,
        ]
    lab.flags["gateway1"] = ["gateway", "--name", "gateway1", "--bind", GATEWAY, *gateway_flags]
    for name in lab.flags:
        lab.processes[name] = {"pid": 0, "argv": argv_of(lab, name, name in old)}
        lab.start(name)
    assert until(lambda: lab.ccr("status", "--hosts", "--json")[1].count('"address"') >= len(racks), 20)
    time.sleep(1)


def argv_of(lab, name, is_old):
    device = ["--client-device", "eth"] if name in lab.inside and not is_old else []
    return [*lab.inside.get(name, ()), (previous_bin() if is_old else BIN) / "ccr", *lab.flags[name], *device]


def reload(lab, name, is_old=False, seconds=20):
    """`--take-over` by that release. Returns whether the old process has gone, and the new one runs."""
    before, argv = lab.processes[name]["pid"], argv_of(lab, name, is_old)
    old, new = next(child for child in lab.children if child.pid == before), lab.spawn(
        [*argv, "--take-over"], f"c/{name}.log"
    )
    until(lambda: old.poll() is not None or new.poll() is not None, seconds)
    if old.poll() is None:
        return False
    lab.processes[name] = {"pid": new.pid, "argv": argv}
    time.sleep(0.3)
    return new.poll() is None


def run(lab, *argv, must=True, timeout=60):
    code, text = lab.ccr(*argv, timeout=timeout)
    say("ccr", *argv, f"-> {code}:", text)
    assert code == 0 or not must
    return code, text


# Listens on 7000 and 7001. Each line counts, goes to the file `journal` and to FEED, and is answered with
# "COUNT PORT WORD". A line
# that begins with ? only asks. At SIGTERM it says "BYE" to its clients and to FEED, and saves its count.
SERVER = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/signalfd.h>
#include <unistd.h>
static struct pollfd fds[1024];
static int ports[1024], asks[1024], used;
static void add(int fd, int port) { fds[used] = (struct pollfd){fd, POLLIN}, asks[used] = 0, ports[used++] = port; }
int main() {
  long count = 0;
  char line[512], input[4096];
  FILE* saved = fopen("count", "r");
  if (saved && fscanf(saved, "%ld", &count) != 1) return 1;
  int journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644), feed = -1;
  if (getenv("FEED")) {
    struct sockaddr_in to = {AF_INET, htons(4000), {inet_addr(getenv("FEED"))}};
    connect(feed = socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr*)&to, sizeof to);
    send(feed, line, sprintf(line, "START %ld", count), 0);
  }
  sigset_t term;
  sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0);
  add(signalfd(-1, &term, 0), 0);
  for (int port = 7000; port <= 7001; ++port) {
    struct sockaddr_in own = {AF_INET, htons(port)};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(fd, (struct sockaddr*)&own, sizeof own) || listen(fd, 128)) return 1;
    add(fd, port);
  }
  while (poll(fds, used, -1) >= 0 && !fds[0].revents) {
    for (int at = used - 1; at > 0; --at) {
      if (!fds[at].revents) continue;
      if (at < 3) { int fd = accept(fds[at].fd, 0, 0); if (fd >= 0) add(fd, ports[at]); continue; }
      long size = read(fds[at].fd, input, sizeof input);
      if (size <= 0) { close(fds[at].fd); --used; fds[at] = fds[used], ports[at] = ports[used], asks[at] = asks[used]; }
      for (long next = 0; next < size; ++next) {
        asks[at] |= input[next] == '?';
        if (input[next] != '\n') continue;
        if (!asks[at]) {
          if (write(journal, line, sprintf(line, "%0255ld\n", ++count)) != 256) abort();
          if (feed >= 0) send(feed, line, sprintf(line, "%ld", count), 0);
        }
        asks[at] = 0;
        write(fds[at].fd, line, sprintf(line, "%ld %d %s\n", count, ports[at], getenv("WORD") ? getenv("WORD") : "-"));
      }
    }
  }
  for (int at = 3; at < used; ++at) write(fds[at].fd, "BYE\n", 4);
  if (feed >= 0) send(feed, line, sprintf(line, "BYE %ld", count), 0);
  saved = fopen("count", "w");
  return fprintf(saved, "%ld\n", count) < 0 || fclose(saved);
}
"""  # noqa: E501


def server(lab, name="server", source=SERVER, tools=BIN):
    (lab.dir / f"{name}.c").write_text(source)
    built = sh(tools / "ccr-cc", "-O1", "-w", lab.dir / f"{name}.c", "-o", lab.dir / name)
    assert built.returncode == 0, built.stderr
    return lab.dir / name


class Line:
    """One connection to that server."""

    def __init__(self, port=9000, ip=GATEWAY, timeout=10):
        self.socket = socket.create_connection((ip, port), timeout)
        self.file = self.socket.makefile("rb")

    def __call__(self, text=""):
        self.socket.sendall(text.encode() + b"\n")
        return self.file.readline().decode().split()


def ask(port=9000, ip=GATEWAY, text="?", timeout=5):
    try:
        return Line(port, ip, timeout)(text)
    except OSError as error:
        return repr(error)
