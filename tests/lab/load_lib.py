"""An open-loop client of many connections, and a look at the daemons'
memory."""
import os
import resource
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from address_lib import SERVICE, unplug
from lab import BIN, Kv, sh, until


BUILD = Path(os.environ.get("CCR_BUILD_BIN", BIN))

# IP PORT CONNECTIONS RATE PADDING DEPTH KIND. Each connection counts with INCR (ccr-kv) or by lines
# (ccr-writer), and checks
# each count. Twice a second it prints: replies, the longest wait and the longest silence in ms, unanswered,
# dropped, wrong.
SWARM = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>
#include <chrono>
#include <cstring>
#include <deque>
#include <string>
#include <vector>
using namespace std;
double now() { return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count(); }
struct C { int fd; string out, in; deque<double> sent; double heard = 0; long count = 0; bool dead = false; };
int main(int, char** v) {
  int n = atoi(v[3]), pad = atoi(v[5]), ep = epoll_create1(0), one = 1;
  size_t depth = atoi(v[6]);
  double rate = atof(v[4]);
  bool kv = !strncmp(v[7], "kv", 2), fresh = !strcmp(v[7], "kv-fresh");  // that overwrites a value only rarely
  vector<C> cs(n);
  sockaddr_in to{AF_INET, htons(atoi(v[2])), {inet_addr(v[1])}};
  for (int i = 0; i < n; i++) {
    int fd = cs[i].fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4), connect(fd, (sockaddr*)&to, sizeof to);
    epoll_event e{EPOLLIN | EPOLLOUT | EPOLLET, {.u32 = unsigned(i)}};
    epoll_ctl(ep, EPOLL_CTL_ADD, fd, &e), usleep(200);
  }
  fcntl(0, F_SETFL, O_NONBLOCK), usleep(300000);
  long replies = 0, dropped = 0, wrong = 0, next = 0;
  double last = now(), report = last, owed = 0, wait = 0, silence = 0;
  string padding(pad, 'x');
  auto drop = [&](C& c) { if (!c.dead) dropped++, c.dead = true, c.sent.clear(), close(c.fd), fprintf(stderr, "dropped: %m\n"); };
  auto flush = [&](C& c) {
    if (c.dead || c.out.empty()) return;
    long k = send(c.fd, c.out.data(), c.out.size(), MSG_NOSIGNAL);
    if (k > 0) c.out.erase(0, k); else if (errno != EAGAIN) drop(c);
  };
  for (static char b[1 << 16];;) {
    double t = now();
    owed += (t - last) * rate, last = t;
    long first = next;
    for (; owed >= 1; owed--) {
      int i = next++ % n;
      C& c = cs[i];
      if (c.dead || c.sent.size() >= depth) continue;
      if (c.sent.empty()) c.heard = t;
      c.sent.push_back(t);
      string key = to_string(getpid()) + "-" + to_string(i);
      if (kv && pad) {
        for (int j = 0; j + 4 <= pad; j += 4) *(int*)&padding[j] = mrand48();
        string name = "p" + (fresh ? to_string(next % 10007) : key);
        c.out += "*3\r\n$3\r\nSET\r\n$" + to_string(name.size()) + "\r\n" + name + "\r\n$" + to_string(pad) + "\r\n" + padding + "\r\n";
      }
      c.out += kv ? "INCR " + key + "\r\n" : "1\n";
    }
    for (long i = first; i < min(next, first + n); i++) flush(cs[i % n]);
    epoll_event es[512];
    for (int k = epoll_wait(ep, es, 512, 1); k-- > 0;) {
      C& c = cs[es[k].data.u32];
      flush(c);
      for (long got = sizeof b; !c.dead && got == sizeof b;) {
        got = read(c.fd, b, sizeof b);
        if (got <= 0) { if (got == 0 || errno != EAGAIN) drop(c); break; }
        c.in.append(b, got), t = now();
        size_t at = 0;
        for (size_t end; (end = c.in.find('\n', at)) != string::npos; at = end + 1) {
          if (c.in[at] == '+') continue;
          if (c.sent.empty() || atol(&c.in[at + (kv ? 1 : 2)]) != ++c.count) {
            wrong++, fprintf(stderr, "wrong: %s\n", c.in.substr(at, end - at).c_str());
            continue;
          }
          wait = max(wait, t - c.sent.front()), silence = max(silence, t - c.heard), c.heard = t, c.sent.pop_front(), replies++;
        }
        c.in.erase(0, at);
      }
    }
    if (t - report < 0.5) continue;
    long open = 0;
    for (C& c : cs) if (!c.sent.empty()) open += c.sent.size(), wait = max(wait, t - c.sent.front()), silence = max(silence, t - c.heard);
    printf("%ld %.0f %.0f %ld %ld %ld\n", replies, wait * 1e3, silence * 1e3, open, dropped, wrong), fflush(stdout);
    report = t, replies = wait = silence = 0;
    if (long got = read(0, b, 99); got > 0) b[got] = 0, rate = atof(b); else if (got == 0) return 0;
  }
}
"""  # noqa: E501


class Swarm(threading.Thread):
    """`take()` gives what was seen since its last call. Waits and silences are in ms, those that still last
    included."""

    def __init__(self, lab, ip, connections, rate, padding=0, depth=1 << 30, kind="kv", port=9000, before=()):
        super().__init__(daemon=True)
        program = lab.dir / "swarm"
        if not program.exists():
            sh("c++", "-O2", "-w", "-std=c++20", "-xc++", "-", "-o", program, input=SWARM, check=True)
        self.process = subprocess.Popen(
            [str(a) for a in (*before, program, ip, port, connections, rate, padding, depth, kind)],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(lab.dir / "load-errors", "a"),
            start_new_session=True,
        )
        lab.children.append(self.process)
        self.rows = []
        self.start()
        until(lambda: self.rows, 60)

    def run(self):
        for line in self.process.stdout:
            self.rows.append([int(word) for word in line.split()])

    def rate(self, rate):
        print(rate, file=self.process.stdin, flush=True)

    def take(self):
        until(lambda: self.rows, 5)
        rows, self.rows = self.rows or [[0] * 6], []
        return dict(
            replies=sum(row[0] for row in rows),
            wait=max(row[1] for row in rows),
            silence=max(row[2] for row in rows),
            open=rows[-1][3],
            dropped=rows[-1][4],
            wrong=rows[-1][5],
        )


def memory_mib(lab, name):
    """A daemon's own memory, without its guests' images."""
    with suppress(OSError, IndexError):
        return (
            int(
                Path(f"/proc/{lab.processes[name]['pid']}/status").read_text().split("RssAnon:")[1].split()[0]
            )
            >> 10
        )
    return 0


def die_silently(lab, host):
    """As a machine that loses power does."""
    unplug(host), lab.kill(host)


def fall_behind(clients, mib, ip=SERVICE, reads=False, may_be_reset=False):
    """Each of that many clients of ccr-kv asks for `mib` MiB over some seconds, and reads it only if `reads`.
    Keep the result."""
    assert Kv(ip=ip)("SET", "big", os.urandom(1 << 20)) == b"+OK"
    clients = [Kv(ip=ip) for _ in range(clients)]
    for _ in range(mib):
        for client in clients:
            try:
                (client if reads else client.send)("GET", "big")
            except ConnectionError:
                if reads or not may_be_reset:
                    raise
        time.sleep(0.1)
    return clients


def limit_files(count):
    """For all that is started from now on."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (count, count))
