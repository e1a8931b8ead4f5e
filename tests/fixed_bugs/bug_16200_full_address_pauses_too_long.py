"""An address has all the connections that it takes, and its primary is killed. `--control` has 100."""
import selectors
import socket
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, now, say

DOCUMENTED = 8192  # docs/addresses.md


def ask_all(clients):
    """Returns the longest wait, and how many were lost."""
    waiting, lost, began = selectors.DefaultSelector(), 0, now()
    for client in clients:
        client.send(b"PING\r\n"), waiting.register(client, selectors.EVENT_READ)
    while waiting.get_map() and now() - began < 30:
        for key, _ in waiting.select(1):
            try:
                lost += key.fileobj.recv(99) != b"+PONG\r\n"
            except OSError:
                lost += 1
            waiting.unregister(key.fileobj)
    return now() - began, lost + len(waiting.get_map())


def scenario(lab, trigger):
    machines(lab, count=4)
    create_at_address(lab, memory="256MiB")
    clients = []
    while len(clients) < (DOCUMENTED + 1 if trigger else 100):
        try:
            clients.append(socket.create_connection((SERVICE, 9000), 10))
        except ConnectionRefusedError:
            break
    if trigger and len(clients) != DOCUMENTED:
        return f"it took {len(clients)} connections, where the manual says {DOCUMENTED}"
    assert lab.protected()
    usual, _ = ask_all(clients)
    lab.kill("host1")
    first, lost_one = ask_all(clients[-1:])
    _, lost = ask_all(clients)
    time.sleep(2)
    say(f"all answer in {usual:.2f} s; the pause was {first:.2f} s;", lab.ccr("events")[1])
    if lost or lost_one or first > 1:
        return f"{lost} of {len(clients)} connections were lost, and one waited {first:.1f} s"


main(scenario, hosts=0)
