"""Much output for many or slow clients, whose every byte is checked, beside a modest client. It reports that
one's longest wait, resets, failovers and the hosts' peak memory. Run it as root, with CCR_BIN=PREFIX/bin."""
import argparse
import multiprocessing
import selectors
import socket
import time
from pathlib import Path

from address_lib import SERVICE, create_at_address, machines
from lab import Counter, main, now, say

BLOCK = 40000
# Each block has its number, so a byte that is lost or repeated shows.
GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <cstring>
#include <vector>
static std::vector<ccr_conn> subscribers;
static long count;
void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  const char* request = (const char*)data;
  if (*request == 's') subscribers.push_back(conn);
  char block[40000];
  if (*request != 'm' && *request != 'e') return ccr_send(conn, block, sprintf(block, ":%ld\r\n", ++count));
  int first, end;
  memcpy(&first, request + 1, 4), memcpy(&end, request + 5, 4);
  for (int i = first; i < end; ++i) {
    memset(block, i % 251, sizeof block);
    if (*request == 'm') ccr_send_many(subscribers.data(), subscribers.size(), block, sizeof block);
    else for (ccr_conn one : subscribers) ccr_send(one, block, sizeof block);
  }
  ccr_send(conn, "+", 1);
}
"""

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--clients", type=int, default=1000)
parser.add_argument("--blocks", type=int, default=25, help=f"of {BLOCK} bytes, for each")
parser.add_argument("--steps", type=int, default=1, help="callbacks, a tenth of a second apart")
parser.add_argument("--each", action="store_true", help="by ccr_send, and not ccr_send_many")
parser.add_argument("--deaf", type=float, default=0, help="seconds before the clients read")
parser.add_argument("--fault", choices=("kill", "switchover", "witness"))
parser.add_argument("--after", type=float, default=0.3, help="seconds from the last callback to the fault")
parser.add_argument("--gateway", action="store_true")
parser.add_argument("--host-memory")
parser.add_argument("--longest-wait", type=float, default=60, help="in seconds, of the modest client")


def read_all(options, sockets, results):
    time.sleep(options.deaf)
    blocks = [bytes([n]) * BLOCK for n in range(251)]
    waiting, got = selectors.DefaultSelector(), dict.fromkeys(sockets, 0)
    ends = {"whole": 0, "reset": 0, "wrong": 0}
    for one in sockets:
        waiting.register(one, selectors.EVENT_READ)
    while got and (ready := waiting.select(30)):
        for key, _ in ready:
            one, end = key.fileobj, None
            try:
                data = one.recv(BLOCK - got[one] % BLOCK)
                if not data or not blocks[got[one] // BLOCK % 251].startswith(data):
                    end = "wrong"
                got[one] += len(data)
            except OSError:
                end = "reset"
            if end or got[one] == options.blocks * BLOCK:
                ends[end or "whole"] += 1
                waiting.unregister(one), got.pop(one)
    results.put({**ends, "stuck": len(got)})


def peak_mib(process):
    path = Path(f"/proc/{process['pid']}/status")
    text = path.read_text() if path.exists() else ""
    return int(text.split("VmHWM:")[1].split()[0]) >> 10 if "VmHWM:" in text else None


def send_much(lab, options):
    ip, program = "127.0.0.1" if options.gateway else SERVICE, (lab.guest(GUEST),)
    if options.gateway:
        lab.create(program=program, memory="128MiB")
    else:
        machines(lab, disk="6G", flags=("--memory", options.host_memory) if options.host_memory else ())
        create_at_address(lab, program=program, memory="128MiB")
    assert lab.protected()
    sockets = [socket.create_connection((ip, 9000), 60) for _ in range(options.clients + 1)]
    asker = sockets.pop()
    for one in sockets:
        one.sendall(b"s")
    for one in sockets:
        one.recv(100)
    results = multiprocessing.Queue()
    reader = multiprocessing.Process(target=read_all, args=(options, sockets, results), daemon=True)
    reader.start()
    counter, before, began = Counter(ip=ip), lab.status(), now()
    for step in range(options.steps):
        span = (options.blocks * n // options.steps for n in (step, step + 1))
        asker.sendall((b"e" if options.each else b"m") + b"".join(n.to_bytes(4, "little") for n in span))
        asker.recv(1), time.sleep(0.1 * (options.steps > 1))
    time.sleep(options.after)
    calm, status = counter.worst(), lab.status()
    say(f"sent in {now() - began:.1f} s;", status["state"], "term", status["term"], status.get("clients"))
    if options.fault == "switchover":
        say(*lab.ccr("switchover", "kv"))
    elif options.fault:
        lab.kill(status["primary" if options.fault == "kill" else "witness"])
    ends = results.get()
    say(f"{ends} after {now() - began:.1f} s")
    later = counter.worst()
    say(f"the modest client waited {calm:.2f} s, and then {later:.2f}")
    say("peaks in MiB:", {name: peak_mib(one) for name, one in lab.processes.items() if "etcd" not in name})
    needless = lab.status()["term"] - before["term"] - (options.fault in ("kill", "switchover"))
    if needless:
        say(lab.ccr("events")[1])
    if needless or counter.error or ends["whole"] < options.clients:
        return f"{needless} needless failovers; {ends}; {counter.error}"
    if max(calm, later) > options.longest_wait:
        return f"a modest client waited {max(calm, later):.1f} s"


if __name__ == "__main__":
    given = parser.parse_args()
    main(lambda lab, _: send_much(lab, given), hosts=3 if given.gateway else 0)
