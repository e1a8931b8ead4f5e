"""A chain guest and a matcher under checked load, with everything recorded for the checker."""

import os
import time
from contextlib import contextmanager

from fault_run import checker
from fault_run.clients import PATIENCE_SECONDS, THINK_SECONDS, Client, Repeater
from fault_run.record import Record, Sample
from harness.control import ROLES, Workload, unprotected
from harness.load import UNTIL_STOPPED, Load
from harness.network import Segment, ip_of
from harness.processes import program
from harness.scope import Failure, wait_for
from harness.usage import read_usage

PRIMARY, STANDBY, WITNESS = "host0", "host1", "host2"  # of both workloads, at first
PROMISED_PAUSE = 1
NO_THIRD_DISK = "a third disk has room"
CHAIN_PORT = 9000
MATCHER_PORT = 9001
ADDRESSES = {"chain": Segment.address(0), "matcher": Segment.address(1)}  # if the cluster has a segment
PEAK_RATE = 25_000
RATE_PER_CORE = 2500
SAMPLE_SECONDS = 0.1
RECOVERY_SECONDS = 90


def scaled_rate(clusters):
    """Requests a second for the matcher, when that many clusters share the machine."""
    share = RATE_PER_CORE * len(os.sched_getaffinity(0)) // clusters
    return int(os.environ.get("CCR_RATE", min(PEAK_RATE, share)))


class Trial:
    """It belongs to the cluster's thread."""

    def __init__(self, cluster, rate, chain_options=None, gateways_fail=False):
        self.cluster = cluster
        self.has_two_disks = False  # it is then at best protected but for room
        self.record = Record(outages=cluster.outages)
        self.addresses = [cluster.address(name) for name in cluster.gateways]
        matcher_addresses = self.addresses
        if cluster.segment:
            self.addresses, matcher_addresses = ([ip_of(each)] for each in ADDRESSES.values())
        self._create(dict(zip(ROLES, (PRIMARY, STANDBY, WITNESS))), chain_options or {})

        scope = cluster.scope
        load = [program(cluster.binaries, "ccr-load"), f"--rate={rate}", "--sessions=20", "--warm-up=0"]
        load += [f"--seconds={UNTIL_STOPPED}", f"--timeout={PATIENCE_SECONDS}"]
        load += ["--reconnect"] if gateways_fail else []
        self.load = Load(scope, load, matcher_addresses, [MATCHER_PORT], cluster.logs)
        self.clients = [self.client(first) for first in (0, 1, 0, 1)]
        self._threads = [Repeater(scope, each.step, THINK_SECONDS, each.interrupt) for each in self.clients]
        self._threads.append(Repeater(scope, self._sample, SAMPLE_SECONDS))
        self.serve_for(0.5)

    def client(self, first_gateway=0, exchanges=None):
        """Its exchanges go into the record, unless a list is given for them."""
        addresses = self.addresses[first_gateway:] + self.addresses[:first_gateway]
        kept = self.record.exchanges if exchanges is None else exchanges
        return Client(self.cluster.scope, addresses, CHAIN_PORT, kept)

    def serve_for(self, seconds=0):
        """Waits that long, and then until every client has had a reply to a later request."""
        since = time.time() + seconds
        self._wait("replies", lambda: all(each.answered_from > since for each in self.clients), seconds)

    def wait_for_status(self, what, is_wanted, name="chain"):
        """Returns the first row in `ccr status` from now on that is wanted."""

        def look():
            row = self.cluster.status().get(name)
            return row if row and is_wanted(row) else None

        return self._wait(what, look)

    def wait_until_protected(self, without=()):
        """Returns the status once every workload is protected, on hosts other than those."""

        def look():
            status = self.cluster.status()
            hosts = {row[role] for row in status.values() for role in ROLES}
            on_two = all(row["reason"].endswith(NO_THIRD_DISK) for row in status.values())
            is_settled = on_two if self.has_two_disks else not unprotected(status)
            return status if is_settled and not hosts & set(without) else None

        return self._wait("protection", look)

    def lost_connections(self):
        return sum(exchange.lost for exchange in self.record.exchanges)

    @contextmanager
    def memory_within(self, mib):
        """Fails if a host or a gateway takes more than that meanwhile. Guests' images do not count."""

        def check():
            for name in self.cluster.hosts + self.cluster.gateways:
                used = read_usage(self.cluster.processes[name].pid, name).memory_mib["private"]
                assert used < mib, f"{name} took {used:.0f} MiB"

        watcher = Repeater(self.cluster.scope, check, 0.02)
        yield
        watcher.finish()

    def compare_copies(self):
        for name in self.wait_until_protected():
            self.cluster.control.verify(name)
        assert self.client().ask("audit")

    def finish(self):
        """Repairs all, checks all, and returns the longest that any client waited, in seconds."""
        self.cluster.repair()
        self.serve_for()
        self.compare_copies()
        for thread in self._threads:
            thread.finish()
        self.load.stop()
        results = self.load.results()
        self.cluster.check_processes()
        for name in self.cluster.hosts + self.cluster.notaries + self.cluster.gateways:
            log = self.cluster.processes[name].output()
            assert "Sanitizer" not in log, f"a sanitizer has reported in the log of {name}"
            self.record.read_log(name, log)
        has_acceptances = self.record.acceptances or not self.cluster.gateways
        assert has_acceptances and self.record.resyncs, "the logs have changed their form"
        if problems := results["errors"] + checker.breaches(self.record):
            raise Failure("; ".join(problems))
        return max(checker.longest_wait(self.record), results["longest_wait_ms"] / 1000)

    def _create(self, hosts, chain_options):
        chain, matcher = (program(self.cluster.binaries, name) for name in ("ccr-chain-guest", "ccr-matcher"))
        control = self.cluster.control
        flags = {name: hosts | {"address": at} for name, at in ADDRESSES.items() if self.cluster.segment}
        chain_flags = flags.get("chain", hosts) | chain_options
        control.create(Workload("chain", CHAIN_PORT, "128MiB", [chain]), chain_flags)
        command = [matcher, "--open", "--prefill=32MiB"]
        control.create(Workload("matcher", MATCHER_PORT, "512MiB", command), flags.get("matcher", hosts))

    def _sample(self):
        began = time.time()
        rows = self.cluster.status().values()
        self.record.samples += [Sample(began, time.time(), row) for row in rows]

    def _wait(self, what, look, extra_seconds=0):
        def look_unless_broken():
            self.cluster.check_processes()
            self.load.process.check()
            return look()

        try:
            return wait_for(what, look_unless_broken, RECOVERY_SECONDS + extra_seconds)
        except Failure as failure:
            raise Failure("; ".join([str(failure), *unprotected(self.cluster.status())])) from failure
