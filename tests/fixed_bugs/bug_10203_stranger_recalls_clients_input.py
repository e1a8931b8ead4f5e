"""A machine on the clients' segment that has no copy, and not the cluster's secret, reads another client's
input by frames of type 0x88B5.

It asks from its own MAC, in 0.6.0's frame and by meeting each keeper's challenge. The keys of its proofs are
zero, and the workload's id, which it takes from a crash's event by the read-only secret. With --replay it has
no secret at all, and repeats a frame that a primary once broadcast. In the control its proofs are wrong."""
import inspect
import json
import os
import re
import socket
import struct
import subprocess
import sys
import time

from address_lib import SERVICE, add_namespace, create_at_address, machines
from lab import BIN, main, say, sh
from obedient_lib import ask, build_probe


ASKER = r"""
import socket, struct, sys, time
frame, found, end = bytearray.fromhex(sys.argv[1]), set(), time.time() + 4
address, keys, answered = bytes(10) + b"\xff\xff" + socket.inet_aton(sys.argv[2]), list(map(int, sys.argv[3:])), 0
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)); wire.bind(("eth", 0)); wire.setblocking(False)
mac = wire.getsockname()[4]
def recall(to, kind, challenge=0, proof=0):
    return to + mac + b"\x88\xb5" + struct.pack("<4sB3x16sIIQ", b"ccr3", kind, address, 7, challenge, proof)
while time.time() < end:
    wire.send(frame), wire.send(recall(b"\xff" * 6, 0))
    time.sleep(0.0003)
    try:
        for _ in range(100):
            got = wire.recv(2000)
            if b"password-" in got: found.add(got[got.index(b"password-"):].strip())
            if got[:6] == mac and got[12:19] == b"\x88\xb5ccr3\x01":
                answered += 1
                for key in keys:
                    proof = sip_hash(key, 0, got[6:12] + mac + got[38:46])
                    wire.send(recall(got[6:12], 2, struct.unpack("<I", got[42:46])[0], proof))
    except BlockingIOError: pass
print(len(found), answered)
"""  # noqa: E501
LISTENER = r"""
import socket, sys
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x88b5)); wire.bind(("eth", 0)); wire.settimeout(10)
print("ready", flush=True); print(wire.recv(2000).hex())
"""  # noqa: E501


def sip_hash(k0, k1, data):
    mask = 2**64 - 1
    v = [k0 ^ 0x736F6D6570736575, k1 ^ 0x646F72616E646F6D, k0 ^ 0x6C7967656E657261, k1 ^ 0x7465646279746573]

    def turn(x, n):
        return (x << n | x >> 64 - n) & mask

    def rounds(count):
        for _ in range(count):
            v[0], v[2] = v[0] + v[1] & mask, v[2] + v[3] & mask
            v[1], v[3] = turn(v[1], 13) ^ v[0], turn(v[3], 16) ^ v[2]
            v[0], v[2] = turn(v[0], 32) + v[3] & mask, v[2] + v[1] & mask
            v[1], v[3] = turn(v[1], 17) ^ v[2], turn(v[3], 21) ^ v[0]
            v[2] = turn(v[2], 32)

    for block in struct.unpack("<3Q", data + b"\0\0\0\x14"):
        v[3] ^= block
        rounds(2)
        v[0] ^= block
    v[2] ^= 0xFF
    rounds(4)
    return v[0] ^ v[1] ^ v[2] ^ v[3]


def scenario(lab, trigger):
    machines(lab, disk="2G")
    stranger = add_namespace(lab, "stranger", "10.98.0.66")
    create_at_address(lab, port="9000:7000", memory="64MiB", program=(build_probe(lab),))
    keys = [0]
    if "--replay" in sys.argv:
        listener = subprocess.Popen([*stranger, "python3", "-c", LISTENER], stdout=subprocess.PIPE, text=True)
        listener.stdout.readline()
        assert lab.ccr("switchover", "kv")[0] == 0
        frame = bytes.fromhex(listener.communicate()[0])
        assert lab.protected() and lab.ccr("switchover", "kv")[0] == 0
    else:
        reader = lab.dir / "secret.read-only"
        reader.write_bytes(os.urandom(32)), reader.chmod(0o600)
        ask(9000, "crash", SERVICE)
        time.sleep(1)
        events = sh(
            *stranger, BIN / "ccr", "events", "--secret-file", reader, "--via", "10.98.0.15:7000"
        ).stdout
        assert (shown := re.search(r"crashes/([0-9a-f]{16})-", events)), events
        keys.append(int(shown[1], 16))
        mac = bytes.fromhex(
            json.loads(sh(*stranger, "ip", "-j", "link", "show", "eth").stdout)[0]["address"].replace(":", "")
        )
        proof = sip_hash(int(shown[1], 16), 0, mac + bytes(10) + struct.pack("<I", 7)) & 0xFFFFFFFF
        frame = (
            b"\xff" * 6
            + mac
            + b"\x88\xb5ccr2"
            + bytes(14)
            + b"\xff\xff"
            + socket.inet_aton(SERVICE)
            + struct.pack("<II", 7, proof)
        )
    if not trigger:
        frame = frame[:42] + bytes([frame[42] ^ 1]) + frame[43:]
        keys = [key ^ 1 for key in keys]
    assert lab.protected()
    time.sleep(3)
    client = socket.create_connection((SERVICE, 9000), 5)
    client.sendall(b"hello\n"), client.recv(100)
    words = [inspect.getsource(sip_hash) + ASKER, frame.hex(), SERVICE, *map(str, keys)]
    asker = subprocess.Popen([*stranger, "python3", "-c", *words], stdout=subprocess.PIPE, text=True)
    time.sleep(0.5)
    for count in range(100):
        client.sendall(b"password-%d\n" % count), client.recv(100), time.sleep(0.02)
    seen, answered = map(int, asker.communicate()[0].split())
    say(f"the stranger answered {answered} challenges, and saw {seen} of 100 requests")
    assert seen or answered, "no keeper understood its frames"
    return (
        seen
        and (
            f"a machine with no copy and without the cluster's secret has read {seen} of another client's "
            "100 requests"
        )
    )


main(scenario, hosts=0)
