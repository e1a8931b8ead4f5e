"""A machine on the clients' segment that has no copy, and not the cluster's secret, reads another client's
input by frames of type 0x88B5.

It asks from its own MAC. The key of its proof is the workload's id, which it takes from a crash's event by
the read-only secret. With --replay it has no secret at all, and repeats a frame that a primary once
broadcast. In the control its proof is wrong."""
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
import socket, sys, time
frame, found, end = bytearray.fromhex(sys.argv[1]), set(), time.time() + 4
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)); wire.bind(("eth", 0)); wire.setblocking(False)
while time.time() < end:
    if frame: wire.send(frame)
    time.sleep(0.0003)
    try:
        for _ in range(100):
            got = wire.recv(2000)
            if b"password-" in got: found.add(got[got.index(b"password-"):].strip())
    except BlockingIOError: pass
print(len(found))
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
        if not (shown := re.search(r"crashes/([0-9a-f]{16})-", events)):
            return None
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
    assert lab.protected()
    time.sleep(3)
    client = socket.create_connection((SERVICE, 9000), 5)
    client.sendall(b"hello\n"), client.recv(100)
    asker = subprocess.Popen(
        [*stranger, "python3", "-c", ASKER, frame.hex()], stdout=subprocess.PIPE, text=True
    )
    time.sleep(0.5)
    for count in range(100):
        client.sendall(b"password-%d\n" % count), client.recv(100), time.sleep(0.02)
    seen = int(asker.communicate()[0])
    say(f"the stranger saw {seen} of 100 requests")
    return (
        seen
        and (
            f"a machine with no copy and without the cluster's secret has read {seen} of another client's "
            "100 requests"
        )
    )


main(scenario, hosts=0)
