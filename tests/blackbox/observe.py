"""The recorders: of clients, datagrams, `ccr status`, and a machine's own stalls. Each runs until SIGTERM."""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import signal
import socket
import threading
import time
from pathlib import Path

from record import ADDRESS, Writer

STALL_S = 0.05
MOST_QUERIES = 8  # of status at once: on full cores, more would pile up and starve the cluster
SURGE = asyncio.Event()  # from SIGUSR1 to SIGUSR2, idle workloads get the full load


async def converse(options, write, stop, conn, idle, reader, writer):
    """Sends at a steady rate whatever comes back, until the connection closes or all is answered."""
    waiting = 0

    async def send():
        nonlocal waiting
        for number in itertools.count():
            if stop.is_set():
                break
            resting = idle and not SURGE.is_set()
            rate, noise = (options.idle_rate, 0) if resting else (options.rate, options.noise)
            padding = "x" * (random.randrange(3000) if number % 100 == 0 else 0)
            text = f"step {noise} {conn}.{number}{padding}"
            write("sent", conn=conn, text=text)
            writer.write(text.encode() + b"\n")
            waiting += 1
            gap = random.uniform(0, 2 / rate)
            with contextlib.suppress(asyncio.TimeoutError):
                await (asyncio.wait_for(SURGE.wait(), gap) if resting else asyncio.sleep(gap))
        deadline = time.time() + options.drain
        while waiting > 0 and time.time() < deadline:
            await asyncio.sleep(0.02)

    async def receive():
        nonlocal waiting
        try:
            while (line := await reader.readline()).endswith(b"\n"):
                write("got", conn=conn, text=line[:-1].decode(errors="replace"))
                waiting -= 1
            write("closed", conn=conn, why="end of file")
        except OSError as error:
            write("closed", conn=conn, why=str(error))

    tasks = [asyncio.create_task(send()), asyncio.create_task(receive())]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    writer.close()


async def record_clients(options, stop):
    ids = itertools.count()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, SURGE.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, SURGE.clear)
    write = Writer(options.out / "clients.jsonl", buffering=-1)  # its file says that signals are safe

    async def client(workload, place, first):
        own, _, port = place.rpartition(":")
        ways = [(ADDRESS, own)] if own else options.gateway
        for gateway, address in itertools.islice(itertools.cycle(ways), first, None):
            if stop.is_set():
                return
            try:
                streams = await asyncio.wait_for(asyncio.open_connection(address, int(port)), 1)
            except (OSError, asyncio.TimeoutError):
                await asyncio.sleep(0.1)
                continue
            conn = next(ids)
            write("open", conn=conn, workload=workload, gateway=gateway)
            await converse(options, write, stop, conn, workload in options.idle, *streams)
            await asyncio.sleep(0.1)

    await asyncio.gather(*(client(*each, n) for each in options.workload for n in range(options.clients)))
    write.file.close()


async def record_feed(options, stop):
    write = Writer(options.out / "feed.jsonl", buffering=-1)

    def receive(workload, receiver):
        data, (sender, _) = receiver.recvfrom(1 << 16)
        write("datagram", workload=workload, sender=sender, text=data.decode(errors="replace"))

    for workload, port in options.workload:
        receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        receiver.bind((options.bind, int(port)))
        asyncio.get_running_loop().add_reader(receiver, receive, workload, receiver)
    await stop.wait()
    write.file.flush()


async def record_status(options, stop):
    write = Writer(options.out / "status.jsonl")

    async def ask():
        asked = time.time()
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            options.ccr, "status", "--json", stdout=pipe, stderr=pipe
        )
        output, error = await process.communicate()
        workloads = json.loads(output)["workloads"] if output else []
        write("status", asked=asked, workloads=workloads, error=error.decode())

    turns = asyncio.Semaphore(MOST_QUERIES)
    async with asyncio.TaskGroup() as group:
        while not stop.is_set():
            await turns.acquire()
            group.create_task(ask()).add_done_callback(lambda _: turns.release())
            await asyncio.sleep(options.every)


async def record_machine(options, stop):
    write = Writer(options.out / f"machine-{socket.gethostname()}.jsonl")

    def watch(event, action, rest):
        while not stop.is_set():
            began = time.monotonic()
            action()
            if (took := time.monotonic() - began) > STALL_S:
                write(event, seconds=round(took, 3))
            time.sleep(rest)

    def sync():
        os.pwrite(probe, os.urandom(4096), 0)
        os.fdatasync(probe)

    threading.Thread(target=watch, args=("late wake-up", lambda: time.sleep(0.005), 0), daemon=True).start()
    if options.disk:
        probe = os.open(options.disk / "probe", os.O_WRONLY | os.O_CREAT, 0o600)
        threading.Thread(target=watch, args=("slow sync", sync, 0.1), daemon=True).start()
    await stop.wait()


async def main():
    def pair(text):
        return text.split("=")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="the record's folder")
    recorders = parser.add_subparsers(required=True)
    clients = recorders.add_parser("clients")
    clients.add_argument("--gateway", type=pair, nargs="+", default=[], metavar="NAME=ADDRESS")
    clients.add_argument("--workload", type=pair, nargs="+", required=True, metavar="NAME=[ADDRESS:]PORT")
    clients.add_argument("--clients", type=int, default=4, help="connections to each workload")
    clients.add_argument("--rate", type=float, default=250, help="requests a second on each")
    clients.add_argument("--noise", type=int, default=512, help="random bytes that each request writes")
    clients.add_argument("--idle", nargs="*", default=[], metavar="NAME", help="workloads with a trickle")
    clients.add_argument("--idle-rate", type=float, default=4, help="that, on each connection")
    clients.add_argument("--drain", type=float, default=10, help="seconds to wait for the last replies")
    clients.set_defaults(run=record_clients)
    feed = recorders.add_parser("feed")
    feed.add_argument("--bind", required=True, metavar="ADDRESS")
    feed.add_argument("--workload", type=pair, nargs="+", required=True, metavar="NAME=PORT")
    feed.set_defaults(run=record_feed)
    status = recorders.add_parser("status", description="Set CCR_ETCD and CCR_SECRET_FILE.")
    status.add_argument("--ccr", required=True)
    status.add_argument("--every", type=float, default=0.15, help="seconds")
    status.set_defaults(run=record_status)
    machine = recorders.add_parser("machine")
    machine.add_argument("--disk", type=Path, help="a folder in which to time syncs")
    machine.set_defaults(run=record_machine)
    options = parser.parse_args()

    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    await options.run(options, stop)


if __name__ == "__main__":
    asyncio.run(main())
