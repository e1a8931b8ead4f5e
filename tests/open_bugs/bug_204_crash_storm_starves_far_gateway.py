"""A crash costs other clients a pause while the guest restarts, on whichever gateway they are.

Trigger: gateway2 is 30 ms from the hosts, by a relay. For 20 s three clients of gateway1 retry a request that
crashes the guest. In the control they do not.
"""

import asyncio
import socket
import threading
import time
from contextlib import suppress

from lab import main, now, say, sh

DELAY, GROUP, SHIFT = 0.015, 4242, 1000
SOURCE = r"""
#include <ccr/guest.h>
#include <cstdlib>
void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  if (*static_cast<const char*>(data) == 'x') abort();
  ccr_send(conn, "k", 1);
}
"""


async def carry(reader, writer):
    def pass_on(data):
        writer.write(data) if data else writer.close()

    data = True
    while data:
        data = b""
        with suppress(OSError):
            data = await reader.read(65536)
        asyncio.get_running_loop().call_later(DELAY, pass_on, data)


async def relay(ports):
    async def serve(reader, writer):
        await asyncio.sleep(2 * DELAY)  # TCP's handshake
        host = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - SHIFT)
        await asyncio.gather(carry(reader, host[1]), carry(host[0], writer))

    servers = [await asyncio.start_server(serve, "127.0.0.1", port + SHIFT) for port in ports]
    await servers[0].serve_forever()


def storm(end):
    while now() < end:
        with suppress(OSError), socket.create_connection(("127.0.0.1", 9000), 60) as link:
            link.sendall(b"x")
            link.recv(1)


def scenario(lab, trigger):
    commands = [lab.processes[host]["argv"] for host in lab.hosts]
    ports = [int(argv[argv.index("--listen") + 1].split(":")[1]) for argv in commands]
    threading.Thread(target=asyncio.run, args=(relay(ports),), daemon=True).start()
    rules = "".join(f"meta skgid {GROUP} tcp dport {port} redirect to :{port + SHIFT}\n" for port in ports)
    table = f"table ip far {{ chain out {{ type nat hook output priority -100;\n{rules}}}\n}}"
    sh("nft", "-f", "-", check=True, input=table)
    lab.kill("gateway2")
    lab.start("gateway2", before=("setpriv", "--regid", GROUP, "--clear-groups"))
    time.sleep(2)
    lab.create(memory="64MiB", program=(lab.guest(SOURCE),))

    far, worst, end = socket.create_connection(("127.0.0.2", 9000), 60), 0, now() + 20
    for _ in range(3 if trigger else 0):
        threading.Thread(target=storm, args=(end,), daemon=True).start()
    while (began := now()) < end:
        far.sendall(b"a")
        assert far.recv(1) == b"k"
        worst = max(worst, now() - began)
    say(f"the longest wait was {worst:.1f} s")
    return worst > 5 and f"a sound client of the far gateway waited {worst:.0f} s"


main(scenario, hosts=4)
