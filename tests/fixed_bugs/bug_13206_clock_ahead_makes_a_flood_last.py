"""An address challenges new clients only while a flood lasts.

Trigger: the primary's host runs in a time namespace that is a day ahead of the kernel's clock, as a container
may be that was moved from an older machine. 3,000 clients connect at once, and one more a while later. The
control has no such namespace."""
import socket
import time

from lab import main, say
from network_lib import V4, answers, site, try_create


def scenario(lab, trigger):
    site(lab)
    if trigger:
        lab.kill("host1")
        lab.start("host1", before=("unshare", "--time", "--fork", "--monotonic", 86400))
        time.sleep(2)
    code, text = try_create(lab, flags=("--epoch", "fixed:100ms"))
    if code or not lab.protected():
        assert trigger, text
        return say("it is right to refuse that host:", text)
    assert answers()
    crowd = [socket.socket() for _ in range(3000)]
    for one in crowd:
        one.setblocking(False)
    for one in crowd:
        one.connect_ex((V4, 9000))
    time.sleep(5)
    for one in crowd:
        one.close()
    time.sleep(15)
    before = lab.status()["clients"]["challenged"]
    assert before > 0 and answers(seconds=10)
    time.sleep(2)
    if lab.status()["clients"]["challenged"] > before:
        return "15 s after a crowd had left, a lone client was still challenged as in a flood"


main(scenario, hosts=0)
