"""A7, C38: etcd being down alone costs clients nothing. 0.6.0 serves the new port here.

Trigger: etcd fails just after it has taken the swap of `ccr set --port`. A proxy between the command and etcd
finds that moment. Gateways have closed the old port, and the primary, which can no longer read the record,
resets each client of the new one. In the control etcd fails once the command has ended."""
import base64
import socket
import threading
import time
from contextlib import suppress

from lab import Kv, main, say, until
from release_lib import ETCD


def proxy_to_etcd(lab, on_swap):
    """Returns its URL. `on_swap` is called before the answer to a record's write is passed on."""
    port = int(lab.env["CCR_ETCD"].split(",")[0].rsplit(":", 1)[1])
    server, has_written = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def pump(source, sink, is_request):
        with source, suppress(OSError):
            while data := source.recv(1 << 20):
                if is_request and base64.b64encode(b"/ccr/changed") in data and b"compare" in data:
                    has_written.set()
                elif not is_request and has_written.is_set():
                    has_written.clear(), on_swap()
                sink.sendall(data)

    def serve():
        with suppress(OSError):
            while True:
                near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
                for ends in ((near, far, True), (far, near, False)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def is_served(port):
    with suppress(OSError):
        return Kv(port, timeout=2)("PING")


def scenario(lab, trigger):
    def fail_etcd():
        time.sleep(0.1)
        lab.kill(*ETCD)

    lab.create(memory="64MiB")
    time.sleep(5)
    url = proxy_to_etcd(lab, fail_etcd if trigger else lambda: None)
    say(lab.ccr("set", "kv", "--port", 9001, "--etcd", url))
    if not trigger:
        fail_etcd()
    if not until(lambda: is_served(9000) or is_served(9001), 15):
        return "with only etcd down, no new client is served on the old port or on the new one"


main(scenario, hosts=5)
