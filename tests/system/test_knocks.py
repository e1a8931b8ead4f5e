"""A host tells a standby that it runs, without the help of the primary's own thread."""

import hmac
import socket
import struct

from fault_run.cluster import HOST_PORT
from fault_run.trial import PRIMARY

KNOCK, HOST_RUNS, HOST_LOSES_TIME = 5, 6, 7


def datagram(cluster, kind, sender, addressee, rest):
    key = hmac.digest(cluster.control.secret_file.read_bytes(), b"ccr datagram key", "sha256")
    message = struct.pack("<BBQQ", 1, kind, sender, addressee) + rest
    return b"CCRD" + hmac.digest(key, message, "sha256")[:16] + message


def test_a_host_answers_a_knock_for_its_copy_and_for_no_other(trial):
    cluster = trial.cluster
    primary = int(cluster.record("chain")["primary"]["id"])
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.settimeout(30)
        link.connect((cluster.address(PRIMARY), HOST_PORT))
        own = "{}:{}".format(*link.getsockname()).encode()
        for stamp, copy in enumerate([primary ^ 1, primary]):
            link.send(datagram(cluster, KNOCK, 7, copy, bytes([1, stamp, len(own)]) + own))
        kinds = [HOST_RUNS, HOST_LOSES_TIME]  # the machine's hypervisor decides which
        assert link.recv(512) in [datagram(cluster, kind, primary, 7, bytes([1, 1])) for kind in kinds]
