"""Another tool has a tcx program on the client device's egress that passes every packet. It takes no tc
priority. Needs Linux 6.6.

`--tc` instead adds a passing tc filter to the running primary, at priority 1 and handle 1, which are
Cilium's. The control's has priority 10."""
import ctypes
import os
import socket
import struct
import sys
import time

from lab import Kv, main, say
from network_lib import V4, looks_fine, loses_acknowledged_input, on, run, site, try_create


BPF, PROG_LOAD, PROG_ATTACH, SCHED_CLS, TCX_EGRESS = 321, 5, 8, 3, 47


def bpf(command, fields):
    result = ctypes.CDLL(None, use_errno=True).syscall(
        BPF, command, ctypes.create_string_buffer(fields, 160), 160
    )
    assert result >= 0, os.strerror(ctypes.get_errno())
    return result


def attach(lab, host, verdict):
    code, licence = ctypes.create_string_buffer(
        struct.pack("BBhiBBhi", 0xB7, 0, 0, verdict, 0x95, 0, 0, 0)
    ), ctypes.create_string_buffer(b"GPL")
    with on(lab, host):
        program = bpf(
            PROG_LOAD, struct.pack("IIQQ", SCHED_CLS, 2, ctypes.addressof(code), ctypes.addressof(licence))
        )
        bpf(PROG_ATTACH, struct.pack("III", socket.if_nametoindex("cli"), program, TCX_EGRESS))


def scenario(lab, trigger):
    # TCX_PASS, or TCX_NEXT
    site(lab, prepare=lambda host, n: "--tc" in sys.argv or attach(lab, host, 0 if trigger else -1))
    code, text = try_create(lab)
    if "--tc" in sys.argv:
        run(
            lab,
            "host1",
            (
                f"tc filter add dev cli egress prio {1 if trigger else 10} handle 1 bpf bytecode '1,6 0 0"
                " 4294967295' flowid 1:1"
            ),
        )
        time.sleep(4)
    if code or not looks_fine(lab):
        assert trigger, text
        return say("refused or reported:", text)
    return loses_acknowledged_input(lab, Kv(ip=V4))


main(scenario, hosts=0)
