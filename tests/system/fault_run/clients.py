"""Clients of the chain guest that write down all that they send and receive."""

import itertools
import socket
import threading
import time
from collections import deque
from contextlib import suppress

from fault_run.record import Exchange, Reply

THINK_SECONDS = 0.005
PATIENCE_SECONDS = 120


class Client:
    """One connection, used from one thread. It adds each request to `exchanges`."""

    _ids = itertools.count(1)

    def __init__(self, scope, addresses, port, exchanges):
        self.patience = PATIENCE_SECONDS
        self.answered_from = 0  # when the last request that got a reply was sent
        self._endpoints = itertools.cycle((address, port) for address in addresses)
        self._exchanges = exchanges
        self._waiting = deque()
        self._last_number = 0
        self._connect()
        scope.callback(self.close)

    def send(self, command, argument=0):
        exchange = Exchange(next(self._ids), self._last_number, time.time())
        self._exchanges.append(exchange)
        self._waiting.append(exchange)
        with suppress(OSError):
            self._socket.settimeout(self.patience)
            self._socket.sendall(f"{exchange.id} {exchange.recall} {command} {argument}\n".encode())

    def wait_for_first_byte(self):
        self._lines.peek(1)

    def receive(self):
        """Returns the next Reply, or None if the connection was lost."""
        line = b""
        with suppress(OSError, ValueError):  # the latter if it could not connect
            line = self._lines.readline()
        exchange = self._waiting.popleft()
        exchange.ended = time.time()
        if line.endswith(b"\n"):
            *numbers, result = line.decode().split()
            exchange.reply = Reply(*map(int, numbers), result)
            self._last_number = exchange.reply.number
            self.answered_from = exchange.sent
        return exchange.reply

    def ask(self, command, argument=0):
        self.send(command, argument)
        return self.receive()

    def step(self):
        """Asks for nothing special, and moves to the next gateway if need be."""
        if not self.ask("step"):
            self.close()
            with suppress(OSError):
                self._connect()

    def interrupt(self):
        """From any thread."""
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._lines.close()
        self._socket.close()

    def _connect(self):
        self._socket = socket.create_connection(next(self._endpoints), self.patience)
        self._lines = self._socket.makefile("rb")


class Repeater:
    """Calls `action` again and again on a thread of its own."""

    def __init__(self, scope, action, interval, interrupt=lambda: None):
        self._stopping = threading.Event()
        self._failure = None
        self._thread = threading.Thread(target=self._run, args=(action, interval))
        self._thread.start()
        scope.callback(self._thread.join)
        scope.callback(interrupt)
        scope.callback(self._stopping.set)

    def finish(self):
        self._stopping.set()
        self._thread.join()
        if self._failure:
            raise self._failure

    def _run(self, action, interval):
        try:
            while not self._stopping.wait(interval):
                action()
        except Exception as failure:
            self._failure = failure
