"""C19, S4: `verify` succeeds only if the copies are equal, and each byte of output arrives once, as the guest
sent it.

A client is slow to read a large reply, so the copies hold its rest. Trigger: one bit of that rest flips in
the standby's memory. `verify` runs, and then a switchover. It is right for `verify` to fail, or for the
client to get the right bytes. The control flips nothing."""
import os
import time
from contextlib import suppress
from pathlib import Path

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, say


SOUND, SPOILT = b"pay 1000 to alice", b"pay 9000 to alice"


def spoil_held_output(pid):
    """A memory fault, outside the guest's image."""
    count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            begin, end = (int(word, 16) for word in line.split()[0].split("-"))
            if line.split()[1] != "rw-p" or end - begin > 1 << 28:
                continue
            with suppress(OSError):
                data, at = os.pread(memory.fileno(), end - begin, begin), -1
                while (at := data.find(SOUND, at + 1)) >= 0:
                    os.pwrite(memory.fileno(), SPOILT, begin + at)
                    count += 1
    return count


def scenario(lab, trigger):
    machines(lab, 3, disk="1G")
    create_at_address(lab, memory="64MiB")
    value = os.urandom(900_000) + SOUND + os.urandom(1000)
    assert Kv(ip=SERVICE)("SET", "order", value) == b"+OK"
    reader = Kv(ip=SERVICE)
    reader.send("GET", "order")
    time.sleep(3)
    if trigger:
        count = spoil_held_output(lab.processes["host2"]["pid"])
        assert count, "the standby holds no such output"
    code, text = lab.ccr("verify", "kv")
    say("verify:", code, text)
    if code and trigger:
        return None
    assert lab.protected()
    say("switchover:", *lab.ccr("switchover", "kv"))
    got = reader.read()
    assert Kv(ip=SERVICE)("GET", "order") == value
    if got != value:
        return (
            f"`verify` exits {code} and says `{text}`; after a switchover the client reads"
            f" {got[900_000:900_017]} where the guest sent {SOUND}"
        )


main(scenario, hosts=0)
