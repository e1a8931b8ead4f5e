"""A network in which `ccr up --client-device` can serve addresses. Needs root."""

import os

from harness.network import Segment
from harness.processes import run
from harness.sandbox import CLONE_NEWNET, call_libc
from harness.scope import Failure


def enter_private_segment() -> None:
    """From now on, this process has its own network, with one device for the hosts and the clients."""
    if os.geteuid() != 0:
        raise Failure("--address needs root")
    call_libc("unshare", CLONE_NEWNET)
    for words in (
        "link set lo up",
        f"link add {Segment.DEVICE} up type veth peer name switch",
        "link set switch up",
        f"address add {Segment.CLIENT_ADDRESS}/16 dev {Segment.DEVICE}",
    ):
        run(["ip", *words.split()])
