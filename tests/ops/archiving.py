"""What the tests of archives share."""

import base64
import json
import re
import signal
import socket
import subprocess
import threading
import time
from datetime import datetime, timezone

from harness.local_cluster import GATEWAYS
from harness.processes import Process, run
from harness.scope import wait_for
from operating import Client


def now():
    return datetime.now(timezone.utc).isoformat()


def outcome(command):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)


class Counter:
    """A client of ccr-kv that counts until it is stopped, and notes when it has had each reply."""

    def __init__(self, scope, port):
        self._socket = scope.enter_context(socket.create_connection((GATEWAYS[0], port)))
        self.address = "{}:{}".format(*self._socket.getsockname())
        self.replies, self.times = [], []
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._count, daemon=True)
        self._thread.start()

    def _count(self):
        with self._socket.makefile("rb") as stream:
            while not self._stopping.wait(0.002):
                try:
                    self._socket.sendall(b"INCR n\r\n")
                    reply = stream.readline()
                except OSError:
                    return
                if not reply:
                    return
                self.times.append(now())
                self.replies.append(reply)

    def advance(self):
        """Returns a count that was reached after the call."""
        wanted = len(self.replies) + 3
        wait_for("some replies", lambda: len(self.replies) > wanted, 60)
        return wanted

    def stop(self, hang_up=False):
        """Returns all that it got. Unless it hangs up, it waits for its last reply."""
        self._stopping.set()
        if hang_up:
            self._socket.shutdown(socket.SHUT_RD)
        self._thread.join(60)
        return b"".join(self.replies)


def start_archiver(scope, cluster, logs, *words, name="archiver"):
    return Process(scope, name, cluster.control.command("archive", *words), logs)


def stop_archiver(archiver):
    archiver.signal(signal.SIGTERM)
    assert archiver.wait(60) == 0


def await_base(archiver, count=1):
    def look():
        archiver.check()
        return archiver.output().count("stored a base") >= count

    wait_for("a base", look, 60)


def await_archive(cluster, name="kv"):
    """Until `ccr status` says that all that was released before the call can be restored."""
    called = time.monotonic()

    def look():
        age_us = (time.monotonic() - called) * 1e6
        return any(one["lag_us"] < age_us for one in cluster.control.status()[name]["archives"])

    wait_for("the archive to catch up", look, 60)


def trail(cluster, url, *flags):
    """What each address was sent, and how the command ended."""
    done = outcome(cluster.control.command("replies", url, "--json", *flags))
    done.stderr = re.sub(r"waiting for the archiver.*\n", "", done.stderr)
    sent = {}
    for reply in map(json.loads, done.stdout.splitlines()):
        sent.setdefault(reply["address"], bytearray()).extend(base64.b64decode(reply["data"]))
    return sent, done


def await_reply(cluster, url, reply, *flags):
    def look():
        return any(reply in sent for sent in trail(cluster, url, *flags)[0].values())

    wait_for(f"{reply} to be archived", look, 60)


def restored_count(scope, cluster, url, *flags):
    """The value of `n` in a workload that lives only for this call."""
    port, name = cluster.workload_ports[-1], f"probe{time.monotonic_ns()}"  # --all refuses a namesake
    run(cluster.control.command("create", name, "--port", port, "--from", url, *flags))
    count = int(Client(scope, port).ask("INCR n")[1:]) - 1
    run(cluster.control.command("delete", name, "--yes"))
    return count
