"""etcd answers every call, 0.9 s late, which is well within ccr's limit of 2 s. The primary's and the
standby's hosts die.

The control has the same etcd, and loses only the primary's host."""
import asyncio
import os
import threading
import time

from fleet_lib import Fleet
from lab import main, now, say, until


DELAY, PATIENCE = float(os.environ.get("DELAY", 0.9)), int(os.environ.get("PATIENCE", 90))
slow = threading.Event()


async def pipe(reader, writer):
    try:
        while data := await reader.read(65536):
            if slow.is_set() and data.startswith(b"HTTP/1.1"):
                await asyncio.sleep(DELAY)
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def proxy():
    for member in range(3):

        async def serve(reader, writer, member=member):
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 2379 + 2 * member)
            except OSError:
                return writer.close()
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))

        await asyncio.start_server(serve, "127.0.0.1", 3379 + member)
    await asyncio.sleep(300)


def scenario(lab, trigger):
    threading.Thread(target=lambda: asyncio.run(proxy()), daemon=True).start()
    fleet = Fleet(
        lab,
        "a",
        guests=1,
        spares=6,
        before=lambda name: ["env", "CCR_ETCD=" + ",".join(f"http://127.0.0.1:{3379 + n}" for n in range(3))],
    )
    fleet.create()
    clients = fleet.trade(0.2)
    slow.set()
    time.sleep(2)
    lab.kill(*(["a1", "as"] if trigger else ["a1"]))
    killed = now()
    served = until(lambda: not clients.unserved_since(killed), PATIENCE)
    took, given_up = now() - killed, fleet.count_in_logs("the restore ended")
    say(f"{'served' if served else 'not served'} after {took:.0f} s; {given_up} restores were given up")
    if not served:
        slow.clear()
        until(lambda: not clients.unserved_since(killed), 20)
        return (
            f"no reply for {took:.0f} s, in which {given_up} restores were begun and given up; "
            f"it served {now() - killed - took:.1f} s after etcd became quick"
        )
    return dict(clients.errors)


main(scenario, hosts=0)
