"""Makes a server on loopback seem far away: `distance.py PORT SERVERS_PORT SECONDS`. Each answer comes a
round trip late. Unlike a real distance, it limits no window, and leaves out the handshake."""

import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress


def pump(source: socket.socket, target: socket.socket, before_each: Callable[[], None]) -> None:
    buffer = memoryview(bytearray(1 << 20))
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while count := source.recv_into(buffer):
            before_each()
            target.sendall(buffer[:count])
        target.shutdown(socket.SHUT_WR)


def relay(client: socket.socket, port: int, round_trip: float) -> None:
    asked = threading.Event()

    def delay_answer() -> None:
        if asked.is_set():
            asked.clear()
            time.sleep(round_trip)

    with client, socket.create_connection(("127.0.0.1", port)) as server:
        threading.Thread(target=pump, args=(client, server, asked.set)).start()
        pump(server, client, delay_answer)


if __name__ == "__main__":
    with socket.create_server(("127.0.0.1", int(sys.argv[1]))) as listener:
        while True:
            arguments = listener.accept()[0], int(sys.argv[2]), float(sys.argv[3])
            threading.Thread(target=relay, args=arguments).start()
