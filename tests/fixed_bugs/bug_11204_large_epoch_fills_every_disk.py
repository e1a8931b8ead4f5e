"""One client pipelines 300 GETs of 1 MiB, on disks with 60 times the image. `--control` sends them one by
one."""
import os
import socket
import time
from contextlib import suppress

from disk_lib import describe, free_mib, rebuild
from lab import Counter, Kv, main, say


def scenario(lab, trigger):
    rebuild(lab, disks={host: "200M" for host in lab.hosts})
    lab.create(memory="64MiB")
    assert lab.protected()
    reader, other = Kv(timeout=20), Counter()
    assert reader("SET", "v", os.urandom(1 << 20)) == b"+OK"
    time.sleep(1)
    say("free MiB:", [free_mib(lab, host) for host in lab.hosts])
    with suppress(OSError):  # to reset this client would be a right answer
        if trigger:
            reader.socket.sendall(b"GET v\r\n" * 300)
        for _ in range(300):
            reader.read() if trigger else reader("GET", "v")
    with suppress(OSError):
        reader.socket.shutdown(socket.SHUT_RDWR)
    say("the reader has left")
    if lab.get(seconds=60) == "NO ANSWER":
        say("free MiB:", [free_mib(lab, host) for host in lab.hosts], lab.ccr("recover", "kv"))
        return (
            f"the image has 3 MiB and each disk 200, and no client has had a reply for {other.worst():.0f} s;"
            f" {describe(lab)[:200]}"
        )


main(scenario, hosts=5)
