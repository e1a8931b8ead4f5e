"""B6, A23: a primary's death costs under a second, and a costly backlog takes turns with the other clients.

The primary is killed while etcd stalls for 0.4 s, so the failover takes about half a second. Meanwhile one
client of a gateway asks for a value of 500 kB 1,500 times, and reads all that comes. Trigger: it shuts its
sending side behind the last request, as `nc -N` does. In the control it leaves that open."""
import os
import signal
import socket
import threading
import time

from lab import Counter, Kv, main, say

ETCD = ("etcd1", "etcd2", "etcd3")
REQUESTS = 1500


def signal_etcd(lab, number):
    for name in ETCD:
        lab.signal(name, number)


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    batch, value = Kv(timeout=90), os.urandom(500_000)
    batch("SET", "big", value)
    other = Counter()
    assert lab.protected()
    signal_etcd(lab, signal.SIGSTOP)
    lab.signal("host1", signal.SIGKILL)
    threading.Timer(0.4, signal_etcd, (lab, signal.SIGCONT)).start()
    time.sleep(0.05)
    batch.socket.sendall(b"*2\r\n$3\r\nGET\r\n$3\r\nbig\r\n" * REQUESTS)
    if trigger:
        batch.socket.shutdown(socket.SHUT_WR)
    assert batch.read() == value
    say(f"the failover took {other.worst():.2f} s")
    assert all(batch.read() == value for _ in range(REQUESTS - 1))
    worst = other.worst()
    say(f"after it the other client waited {worst:.2f} s, and the workload is {lab.status()['state']}")
    assert not other.error, other.error
    return worst > 2 and f"after the failover, another client waited {worst:.1f} s behind one batch"


main(scenario, hosts=4)
