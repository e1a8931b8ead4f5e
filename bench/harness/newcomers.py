"""Times the handshakes of clients that first connect while a failover is under way."""

import selectors
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack

from harness.network import Namespace
from harness.sandbox import CLONE_NEWNET, call_libc
from harness.scope import Failure

GAP_SECONDS = 0.02
ARRIVE_FOR_SECONDS = 0.4
TIMEOUT_SECONDS = 60


def longest_handshake_ms(clients: Namespace, targets: Sequence[tuple[str, int]]) -> float:
    """The calling thread stays in that namespace."""
    with ExitStack() as scope:
        call_libc("setns", scope.enter_context(open(f"/proc/{clients.pid}/ns/net")).fileno(), CLONE_NEWNET)
        waiting = scope.enter_context(selectors.DefaultSelector())
        began = due = time.monotonic()
        longest = 0.0
        while (arrive := due < began + ARRIVE_FOR_SECONDS) or waiting.get_map():
            if time.monotonic() > began + TIMEOUT_SECONDS:
                raise Failure("a new connection got no answer after a failover")
            if arrive and time.monotonic() >= due:
                due += GAP_SECONDS
                for target in targets:
                    link = scope.enter_context(socket.socket())
                    link.setblocking(False)
                    link.connect_ex(target)
                    waiting.register(link, selectors.EVENT_WRITE, (link, time.monotonic()))
            for key, _ in waiting.select(due - time.monotonic() if arrive else GAP_SECONDS):
                link, since = key.data
                if link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise Failure("a new connection was refused in a failover")
                longest = max(longest, time.monotonic() - since)
                waiting.unregister(link)
                link.close()
    return 1000 * longest
