"""Runs fault scenarios against an installed ccr on this machine, and judges their records. Needs root."""

import argparse
import fnmatch
import ipaddress
import json
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import archives  # noqa: F401 (it adds to SCENARIOS)
import doctored
import evidence
import files  # noqa: F401 (likewise)
import forced  # noqa: F401 (likewise)
import histories  # noqa: F401 (likewise)
import keeping  # noqa: F401 (likewise)
import medleys  # noqa: F401 (likewise)
import mixed_versions  # noqa: F401 (likewise)
import moments  # noqa: F401 (likewise)
import moves  # noqa: F401 (likewise)
import operations  # noqa: F401 (likewise)
import partitions  # noqa: F401 (likewise)
import pretences  # noqa: F401 (likewise)
import racks  # noqa: F401 (likewise)
import second_disks  # noqa: F401 (likewise)
import servers  # noqa: F401 (likewise)
import shortages  # noqa: F401 (likewise)
import shortcuts  # noqa: F401 (likewise)
import slow_links  # noqa: F401 (likewise)
import stalls  # noqa: F401 (likewise)
import takeovers  # noqa: F401 (likewise)
from judge import judge_folder, summary
from lab import GATEWAYS, Lab, run
from scenarios import SCENARIOS

FOLLOWS_A_FORK = {"memory intact", "clock and timer", "a datagram is of the one history"}


def parse_options():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("programs", type=path, help="the bin folder of an installed tree")
    parser.add_argument("--released", type=path, help="the same of 0.5.0, for rolling upgrades")
    parser.add_argument("--refused", type=path, help="the same of 0.4.0, for upgrades with a stop")
    parser.add_argument("--out", type=path, required=True, help="a new folder for records and logs")
    parser.add_argument("--scratch", type=path, default="/dev/shm", help="where the nodes' disks go")
    parser.add_argument("--only", nargs="+", default=["*"], metavar="GLOB", help=" ".join(SCENARIOS))
    parser.add_argument("--by-address", action="store_true", help="give each workload an address")
    parser.add_argument("--publish", action="store_true", help="have each step send a datagram too")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="clusters at once")
    parser.add_argument("--subnet", type=ipaddress.ip_network, default="192.0.2.0/24", help="for the nodes")
    parser.add_argument("--patience", type=float, default=30, help="seconds for a command or a recovery")
    parser.add_argument("--rate", type=float, default=1000, help="requests a second to each cluster")
    parser.add_argument("--seed", type=int, default=0, help="for the scenarios that draw their faults")
    parser.add_argument("--inside", nargs=2, help=argparse.SUPPRESS)
    return parser.parse_args()


def build_guest(programs, target, scenario, feed):
    compiler = programs / "ccr-cc" if scenario.instrumented else "cc"
    defines = [] if scenario.released else ["-DUPGRADABLE"]
    feeds = [f'-DFEED="{feed}"'] if feed else []
    os.environ["PKG_CONFIG_PATH"] = str(programs.parent / "lib/pkgconfig")
    if scenario.manner == "server":
        source = Path(__file__).with_name("server.c")
        return run(programs / "ccr-cc", "-O2", *feeds, f"-I{programs.parent}/include", source, "-o", target)
    flags = run("pkg-config", "--cflags", "--libs", "ccr-guest").split()
    run(compiler, "-O2", *defines, *feeds, Path(__file__).with_name("chain.c"), "-o", target, *flags)


def first_programs(options, scenario):
    return getattr(options, scenario.released or "programs")


def play(options, name, scratch):
    """Runs in the scenario's own namespaces."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    scenario, out = SCENARIOS[name], options.out / name
    programs = first_programs(options, scenario)
    feed = options.subnet[1] if options.publish and not scenario.released else None
    build_guest(programs, scratch / "chain", scenario, feed)
    flags = {f"h{number}": list(words) for number, words in enumerate(scenario.flags, 1)}
    if scenario.uplink:
        flags.setdefault("h2", []).append(f"--uplink={scenario.uplink}")
    log_limit = "96MiB" if scenario.manner == "hot" else "8MiB"  # a short log is never renewed
    lab = Lab(options, out, scratch, scenario.hosts, programs, flags, scenario.ahead, log_limit)
    lab.use(programs / "ccr")
    addresses = [lab.workload_address(n) for n in range(len(scenario.placements)) if options.by_address]
    lab.create(scratch / "chain", scenario.placements, scenario.manner, addresses, feed)
    if scenario.released != "refused":
        lab.use(options.programs / "ccr")
    lab.observe("machine", "--disk", scratch)
    lab.start_load(
        {gateway: lab.address[gateway] for gateway in GATEWAYS},
        options.rate / 4 / len(scenario.placements),
        scenario.noise,
        scenario.idle,
        scenario.manner == "dozing",
    )
    try:
        scenario.play(lab)
        lab.settle()
    except (RuntimeError, OSError, subprocess.SubprocessError):
        lab.mark.expect("the scenario ends", False, traceback.format_exc(limit=-1)[-1500:])
    lab.stop_load()
    ended = [node for node, process in lab.processes.items() if process.poll() is not None]
    lab.mark.expect("no daemon ends by itself", not ended, ended)
    (out / "events.txt").write_text(lab.ccr("events", "--limit=1000").stdout)
    judge_folder(out)
    (out / "pauses.txt").write_text("\n".join(evidence.trace(out)))


def launch(options, name):
    out = options.out / name
    out.mkdir()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        apart = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        environment = {**os.environ, "TZ": "UTC", "ETCDCTL_API": "3", "no_proxy": "*"}
        code = subprocess.call(
            [*apart, sys.executable, *sys.argv, "--inside", name, scratch], env=environment
        )
    if code:
        print(f"{name}: FAILED to run", flush=True)
        return False
    verdict = json.loads((out / "verdict.json").read_text())
    if name == "rolled-back-disk-and-the-good-one-lost":
        caught = set(verdict["broken"]) - FOLLOWS_A_FORK == {"one history", "no rollback"}
        print(f"{name}: {'ok: the judge sees the forced loss' if caught else 'FAILED'}", flush=True)
        return caught
    print(f"{name}: {summary(verdict)}", flush=True)
    if name == "calm":
        missed = doctored.missed(out)
        print(f"forged records: {len(doctored.FORGERIES)} tried, missed: {missed}", flush=True)
        return not missed and not verdict["broken"]
    return not verdict["broken"]


def main():
    options = parse_options()
    if options.inside:
        return play(options, options.inside[0], Path(options.inside[1]))
    names = dict.fromkeys(name for glob in options.only for name in fnmatch.filter(SCENARIOS, glob))
    skipped = [name for name in names if not first_programs(options, SCENARIOS[name])]
    names = [name for name in names if name not in skipped]
    options.out.mkdir(parents=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(lambda name: launch(options, name), names))
    print(f"{sum(passed)} of {len(names)} scenarios passed" + f"; {skipped} need a release" * bool(skipped))
    return 0 if names and all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
