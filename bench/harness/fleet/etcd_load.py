"""What a run costs an etcd member, by its own metrics."""

import itertools
import re
import time
from collections.abc import Sequence
from typing import NamedTuple

from harness.fleet.daemons import ask_etcd

METRICS = (
    "process_cpu_seconds_total",
    "etcd_network_client_grpc_sent_bytes_total",
    "etcd_server_leader_changes_seen_total",
)


class Sample(NamedTuple):
    unix: float
    cpu_seconds: float
    sent_bytes: float
    elections: float


def sample(url: str, until_unix: float) -> list[Sample]:
    """Once a second, but for those in which it does not answer."""
    samples = []
    while time.time() < until_unix:
        values = dict(re.findall(r"^(\w+) (\S+)$", ask_etcd(f"{url}/metrics"), re.MULTILINE))
        if values:
            samples.append(Sample(time.time(), *(float(values[name]) for name in METRICS)))
        time.sleep(1)
    return samples


def cores_between(first: Sample, last: Sample) -> float:
    return (last.cpu_seconds - first.cpu_seconds) / (last.unix - first.unix)


def describe(samples: Sequence[Sample]) -> str:
    first, last = samples[0], samples[-1]
    peak = max(itertools.starmap(cores_between, itertools.pairwise(samples)))
    return (
        f"an etcd member: {cores_between(first, last):.2f} cores, {peak:.2f} in its busiest second; "
        f"{(last.sent_bytes - first.sent_bytes) / 1e6:.1f} MB sent, "
        f"{last.elections - first.elections:.0f} elections"
    )
